#include "textflag.h"

// func fetch(spans []span)
TEXT ·fetch(SB), NOSPLIT, $0-24
	MOVQ spans_base+0(FP), SI
	MOVQ spans_len+8(FP), DX

span:
	SUBQ $1, DX
	JLT  done
	MOVQ (SI), AX
	ADDQ $8, SI
	MOVQ AX, CX
	ANDQ $63, CX

line:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	SUBQ       $1, CX
	JGT        line
	JMP        span

done:
	RET
