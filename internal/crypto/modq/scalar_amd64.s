//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// ADD_ROW sets the five words t0 to t4 to the four words t0 to t3, plus DX times the four words x0 to x3.
#define ADD_ROW(x0, x1, x2, x3, t0, t1, t2, t3, t4) \
	XORQ  t4, t4;     \
	MULXQ x0, AX, BX; \
	ADCXQ AX, t0;     \
	ADOXQ BX, t1;     \
	MULXQ x1, AX, BX; \
	ADCXQ AX, t1;     \
	ADOXQ BX, t2;     \
	MULXQ x2, AX, BX; \
	ADCXQ AX, t2;     \
	ADOXQ BX, t3;     \
	MULXQ x3, AX, BX; \
	ADCXQ AX, t3;     \
	ADOXQ BX, t4;     \
	ADCQ  $0, t4

// func multiplyAddElement(result, x, y, z unsafe.Pointer)
TEXT ·multiplyAddElement(SB), NOSPLIT, $0-32
	MOVQ x+8(FP), SI
	MOVQ y+16(FP), DI
	MOVQ z+24(FP), AX
	MOVQ 0(AX), R8
	MOVQ 8(AX), R9
	MOVQ 16(AX), R10
	MOVQ 24(AX), R11

	// x·y + z is below 2^512. Its lower half stays in R8 to R11.
	MOVQ 0(DI), DX
	ADD_ROW(0(SI), 8(SI), 16(SI), 24(SI), R8, R9, R10, R11, R12)
	MOVQ 8(DI), DX
	ADD_ROW(0(SI), 8(SI), 16(SI), 24(SI), R9, R10, R11, R12, R13)
	MOVQ 16(DI), DX
	ADD_ROW(0(SI), 8(SI), 16(SI), 24(SI), R10, R11, R12, R13, R14)
	MOVQ 24(DI), DX
	ADD_ROW(0(SI), 8(SI), 16(SI), 24(SI), R11, R12, R13, R14, CX)

	// Replace 2^256 with c = 2^256 − q. The new upper part, in SI, DI and R12, is at most c.
	MOVQ $const_complement0, DX
	ADD_ROW(R12, R13, R14, CX, R8, R9, R10, R11, SI)
	MOVQ $const_complement1, DX
	ADD_ROW(R12, R13, R14, CX, R9, R10, R11, SI, DI)
	ADDQ R12, R10
	ADCQ R13, R11
	ADCQ R14, SI
	ADCQ CX, DI
	SBBQ R12, R12
	NEGQ R12

	// Replace it again. c² is below 2^257, so the new upper part, in R14, is at most 2.
	XORQ R13, R13
	MOVQ $const_complement0, DX
	ADD_ROW(SI, DI, R12, R13, R8, R9, R10, R11, R14)
	MOVQ $const_complement1, DX
	ADD_ROW(SI, DI, R12, R13, R9, R10, R11, R14, CX)
	ADDQ SI, R10
	ADCQ DI, R11
	ADCQ R12, R14

	// Add (R14 + 1)·c. Three times a word of c fits in a word.
	INCQ  R14
	MOVQ  $const_complement0, SI
	MOVQ  SI, AX
	MOVQ  DX, BX
	IMULQ R14, AX
	IMULQ R14, BX
	ADDQ  AX, R8
	ADCQ  BX, R9
	ADCQ  R14, R10
	ADCQ  $0, R11

	// With a carry, the extra c has subtracted q. Without one, subtract c again.
	SBBQ AX, AX
	NOTQ AX
	ANDQ AX, SI
	ANDQ AX, DX
	NEGQ AX
	SUBQ SI, R8
	SBBQ DX, R9
	SBBQ AX, R10
	SBBQ $0, R11

	MOVQ result+0(FP), AX
	MOVQ R8, 0(AX)
	MOVQ R9, 8(AX)
	MOVQ R10, 16(AX)
	MOVQ R11, 24(AX)
	RET
