//go:build !purego

#include "textflag.h"

// func prefetchForRead(address, byteCount uintptr)
TEXT ·prefetchForRead(SB), NOSPLIT, $0-16
	MOVD address+0(FP), R0
	MOVD byteCount+8(FP), R1
	ADD  R0, R1
	AND  $-64, R0

loop:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  loop
	RET

// func prefetchForWrite(address, byteCount uintptr)
TEXT ·prefetchForWrite(SB), NOSPLIT, $0-16
	MOVD address+0(FP), R0
	MOVD byteCount+8(FP), R1
	ADD  R0, R1
	AND  $-64, R0

loop:
	PRFM (R0), PSTL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  loop
	RET

// func prefetchEach(pointers unsafe.Pointer, count int, byteCount uintptr)
TEXT ·prefetchEach(SB), NOSPLIT, $0-24
	MOVD pointers+0(FP), R2
	MOVD count+8(FP), R3
	MOVD byteCount+16(FP), R4

nextPointer:
	MOVD.P 8(R2), R0
	ADD    R0, R4, R1
	AND    $-64, R0

nextLine:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  nextLine
	SUB  $1, R3
	CBNZ R3, nextPointer
	RET
