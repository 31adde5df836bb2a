//go:build !purego

// The functions are declared and documented in kernels_amd64.go. The macros of the first part take their registers V0 to V13 and
// the instructions MOVE, XOR and AND from the part that uses them: 512 or 256 bits for four or two trees with VAES, or 128 bits for
// one with AES-NI.

#include "go_asm.h"
#include "textflag.h"

// func hasVAES() bool
TEXT ·hasVAES(SB), NOSPLIT, $0-1
	MOVL  $7, AX
	XORL  CX, CX
	CPUID
	BTL   $9, CX
	SETCS ret+0(FP)
	RET

// STRIDE is the size of groupBlocks, and of a round key in the frame.
#define STRIDE 64

// EXPAND_KEY advances the AES-128 key schedules in V0 by one round (FIPS 197, section 5.2). V3 copies the rotated last word to
// all four, so that the last round's ShiftRows has no effect.
#define EXPAND_KEY(round) \
	VPSHUFB     V3, V0, V1                                      \
	VAESENCLAST ·roundConstants+((round-1)*STRIDE)(SB), V1, V1 \
	VPSLLDQ     $4, V0, V2                                      \
	XOR         V2, V0, V0                                      \
	VPSLLDQ     $8, V0, V2                                      \
	XOR         V2, V0, V0                                      \
	XOR         V1, V0, V0                                      \
	MOVE        V0, (round*STRIDE)(SP)

// SCHEDULE_KEYS stores the round keys of the keys at BX in the frame.
#define SCHEDULE_KEYS \
	MOVE ·lastWordRotation(SB), V3 \
	MOVE (BX), V0                  \
	MOVE V0, (SP)                  \
	EXPAND_KEY(1); EXPAND_KEY(2); EXPAND_KEY(3); EXPAND_KEY(4); EXPAND_KEY(5) \
	EXPAND_KEY(6); EXPAND_KEY(7); EXPAND_KEY(8); EXPAND_KEY(9); EXPAND_KEY(10)

// ENCRYPT runs all rounds on the registers that apply lists. The round key is in V4.
#define ENCRYPT(apply) \
	apply(XOR, 0)                                                                  \
	apply(VAESENC, 1); apply(VAESENC, 2); apply(VAESENC, 3); apply(VAESENC, 4)     \
	apply(VAESENC, 5); apply(VAESENC, 6); apply(VAESENC, 7); apply(VAESENC, 8)     \
	apply(VAESENC, 9); apply(VAESENCLAST, 10)

#define APPLY_TO_ONE(instruction, round)  MOVE (round*STRIDE)(SP), V4; instruction V4, V0, V0
#define APPLY_TO_TWO(instruction, round)  APPLY_TO_ONE(instruction, round); instruction V4, V1, V1
#define APPLY_TO_FOUR(instruction, round) APPLY_TO_TWO(instruction, round); instruction V4, V2, V2; instruction V4, V3, V3
#define APPLY_TO_SIX(instruction, round)  APPLY_TO_FOUR(instruction, round); instruction V4, V5, V5; instruction V4, V6, V6

#define SWAP_MASK V10
#define UPPER_SUM V11
#define ZERO      V12

// LOAD_PARENT sets both input and state to σ(parent), which is (high, low XOR high).
#define LOAD_PARENT(offset, parent, input, state) \
	MOVE        offset(SI), parent   \
	VPSHUFD     $0x4e, parent, input \
	VPUNPCKHQDQ parent, ZERO, state  \
	XOR         state, input, input  \
	MOVE        input, state

#define STORE_CHILDREN(offset, parent, input, state) \
	XOR  input, state, state        \
	AND  parent, SWAP_MASK, input   \
	XOR  input, state, state        \
	MOVE state, offset(SI)          \
	XOR  parent, state, state       \
	MOVE state, offset(DI)          \
	XOR  state, UPPER_SUM, UPPER_SUM

// EXPAND_LEVEL takes the nodes in SI, their even count in CX, the keys in BX, the swap masks in DX and the result in AX.
#define EXPAND_LEVEL \
	SCHEDULE_KEYS                          \
	MOVE  (DX), SWAP_MASK                  \
	XOR   UPPER_SUM, UPPER_SUM, UPPER_SUM  \
	XOR   ZERO, ZERO, ZERO                 \
	IMUL3Q $STRIDE, CX, DI                 \
	ADDQ  SI, DI                           \
nextParents:                               \
	LOAD_PARENT(0, V5, V6, V0)             \
	LOAD_PARENT(STRIDE, V7, V8, V1)        \
	ENCRYPT(APPLY_TO_TWO)                  \
	STORE_CHILDREN(0, V5, V6, V0)          \
	STORE_CHILDREN(STRIDE, V7, V8, V1)     \
	ADDQ  $(2*STRIDE), SI                  \
	ADDQ  $(2*STRIDE), DI                  \
	SUBQ  $2, CX                           \
	JNZ   nextParents                      \
	MOVE  UPPER_SUM, (AX)                  \
	VZEROUPPER

// WORD_SUM is the sum of whole words modulo 2^64. With PLAIN_HIGH, it gives the sum of their low halves.
#define WORD_SUM      V7
#define PLAIN_HIGH    V8
#define WEIGHTED_LOW  V9
#define WEIGHTED_HIGH V10
#define POSITION      V11
#define DIGITS        V12
#define ONE           V13

#define ADD_PAD(offset, pad) \
	XOR      offset(SI), pad, pad              \
	XOR      POSITION, DIGITS, V5              \
	VPADDQ   ONE, POSITION, POSITION           \
	VPADDQ   pad, WORD_SUM, WORD_SUM           \
	VPMULUDQ V5, pad, V6                       \
	VPADDQ   V6, WEIGHTED_LOW, WEIGHTED_LOW    \
	VPSRLQ   $32, pad, pad                     \
	VPADDQ   pad, PLAIN_HIGH, PLAIN_HIGH       \
	VPMULUDQ V5, pad, pad                      \
	VPADDQ   pad, WEIGHTED_HIGH, WEIGHTED_HIGH

// SUM_PADS takes the leaves in SI, the keys in BX, the digits in DX and the result in AX.
#define SUM_PADS \
	SCHEDULE_KEYS                       \
	MOVE  (DX), DIGITS                  \
	MOVE  ·wordOnes(SB), ONE            \
	XOR   POSITION, POSITION, POSITION  \
	MOVE  POSITION, WORD_SUM            \
	MOVE  POSITION, PLAIN_HIGH          \
	MOVE  POSITION, WEIGHTED_LOW        \
	MOVE  POSITION, WEIGHTED_HIGH       \
	MOVQ  $const_digitRadix, CX         \
nextLeaves:                             \
	MOVE  (SI), V0                      \
	MOVE  STRIDE(SI), V1                \
	MOVE  (2*STRIDE)(SI), V2            \
	MOVE  (3*STRIDE)(SI), V3            \
	ENCRYPT(APPLY_TO_FOUR)              \
	ADD_PAD(0, V0)                      \
	ADD_PAD(STRIDE, V1)                 \
	ADD_PAD((2*STRIDE), V2)             \
	ADD_PAD((3*STRIDE), V3)             \
	ADDQ  $(4*STRIDE), SI               \
	SUBQ  $4, CX                        \
	JNZ   nextLeaves                    \
	VPSLLQ $32, PLAIN_HIGH, V0          \
	VPSUBQ V0, WORD_SUM, WORD_SUM       \
	MOVE  WORD_SUM, (AX)                \
	MOVE  PLAIN_HIGH, STRIDE(AX)        \
	MOVE  WEIGHTED_LOW, (2*STRIDE)(AX)  \
	MOVE  WEIGHTED_HIGH, (3*STRIDE)(AX) \
	VZEROUPPER

#define MOVE VMOVDQU64
#define XOR  VPXORQ
#define AND  VPANDQ
#define V0   Z0
#define V1   Z1
#define V2   Z2
#define V3   Z3
#define V4   Z4
#define V5   Z5
#define V6   Z6
#define V7   Z7
#define V8   Z8
#define V9   Z9
#define V10  Z10
#define V11  Z11
#define V12  Z12
#define V13  Z13

// func expandLevelVAES512(nodes *block, count int, keys *block, swapMasks *uint64, upperSums *block)
TEXT ·expandLevelVAES512(SB), 0, $704-40
	MOVQ nodes+0(FP), SI
	MOVQ count+8(FP), CX
	MOVQ keys+16(FP), BX
	MOVQ swapMasks+24(FP), DX
	MOVQ upperSums+32(FP), AX
	EXPAND_LEVEL
	RET

// func sumPadsVAES512(nodes, keys *block, digits, sums *uint64)
TEXT ·sumPadsVAES512(SB), 0, $704-32
	MOVQ nodes+0(FP), SI
	MOVQ keys+8(FP), BX
	MOVQ digits+16(FP), DX
	MOVQ sums+24(FP), AX
	SUM_PADS
	RET

#undef MOVE
#undef XOR
#undef AND
#undef V0
#undef V1
#undef V2
#undef V3
#undef V4
#undef V5
#undef V6
#undef V7
#undef V8
#undef V9
#undef V10
#undef V11
#undef V12
#undef V13

#define MOVE VMOVDQU
#define XOR  VPXOR
#define AND  VPAND
#define V0   Y0
#define V1   Y1
#define V2   Y2
#define V3   Y3
#define V4   Y4
#define V5   Y5
#define V6   Y6
#define V7   Y7
#define V8   Y8
#define V9   Y9
#define V10  Y10
#define V11  Y11
#define V12  Y12
#define V13  Y13

// func expandLevelVAES256(nodes *block, count int, keys *block, swapMasks *uint64, upperSums *block)
TEXT ·expandLevelVAES256(SB), 0, $704-40
	MOVQ nodes+0(FP), SI
	MOVQ count+8(FP), CX
	MOVQ keys+16(FP), BX
	MOVQ swapMasks+24(FP), DX
	MOVQ upperSums+32(FP), AX
	EXPAND_LEVEL
	RET

// func sumPadsVAES256(nodes, keys *block, digits, sums *uint64)
TEXT ·sumPadsVAES256(SB), 0, $704-32
	MOVQ nodes+0(FP), SI
	MOVQ keys+8(FP), BX
	MOVQ digits+16(FP), DX
	MOVQ sums+24(FP), AX
	SUM_PADS
	RET

#undef MOVE
#undef XOR
#undef AND
#undef V0
#undef V1
#undef V2
#undef V3
#undef V4
#undef V5
#undef V6
#undef V7
#undef V8
#undef V9
#undef V10
#undef V11
#undef V12
#undef V13

#define MOVE VMOVDQU
#define XOR  VPXOR
#define AND  VPAND
#define V0   X0
#define V1   X1
#define V2   X2
#define V3   X3
#define V4   X4
#define V5   X5
#define V6   X6
#define V7   X7
#define V8   X8
#define V9   X9
#define V10  X10
#define V11  X11
#define V12  X12
#define V13  X13

// func expandLevelAESNI(nodes *block, count int, keys *block, swapMasks *uint64, upperSums *block)
TEXT ·expandLevelAESNI(SB), 0, $704-40
	MOVQ nodes+0(FP), SI
	MOVQ count+8(FP), CX
	MOVQ keys+16(FP), BX
	MOVQ swapMasks+24(FP), DX
	MOVQ upperSums+32(FP), AX
	EXPAND_LEVEL
	RET

// func sumPadsAESNI(nodes, keys *block, digits, sums *uint64)
TEXT ·sumPadsAESNI(SB), 0, $704-32
	MOVQ nodes+0(FP), SI
	MOVQ keys+8(FP), BX
	MOVQ digits+16(FP), DX
	MOVQ sums+24(FP), AX
	SUM_PADS
	RET

#define INNER      V7
#define TWEAK      V8
#define ROW_TWEAK  V9
#define ROW_STEP   V10
#define BLOCK_STEP V11

#define LOAD_TWEAKED(state)     XOR INNER, TWEAK, state; VPADDQ BLOCK_STEP, TWEAK, TWEAK
#define STORE_PAD(state, offset) XOR INNER, state, state; MOVE state, offset(DI)

// func hashRowsAESNI(pads *rowPads, key *block, rows *[512]block)
TEXT ·hashRowsAESNI(SB), 0, $704-24
	MOVQ pads+0(FP), DI
	MOVQ key+8(FP), BX
	MOVQ rows+16(FP), SI
	SCHEDULE_KEYS
	XOR     ROW_TWEAK, ROW_TWEAK, ROW_TWEAK
	VMOVQ   ·wordOnes(SB), ROW_STEP
	VPSLLDQ $8, ROW_STEP, BLOCK_STEP
	MOVQ    $const_otCount, CX

nextRow:
	MOVE (SI), V0
	ENCRYPT(APPLY_TO_ONE)
	MOVE V0, INNER
	MOVE ROW_TWEAK, TWEAK
	LOAD_TWEAKED(V0); LOAD_TWEAKED(V1); LOAD_TWEAKED(V2); LOAD_TWEAKED(V3); LOAD_TWEAKED(V5); LOAD_TWEAKED(V6)
	ENCRYPT(APPLY_TO_SIX)
	STORE_PAD(V0, 0); STORE_PAD(V1, 16)
	STORE_PAD(V2, const_vectorSize); STORE_PAD(V3, (const_vectorSize+16))
	STORE_PAD(V5, (2*const_vectorSize)); STORE_PAD(V6, (2*const_vectorSize+16))
	VPADDQ ROW_STEP, ROW_TWEAK, ROW_TWEAK
	ADDQ   $const_blockSize, SI
	ADDQ   $const_residueSize, DI
	DECQ   CX
	JNZ    nextRow
	RET
