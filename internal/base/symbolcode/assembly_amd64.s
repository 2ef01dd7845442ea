//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// LOAD_LANE turns the offsets of a lane into addresses. AX has the lanes, BX the input and CX the output.
#define LOAD_LANE(index, in, out, limit) \
	MOVQ (index*lane__size+lane_read)(AX), in     \
	ADDQ BX, in                                   \
	MOVQ (index*lane__size+lane_written)(AX), out \
	ADDQ CX, out                                  \
	MOVQ (index*lane__size+lane_limit)(AX), DX    \
	ADDQ BX, DX                                   \
	MOVQ DX, limit

#define STORE_LANE(index, in, out) \
	SUBQ BX, in                               \
	MOVQ in, (index*lane__size+lane_read)(AX) \
	SUBQ CX, out                              \
	MOVQ out, (index*lane__size+lane_written)(AX)

// ENCODE_SYMBOL is Encoder.findMatch and the advance of one lane. DI has the Encoder.
#define ENCODE_SYMBOL(in, out) \
	MOVQ    (in), AX                           \
	IMUL3L  $const_hashFactor, AX, BX          \
	SHRL    $(32-const_hashBits), BX           \
	MOVBLZX Encoder_longCodes(DI)(BX*1), BX    \
	MOVWLZX AX, CX                             \
	MOVWLZX Encoder_shortMatches(DI)(CX*2), CX \
	MOVB    AX, 1(out)                         \
	ANDQ    Encoder_masks(DI)(BX*8), AX        \
	CMPQ    AX, Encoder_words(DI)(BX*8)        \
	CMOVWEQ Encoder_matches(DI)(BX*2), CX      \
	MOVB    CX, (out)                          \
	CMPB    CX, $const_escapeCode              \
	SBBQ    $-2, out                           \
	SHRL    $8, CX                             \
	ADDQ    CX, in

// func advanceLanesAssembly(e *Encoder, output, input []byte, lanes *[laneCount]lane)
TEXT ·advanceLanesAssembly(SB), NOSPLIT, $32-64
	MOVQ e+0(FP), DI
	MOVQ output_base+8(FP), CX
	MOVQ input_base+32(FP), BX
	MOVQ lanes+56(FP), AX
	LOAD_LANE(0, R8, R12, 0(SP))
	LOAD_LANE(1, R9, R13, 8(SP))
	LOAD_LANE(2, R10, R14, 16(SP))
	LOAD_LANE(3, R11, SI, 24(SP))

	PCALIGN $64

loop:
	CMPQ R8, 0(SP)
	JGE  done
	CMPQ R9, 8(SP)
	JGE  done
	CMPQ R10, 16(SP)
	JGE  done
	CMPQ R11, 24(SP)
	JGE  done
	ENCODE_SYMBOL(R8, R12)
	ENCODE_SYMBOL(R9, R13)
	ENCODE_SYMBOL(R10, R14)
	ENCODE_SYMBOL(R11, SI)
	JMP  loop

done:
	MOVQ output_base+8(FP), CX
	MOVQ input_base+32(FP), BX
	MOVQ lanes+56(FP), AX
	STORE_LANE(0, R8, R12)
	STORE_LANE(1, R9, R13)
	STORE_LANE(2, R10, R14)
	STORE_LANE(3, R11, SI)
	RET

// LOAD_SYMBOL takes the low byte of CX as a code, and sets end to start plus its length. AX has the Table.
#define LOAD_SYMBOL(word, start, end) \
	MOVBLZX CX, BX                       \
	SHRQ    $8, CX                       \
	MOVQ    Table_words(AX)(BX*8), word  \
	MOVBLZX Table_lengths(AX)(BX*1), end \
	ADDQ    start, end

// func decodePrefixAssembly(t *Table, destination, coded []byte) (read, written int)
//
// It loads eight symbols before it stores one. Under speculative store bypass disable, as in most virtual machines,
// a load waits for the addresses of all earlier stores.
TEXT ·decodePrefixAssembly(SB), NOSPLIT, $24-72
	MOVQ t+0(FP), AX
	MOVQ destination_base+8(FP), DI
	MOVQ destination_len+16(FP), BX
	LEAQ -8(DI)(BX*1), BX
	MOVQ BX, 0(SP)                  // the last address of a word
	MOVQ coded_base+32(FP), SI
	MOVQ coded_len+40(FP), BX
	ADDQ SI, BX
	MOVQ BX, 8(SP)                  // the end of the codes
	SUBQ $8, BX
	MOVQ BX, 16(SP)                 // the last address of eight codes
	PCMPEQB X9, X9

next:
	CMPQ SI, 16(SP)
	JGT  single
	MOVQ (SI), CX

	PCALIGN $32

eight:
	MOVQ     CX, X8
	PCMPEQB  X9, X8
	PMOVMSKB X8, BX
	TESTL    BX, BX
	JNZ      single
	LOAD_SYMBOL(X0, DI, R8)
	LOAD_SYMBOL(X1, R8, R9)
	LOAD_SYMBOL(X2, R9, R10)
	LOAD_SYMBOL(X3, R10, R11)
	LOAD_SYMBOL(X4, R11, R12)
	LOAD_SYMBOL(X5, R12, R13)
	LOAD_SYMBOL(X6, R13, R14)
	LOAD_SYMBOL(X7, R14, DX)
	CMPQ     R14, 0(SP)
	JGT      single
	ADDQ     $8, SI

	// The next codes, or any readable ones at the end.
	MOVQ    16(SP), BX
	CMPQ    SI, BX
	CMOVQLE SI, BX
	MOVQ    (BX), CX
	MOVQ    X0, (DI)
	MOVQ    X1, (R8)
	MOVQ    X2, (R9)
	MOVQ    X3, (R10)
	MOVQ    X4, (R11)
	MOVQ    X5, (R12)
	MOVQ    X6, (R13)
	MOVQ    X7, (R14)
	MOVQ    DX, DI
	JLE     eight

single:
	CMPQ    SI, 8(SP)
	JGE     done
	CMPQ    DI, 0(SP)
	JGT     done
	MOVBLZX (SI), BX
	CMPL    BX, $const_escapeCode
	JEQ     escape
	MOVQ    Table_words(AX)(BX*8), CX
	MOVBLZX Table_lengths(AX)(BX*1), BX
	MOVQ    CX, (DI)
	ADDQ    BX, DI
	INCQ    SI
	JMP     single

escape:
	LEAQ    1(SI), BX
	CMPQ    BX, 8(SP)
	JGE     done
	MOVBLZX (BX), BX
	MOVB    BX, (DI)
	INCQ    DI
	ADDQ    $2, SI
	JMP     next

done:
	SUBQ coded_base+32(FP), SI
	MOVQ SI, read+56(FP)
	SUBQ destination_base+8(FP), DI
	MOVQ DI, written+64(FP)
	RET
