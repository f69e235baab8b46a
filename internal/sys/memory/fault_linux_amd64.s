#include "textflag.h"

// func fault(address uintptr)
TEXT ·fault(SB), NOSPLIT, $0-8
	MOVQ address+0(FP), AX
	LOCK
	ADDB $0, (AX)
	RET
