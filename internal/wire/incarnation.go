package wire

import "math"

// GivenUpNumber is that of the incarnation which a give-up enters into a crash vector. None can supersede it.
const GivenUpNumber = math.MaxUint64
