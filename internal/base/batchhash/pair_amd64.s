//go:build !purego

#include "textflag.h"

// SHA-256 of two messages with the SHA extensions. One message leaves the unit idle half of the time,
// because each round instruction waits for the previous one.
//
//	X0       the implicit operand of SHA256RNDS2
//	X1-X2    the first state, and X3-X6 its message schedule
//	X7-X8    the second state, and X9-X12 its message schedule
//	X13      a temporary
//	X14      the byte order shuffle

#define LOAD_WORDS(block, offset, words) \
	MOVOU  offset(block), words; \
	PSHUFB X14, words

#define FOUR_ROUNDS(group, abef, cdgh, words) \
	MOVOU       (16*group)(BX), X0; \
	PADDL       words, X0;          \
	SHA256RNDS2 X0, abef, cdgh;     \
	PSHUFL      $0x0e, X0, X0;      \
	SHA256RNDS2 X0, cdgh, abef

// NEXT_WORDS replaces the oldest four words of a schedule by the next four.
#define NEXT_WORDS(oldest, second, third, newest) \
	SHA256MSG1 second, oldest; \
	MOVO       newest, X13;    \
	PALIGNR    $4, third, X13; \
	PADDL      X13, oldest;    \
	SHA256MSG2 newest, oldest

#define FIRST_GROUP(group, a, b) \
	LOAD_WORDS(SI, (16*group), a); \
	LOAD_WORDS(DI, (16*group), b); \
	FOUR_ROUNDS(group, X1, X2, a); \
	FOUR_ROUNDS(group, X7, X8, b)

#define LATER_GROUP(group, a0, a1, a2, a3, b0, b1, b2, b3) \
	NEXT_WORDS(a0, a1, a2, a3);     \
	NEXT_WORDS(b0, b1, b2, b3);     \
	FOUR_ROUNDS(group, X1, X2, a0); \
	FOUR_ROUNDS(group, X7, X8, b0)

#define SIXTEEN_ROUNDS(group) \
	LATER_GROUP(group, X3, X4, X5, X6, X9, X10, X11, X12);     \
	LATER_GROUP((group+1), X4, X5, X6, X3, X10, X11, X12, X9); \
	LATER_GROUP((group+2), X5, X6, X3, X4, X11, X12, X9, X10); \
	LATER_GROUP((group+3), X6, X3, X4, X5, X12, X9, X10, X11)

#define ADD_TO_STATE(offset, half) \
	MOVOU offset(DX), X13; \
	PADDL X13, half;       \
	MOVOU half, offset(DX)

// func compressPair(states *[2][8]uint32, first, second *byte, blockCount int)
TEXT ·compressPair(SB), NOSPLIT, $0-32
	MOVQ  states+0(FP), DX
	MOVQ  first+8(FP), SI
	MOVQ  second+16(FP), DI
	MOVQ  blockCount+24(FP), CX
	LEAQ  ·roundConstants(SB), BX
	MOVOU ·byteOrder(SB), X14
	MOVOU 0(DX), X1
	MOVOU 16(DX), X2
	MOVOU 32(DX), X7
	MOVOU 48(DX), X8

block:
	FIRST_GROUP(0, X3, X9)
	FIRST_GROUP(1, X4, X10)
	FIRST_GROUP(2, X5, X11)
	FIRST_GROUP(3, X6, X12)
	SIXTEEN_ROUNDS(4)
	SIXTEEN_ROUNDS(8)
	SIXTEEN_ROUNDS(12)
	ADD_TO_STATE(0, X1)
	ADD_TO_STATE(16, X2)
	ADD_TO_STATE(32, X7)
	ADD_TO_STATE(48, X8)
	ADDQ $64, SI
	ADDQ $64, DI
	DECQ CX
	JNZ  block
	RET

// func readExtendedFeatures() uint32
TEXT ·readExtendedFeatures(SB), NOSPLIT, $0-4
	MOVL $7, AX
	XORL CX, CX
	CPUID
	MOVL BX, ret+0(FP)
	RET
