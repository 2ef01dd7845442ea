//go:build !purego

#include "textflag.h"

// func prefetchForRead(address, byteCount uintptr)
TEXT ·prefetchForRead(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ byteCount+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

loop:
	PREFETCHT1 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JB         loop
	RET

// func prefetchForWrite(address, byteCount uintptr)
TEXT ·prefetchForWrite(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ byteCount+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

loop:
	// PREFETCHW (AX), which the assembler lacks.
	BYTE $0x0f; BYTE $0x0d; BYTE $0x08
	ADDQ $64, AX
	CMPQ AX, BX
	JB   loop
	RET

// func prefetchEach(pointers unsafe.Pointer, count int, byteCount uintptr)
TEXT ·prefetchEach(SB), NOSPLIT, $0-24
	MOVQ pointers+0(FP), SI
	MOVQ count+8(FP), CX
	MOVQ byteCount+16(FP), DX

nextPointer:
	MOVQ (SI), AX
	LEAQ (AX)(DX*1), BX
	ANDQ $-64, AX

nextLine:
	PREFETCHT1 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JB         nextLine
	ADDQ       $8, SI
	DECQ       CX
	JNZ        nextPointer
	RET
