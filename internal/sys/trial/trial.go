// Package trial switches ideas on and off every two seconds.
package trial

import "time"

// On reports whether an idea is on.
func On(bit uint) bool { return time.Now().Unix()/2>>bit&1 == 1 }
