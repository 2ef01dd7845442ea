//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// SHA-256 of a list of messages with the SHA extensions, in two slots. One message leaves the unit idle half of the time,
// because each round instruction waits for the previous one. A slot takes the next message as soon as its own has ended.
//
//	X0        the implicit operand of SHA256RNDS2
//	X1-X2     the first slot's state, and X3-X6 its message schedule
//	X7-X8     the second slot's state, and X9-X12 its message schedule
//	X13       a temporary
//	X14       the byte order shuffle
//	SI, CX    the next message, and the end of the list
//	R8, R11   each slot's address of its block, which for the first one is that of Data minus 1
//	R9, R12   each slot's excess: the number of bytes of the block's first chunk, of 16, that lie past the end of Data, or the negative distance
//	R10, R13  each slot's least shift of that chunk: -1 in the first block, otherwise 0
//	R14       0
//	R15       the pairTables
//
// A chunk that is not within Data is loaded from its first or last 16 bytes and shifted, so no other byte is read.

// The frame has these fields for each slot.
#define FIRST 0
#define SECOND 128
#define STATE 0        // at the start of the block
#define DOMAIN_WORDS 32
#define LENGTH_WORDS 48
#define SHORT_DATA 64  // 16 bytes that end with a Data of less than 16
#define SUM 80
#define IS_BUSY 88
#define UNUSED_SUM 96

// From this excess on, a block has room for the padding marker and the length.
#define LAST_EXCESS -39

#define LOAD_CHUNK(offset, address, excess, leastShift, words) \
	LEAQ    offset(excess), AX;                              \
	CMPQ    AX, leastShift;                                  \
	CMOVQLT leastShift, AX;                                  \
	MOVQ    address, DX;                                     \
	SUBQ    AX, DX;                                          \
	VMOVDQU offset(DX), words;                               \
	VPSHUFB (pairTables_shifts+1)(R15)(AX*1), words, words;  \
	VPOR    (pairTables_padding+1)(R15)(AX*1), words, words; \
	VPSHUFB X14, words, words

// DI points to the zeros at the start of the padding table.
#define LOAD_BLOCK(slot, address, excess, leastShift, w0, w1, w2, w3) \
	LOAD_CHUNK(0, address, excess, leastShift, w0); \
	LOAD_CHUNK(16, address, excess, R14, w1);       \
	LOAD_CHUNK(32, address, excess, R14, w2);       \
	LOAD_CHUNK(48, address, excess, R14, w3);       \
	LEAQ    pairTables_padding(R15), DI;            \
	LEAQ    (slot+DOMAIN_WORDS)(SP), AX;            \
	TESTQ   leastShift, leastShift;                 \
	CMOVQEQ DI, AX;                                 \
	VPOR    (AX), w0, w0;                           \
	LEAQ    (slot+LENGTH_WORDS)(SP), AX;            \
	CMPQ    excess, $LAST_EXCESS;                   \
	CMOVQLT DI, AX;                                 \
	VPOR    (AX), w3, w3

#define FOUR_ROUNDS(group, abef, cdgh, words) \
	VPADDD      (16*group)(BX), words, X0; \
	SHA256RNDS2 X0, abef, cdgh;            \
	VPSHUFD     $0x0e, X0, X0;             \
	SHA256RNDS2 X0, cdgh, abef

// NEXT_WORDS replaces the oldest four words of a schedule by the next four.
#define NEXT_WORDS(oldest, second, third, newest) \
	SHA256MSG1 second, oldest;         \
	VPALIGNR   $4, third, newest, X13; \
	VPADDD     X13, oldest, oldest;    \
	SHA256MSG2 newest, oldest

#define FIRST_GROUP(group, a, b) \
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

// START_MESSAGE gives the slot the next message, or an empty one at the end of the list, and prefetches a later one.
#define START_MESSAGE(slot, address, excess, leastShift, abef, cdgh, prefetchLine, takeMessage, copyByte, described) \
	LEAQ         (slot+UNUSED_SUM)(SP), AX;                      \
	MOVQ         AX, (slot+SUM)(SP);                             \
	MOVQ         R14, (slot+IS_BUSY)(SP);                        \
	MOVQ         R15, address;                                   \
	MOVQ         $16, excess;                                    \
	CMPQ         SI, CX;                                         \
	JEQ          described;                                      \
	LEAQ         (const_prefetchDistance*Message__size)(SI), DI; \
	CMPQ         DI, CX;                                         \
	JAE          takeMessage;                                    \
	MOVQ         Message_Sum(DI), AX;                            \
	PREFETCHT1   (AX);                                           \
	MOVQ         Message_Data(DI), AX;                           \
	MOVQ         (Message_Data+8)(DI), DX;                       \
	ADDQ         AX, DX;                                         \
	ANDQ         $-64, AX;                                       \
prefetchLine:                                                    \
	PREFETCHT1   (AX);                                           \
	ADDQ         $64, AX;                                        \
	CMPQ         AX, DX;                                         \
	JB           prefetchLine;                                   \
takeMessage:                                                     \
	MOVQ         $1, (slot+IS_BUSY)(SP);                         \
	MOVQ         Message_Sum(SI), AX;                            \
	MOVQ         AX, (slot+SUM)(SP);                             \
	MOVBLZX      Message_Domain(SI), AX;                         \
	SHLL         $24, AX;                                        \
	VMOVD        AX, X13;                                        \
	VMOVDQU      X13, (slot+DOMAIN_WORDS)(SP);                   \
	MOVQ         Message_Data(SI), address;                      \
	MOVQ         (Message_Data+8)(SI), excess;                   \
	ADDQ         $Message__size, SI;                             \
	LEAL         8(R14)(excess*8), AX;                           \
	VMOVD        AX, X13;                                        \
	VPSLLDQ      $12, X13, X13;                                  \
	VMOVDQU      X13, (slot+LENGTH_WORDS)(SP);                   \
	CMPQ         excess, $16;                                    \
	JAE          described;                                      \
	MOVQ         R14, (slot+SHORT_DATA)(SP);                     \
	MOVQ         R14, (slot+SHORT_DATA+8)(SP);                   \
	MOVQ         address, DI;                                    \
	LEAQ         (slot+SHORT_DATA+16)(SP), address;              \
	SUBQ         excess, address;                                \
	MOVQ         excess, DX;                                     \
copyByte:                                                        \
	DECQ         DX;                                             \
	JLT          described;                                      \
	MOVB         (DI)(DX*1), AX;                                 \
	MOVB         AX, (address)(DX*1);                            \
	JMP          copyByte;                                       \
described:                                                       \
	DECQ         address;                                        \
	NEGQ         excess;                                         \
	ADDQ         $15, excess;                                    \
	MOVQ         $-1, leastShift;                                \
	VMOVDQU      pairTables_initialState(R15), abef;             \
	VMOVDQU      (pairTables_initialState+16)(R15), cdgh

// FINISH_BLOCK jumps to advanced unless the block was the last. It then stores the digest.
#define FINISH_BLOCK(slot, address, excess, leastShift, abef, cdgh, advanced) \
	VPADDD      (slot+STATE)(SP), abef, abef;       \
	VPADDD      (slot+STATE+16)(SP), cdgh, cdgh;    \
	ADDQ        $64, address;                       \
	ADDQ        $64, excess;                        \
	XORL        leastShift, leastShift;             \
	CMPQ        excess, $(LAST_EXCESS+64);          \
	JLT         advanced;                           \
	MOVQ        (slot+SUM)(SP), AX;                 \
	VPUNPCKHQDQ abef, cdgh, X13;                    \
	VPSHUFB     pairTables_reversal(R15), X13, X13; \
	VMOVDQU     X13, (AX);                          \
	VPUNPCKLQDQ abef, cdgh, X13;                    \
	VPSHUFB     pairTables_reversal(R15), X13, X13; \
	VMOVDQU     X13, 16(AX)

// func hashPairs(messages []Message, tables *pairTables)
TEXT ·hashPairs(SB), 0, $256-32
	// With dynamic linking, an access to a global overwrites R15.
	LEAQ    ·roundConstants(SB), BX
	VMOVDQU ·byteOrder(SB), X14
	MOVQ    messages_base+0(FP), SI
	MOVQ    messages_len+8(FP), CX
	MOVQ    tables+24(FP), R15
	IMULQ   $Message__size, CX
	ADDQ    SI, CX
	XORL    R14, R14
	START_MESSAGE(FIRST, R8, R9, R10, X1, X2, prefetchLine0, takeMessage0, copyByte0, described0)

startSecond:
	START_MESSAGE(SECOND, R11, R12, R13, X7, X8, prefetchLine1, takeMessage1, copyByte1, described1)

block:
	MOVQ    (FIRST+IS_BUSY)(SP), AX
	ORQ     (SECOND+IS_BUSY)(SP), AX
	JZ      done
	VMOVDQU X1, (FIRST+STATE)(SP)
	VMOVDQU X2, (FIRST+STATE+16)(SP)
	VMOVDQU X7, (SECOND+STATE)(SP)
	VMOVDQU X8, (SECOND+STATE+16)(SP)
	LOAD_BLOCK(FIRST, R8, R9, R10, X3, X4, X5, X6)
	LOAD_BLOCK(SECOND, R11, R12, R13, X9, X10, X11, X12)
	FIRST_GROUP(0, X3, X9)
	FIRST_GROUP(1, X4, X10)
	FIRST_GROUP(2, X5, X11)
	FIRST_GROUP(3, X6, X12)
	SIXTEEN_ROUNDS(4)
	SIXTEEN_ROUNDS(8)
	SIXTEEN_ROUNDS(12)
	FINISH_BLOCK(FIRST, R8, R9, R10, X1, X2, finishSecond)
	START_MESSAGE(FIRST, R8, R9, R10, X1, X2, prefetchLine2, takeMessage2, copyByte2, described2)

finishSecond:
	FINISH_BLOCK(SECOND, R11, R12, R13, X7, X8, block)
	JMP startSecond

done:
	RET

// func readCPUID(leaf uint32) uint32
TEXT ·readCPUID(SB), NOSPLIT, $0-12
	MOVL leaf+0(FP), AX
	XORL CX, CX
	CPUID
	MOVL BX, ret+8(FP)
	RET
