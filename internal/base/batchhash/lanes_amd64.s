//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// SHA-256 (FIPS 180-4, section 6.2.2) on 16 lanes of 32 bits. Each lane reads its message in place with a masked load,
// which touches no byte outside the message, and merges the domain and the padding in registers.
//
//	Z0-Z15   the message schedule; the transposition leaves word 4q+j in Z(4q+[0,2,1,3][j])
//	Z16-Z23  the working variables a to h
//	Z24-Z29  temporaries
//	Z30      the offset of the block to load, in every lane
//	Z31      the byte order shuffle
//	K1, K5   the lanes whose message includes the block in the rounds, and the block at Z30
//	K3, K4   the lanes for which the block at Z30 is the first, and the last or later
//
// Offsets count the domain, so they address Data from -1. The frame holds three vectors:

// The number of bytes of the block after the end of the message, from 0 to 65. It indexes padding and dataMasks.
#define PADDING_BYTES 0
// The offset of the block, or of the last byte of a shorter message, in the current and in the next group.
#define LOAD_OFFSETS 64
#define PREFETCH_OFFSETS 128

#define LOAD_BLOCK(lane, row) \
	MOVL      (PADDING_BYTES+4*lane)(SP), BX;    \
	MOVL      (LOAD_OFFSETS+4*lane)(SP), R8;     \
	MOVQ      (laneGroup_data+8*lane)(DX), AX;   \
	KMOVQ     (R13)(BX*8), K2;                   \
	VMOVDQU32 (R12)(BX*1), row;                  \
	VMOVDQU8  -1(AX)(R8*1), K2, row;             \
	VPSHUFB   Z31, row, row

#define PREFETCH_BLOCK(lane) \
	MOVQ       (8*lane)(R10), AX; \
	MOVL       (4*lane)(R11), SI; \
	PREFETCHT1 -1(AX)(SI*1)

#define INTERLEAVE_32(x, y) \
	VPUNPCKLDQ y, x, Z24; \
	VPUNPCKHDQ y, x, y;   \
	VMOVDQA32  Z24, x

#define INTERLEAVE_64(x, y) \
	VPUNPCKLQDQ y, x, Z24; \
	VPUNPCKHQDQ y, x, y;   \
	VMOVDQA32   Z24, x

#define INTERLEAVE_128(x, y) \
	VSHUFI32X4 $0x88, y, x, Z24; \
	VSHUFI32X4 $0xdd, y, x, y;   \
	VMOVDQA32  Z24, x

// TRANSPOSE_WORDS transposes the 4x4 words in each 128-bit part of four rows.
#define TRANSPOSE_WORDS(r0, r1, r2, r3) \
	INTERLEAVE_32(r0, r1); \
	INTERLEAVE_32(r2, r3); \
	INTERLEAVE_64(r0, r2); \
	INTERLEAVE_64(r1, r3)

// TRANSPOSE_PARTS transposes the 4x4 128-bit parts of four rows.
#define TRANSPOSE_PARTS(r0, r1, r2, r3) \
	INTERLEAVE_128(r0, r1); \
	INTERLEAVE_128(r2, r3); \
	INTERLEAVE_128(r0, r2); \
	INTERLEAVE_128(r1, r3)

// The ternary logic constants are 0x96 for x^y^z, 0xca for Ch and 0xe8 for Maj.
#define ROUND(index, w, a, b, c, d, e, f, g, h) \
	VPADDD.BCST (4*index)(BX), w, Z24; \
	VPADDD      Z24, h, h;             \
	VMOVDQA32   e, Z24;                \
	VPTERNLOGD  $0xca, g, f, Z24;      \
	VPRORD      $6, e, Z25;            \
	VPRORD      $11, e, Z26;           \
	VPRORD      $25, e, Z27;           \
	VPADDD      Z24, h, h;             \
	VPTERNLOGD  $0x96, Z27, Z26, Z25;  \
	VPADDD      Z25, h, h;             \
	VPADDD      h, d, d;               \
	VMOVDQA32   a, Z24;                \
	VPTERNLOGD  $0xe8, c, b, Z24;      \
	VPRORD      $2, a, Z25;            \
	VPRORD      $13, a, Z26;           \
	VPRORD      $22, a, Z27;           \
	VPTERNLOGD  $0x96, Z27, Z26, Z25;  \
	VPADDD      Z24, Z25, Z25;         \
	VPADDD      Z25, h, h

// SCHEDULE replaces word t by word t+16, given the words t+1, t+9 and t+14.
#define SCHEDULE(w0, w1, w9, w14) \
	VPRORD     $7, w1, Z27;          \
	VPRORD     $18, w1, Z28;         \
	VPSRLD     $3, w1, Z29;          \
	VPTERNLOGD $0x96, Z29, Z28, Z27; \
	VPADDD     Z27, w0, w0;          \
	VPADDD     w9, w0, w0;           \
	VPRORD     $17, w14, Z27;        \
	VPRORD     $19, w14, Z28;        \
	VPSRLD     $10, w14, Z29;        \
	VPTERNLOGD $0x96, Z29, Z28, Z27; \
	VPADDD     Z27, w0, w0

// ADD_TO_STATE keeps the state of the lanes that are not in K1.
#define ADD_TO_STATE(word, variable) \
	VMOVDQU32 (64*word)(DI), Z24;     \
	VPADDD    variable, Z24, K1, Z24; \
	VMOVDQU32 Z24, (64*word)(DI);     \
	VMOVDQA32 Z24, variable

#define INITIALIZE_STATE(word, variable) \
	VPBROADCASTD ·initialState+(4*word)(SB), variable; \
	VMOVDQU32    variable, (64*word)(DI)

#define BROADCAST(value, vector) \
	MOVL         value, AX; \
	VPBROADCASTD AX, vector

// DESCRIBE_BLOCK sets PADDING_BYTES, LOAD_OFFSETS, K4 and K5 for the block at Z30. Z25 is the number of
// bytes of the block after the end of the message, which for the last block is from 9 to 72.
#define DESCRIBE_BLOCK \
	VPMINSD   laneGroup_lengths(DX), Z30, Z24; \
	VMOVDQU32 Z24, LOAD_OFFSETS(SP);           \
	BROADCAST($63, Z26);                       \
	VPADDD    Z26, Z30, Z25;                   \
	VPSUBD    laneGroup_lengths(DX), Z25, Z25; \
	BROADCAST($73, Z26);                       \
	VPCMPGTD  Z25, Z26, K5;                    \
	BROADCAST($8, Z26);                        \
	VPCMPGTD  Z26, Z25, K4;                    \
	BROADCAST($65, Z26);                       \
	VPMINSD   Z26, Z25, Z25;                   \
	VPXORD    Z26, Z26, Z26;                   \
	VPMAXSD   Z26, Z25, Z25;                   \
	VMOVDQU32 Z25, PADDING_BYTES(SP)

#define STORE_DIGEST(lane, part, low, high) \
	MOVQ          (laneGroup_sums+8*lane)(DX), AX; \
	VEXTRACTI32X4 part, low, (AX);                 \
	VEXTRACTI32X4 part, high, 16(AX)

// func hashLanes(current, next *laneGroup, blockCount int)
TEXT ·hashLanes(SB), 0, $768-24
	MOVQ current+0(FP), DX
	MOVQ next+8(FP), R9
	MOVQ blockCount+16(FP), CX

	// The state follows the three vectors, aligned to a cache line.
	LEAQ 255(SP), DI
	ANDQ $-64, DI
	LEAQ ·padding(SB), R12
	LEAQ ·firstDataMasks(SB), R13

	VBROADCASTI32X4 ·byteOrder(SB), Z31
	VPXORD          Z30, Z30, Z30
	KXNORW          K3, K3, K3
	INITIALIZE_STATE(0, Z16)
	INITIALIZE_STATE(1, Z17)
	INITIALIZE_STATE(2, Z18)
	INITIALIZE_STATE(3, Z19)
	INITIALIZE_STATE(4, Z20)
	INITIALIZE_STATE(5, Z21)
	INITIALIZE_STATE(6, Z22)
	INITIALIZE_STATE(7, Z23)

	// An unaligned message can end in the cache line after its last block.
	XORL BX, BX

prefetchEnds:
	MOVQ       laneGroup_data(R9)(BX*8), AX
	MOVL       laneGroup_lengths(R9)(BX*4), SI
	PREFETCHT1 -1(AX)(SI*1)
	MOVQ       laneGroup_sums(R9)(BX*8), AX
	PREFETCHT1 (AX)
	INCL       BX
	CMPL       BX, $16
	JB         prefetchEnds

	DESCRIBE_BLOCK

block:
	LOAD_BLOCK(0, Z0)
	LOAD_BLOCK(1, Z1)
	LOAD_BLOCK(2, Z2)
	LOAD_BLOCK(3, Z3)
	LOAD_BLOCK(4, Z4)
	LOAD_BLOCK(5, Z5)
	LOAD_BLOCK(6, Z6)
	LOAD_BLOCK(7, Z7)
	LOAD_BLOCK(8, Z8)
	LOAD_BLOCK(9, Z9)
	LOAD_BLOCK(10, Z10)
	LOAD_BLOCK(11, Z11)
	LOAD_BLOCK(12, Z12)
	LOAD_BLOCK(13, Z13)
	LOAD_BLOCK(14, Z14)
	LOAD_BLOCK(15, Z15)
	TRANSPOSE_WORDS(Z0, Z1, Z2, Z3)
	TRANSPOSE_WORDS(Z4, Z5, Z6, Z7)
	TRANSPOSE_WORDS(Z8, Z9, Z10, Z11)
	TRANSPOSE_WORDS(Z12, Z13, Z14, Z15)
	TRANSPOSE_PARTS(Z0, Z4, Z8, Z12)
	TRANSPOSE_PARTS(Z1, Z5, Z9, Z13)
	TRANSPOSE_PARTS(Z2, Z6, Z10, Z14)
	TRANSPOSE_PARTS(Z3, Z7, Z11, Z15)

	VPORD     laneGroup_domainWords(DX), Z0, K3, Z0
	VMOVDQU32 laneGroup_bitCounts(DX), K4, Z15
	KXORW     K3, K3, K3
	LEAQ      ·dataMasks(SB), R13
	KMOVW     K5, K1

	// The next block's loads would wait for these stores if they followed the rounds.
	VPMINSD   laneGroup_lengths(R9), Z30, Z24
	VMOVDQU32 Z24, PREFETCH_OFFSETS(SP)
	BROADCAST($64, Z26)
	VPADDD    Z26, Z30, Z30
	DESCRIBE_BLOCK

	LEAQ ·roundConstants(SB), BX
	MOVQ $3, R8
	LEAQ laneGroup_data(R9), R10
	LEAQ PREFETCH_OFFSETS(SP), R11

rounds:
	PREFETCH_BLOCK(0)
	ROUND(0, Z0, Z16, Z17, Z18, Z19, Z20, Z21, Z22, Z23)
	SCHEDULE(Z0, Z2, Z10, Z13)
	ROUND(1, Z2, Z23, Z16, Z17, Z18, Z19, Z20, Z21, Z22)
	SCHEDULE(Z2, Z1, Z9, Z15)
	ROUND(2, Z1, Z22, Z23, Z16, Z17, Z18, Z19, Z20, Z21)
	SCHEDULE(Z1, Z3, Z11, Z0)
	ROUND(3, Z3, Z21, Z22, Z23, Z16, Z17, Z18, Z19, Z20)
	SCHEDULE(Z3, Z4, Z12, Z2)
	PREFETCH_BLOCK(1)
	ROUND(4, Z4, Z20, Z21, Z22, Z23, Z16, Z17, Z18, Z19)
	SCHEDULE(Z4, Z6, Z14, Z1)
	ROUND(5, Z6, Z19, Z20, Z21, Z22, Z23, Z16, Z17, Z18)
	SCHEDULE(Z6, Z5, Z13, Z3)
	ROUND(6, Z5, Z18, Z19, Z20, Z21, Z22, Z23, Z16, Z17)
	SCHEDULE(Z5, Z7, Z15, Z4)
	ROUND(7, Z7, Z17, Z18, Z19, Z20, Z21, Z22, Z23, Z16)
	SCHEDULE(Z7, Z8, Z0, Z6)
	PREFETCH_BLOCK(2)
	ROUND(8, Z8, Z16, Z17, Z18, Z19, Z20, Z21, Z22, Z23)
	SCHEDULE(Z8, Z10, Z2, Z5)
	ROUND(9, Z10, Z23, Z16, Z17, Z18, Z19, Z20, Z21, Z22)
	SCHEDULE(Z10, Z9, Z1, Z7)
	ROUND(10, Z9, Z22, Z23, Z16, Z17, Z18, Z19, Z20, Z21)
	SCHEDULE(Z9, Z11, Z3, Z8)
	ROUND(11, Z11, Z21, Z22, Z23, Z16, Z17, Z18, Z19, Z20)
	SCHEDULE(Z11, Z12, Z4, Z10)
	PREFETCH_BLOCK(3)
	ROUND(12, Z12, Z20, Z21, Z22, Z23, Z16, Z17, Z18, Z19)
	SCHEDULE(Z12, Z14, Z6, Z9)
	ROUND(13, Z14, Z19, Z20, Z21, Z22, Z23, Z16, Z17, Z18)
	SCHEDULE(Z14, Z13, Z5, Z11)
	ROUND(14, Z13, Z18, Z19, Z20, Z21, Z22, Z23, Z16, Z17)
	SCHEDULE(Z13, Z15, Z7, Z12)
	ROUND(15, Z15, Z17, Z18, Z19, Z20, Z21, Z22, Z23, Z16)
	SCHEDULE(Z15, Z0, Z8, Z14)
	ADDQ $64, BX
	ADDQ $32, R10
	ADDQ $16, R11
	DECQ R8
	JNZ  rounds

	PREFETCH_BLOCK(0)
	ROUND(0, Z0, Z16, Z17, Z18, Z19, Z20, Z21, Z22, Z23)
	ROUND(1, Z2, Z23, Z16, Z17, Z18, Z19, Z20, Z21, Z22)
	ROUND(2, Z1, Z22, Z23, Z16, Z17, Z18, Z19, Z20, Z21)
	ROUND(3, Z3, Z21, Z22, Z23, Z16, Z17, Z18, Z19, Z20)
	PREFETCH_BLOCK(1)
	ROUND(4, Z4, Z20, Z21, Z22, Z23, Z16, Z17, Z18, Z19)
	ROUND(5, Z6, Z19, Z20, Z21, Z22, Z23, Z16, Z17, Z18)
	ROUND(6, Z5, Z18, Z19, Z20, Z21, Z22, Z23, Z16, Z17)
	ROUND(7, Z7, Z17, Z18, Z19, Z20, Z21, Z22, Z23, Z16)
	PREFETCH_BLOCK(2)
	ROUND(8, Z8, Z16, Z17, Z18, Z19, Z20, Z21, Z22, Z23)
	ROUND(9, Z10, Z23, Z16, Z17, Z18, Z19, Z20, Z21, Z22)
	ROUND(10, Z9, Z22, Z23, Z16, Z17, Z18, Z19, Z20, Z21)
	ROUND(11, Z11, Z21, Z22, Z23, Z16, Z17, Z18, Z19, Z20)
	PREFETCH_BLOCK(3)
	ROUND(12, Z12, Z20, Z21, Z22, Z23, Z16, Z17, Z18, Z19)
	ROUND(13, Z14, Z19, Z20, Z21, Z22, Z23, Z16, Z17, Z18)
	ROUND(14, Z13, Z18, Z19, Z20, Z21, Z22, Z23, Z16, Z17)
	ROUND(15, Z15, Z17, Z18, Z19, Z20, Z21, Z22, Z23, Z16)
	ADD_TO_STATE(0, Z16)
	ADD_TO_STATE(1, Z17)
	ADD_TO_STATE(2, Z18)
	ADD_TO_STATE(3, Z19)
	ADD_TO_STATE(4, Z20)
	ADD_TO_STATE(5, Z21)
	ADD_TO_STATE(6, Z22)
	ADD_TO_STATE(7, Z23)
	DECQ CX
	JNZ  block

	VPSHUFB Z31, Z16, Z16
	VPSHUFB Z31, Z17, Z17
	VPSHUFB Z31, Z18, Z18
	VPSHUFB Z31, Z19, Z19
	VPSHUFB Z31, Z20, Z20
	VPSHUFB Z31, Z21, Z21
	VPSHUFB Z31, Z22, Z22
	VPSHUFB Z31, Z23, Z23
	TRANSPOSE_WORDS(Z16, Z17, Z18, Z19)
	TRANSPOSE_WORDS(Z20, Z21, Z22, Z23)
	STORE_DIGEST(0, $0, Z16, Z20)
	STORE_DIGEST(1, $0, Z18, Z22)
	STORE_DIGEST(2, $0, Z17, Z21)
	STORE_DIGEST(3, $0, Z19, Z23)
	STORE_DIGEST(4, $1, Z16, Z20)
	STORE_DIGEST(5, $1, Z18, Z22)
	STORE_DIGEST(6, $1, Z17, Z21)
	STORE_DIGEST(7, $1, Z19, Z23)
	STORE_DIGEST(8, $2, Z16, Z20)
	STORE_DIGEST(9, $2, Z18, Z22)
	STORE_DIGEST(10, $2, Z17, Z21)
	STORE_DIGEST(11, $2, Z19, Z23)
	STORE_DIGEST(12, $3, Z16, Z20)
	STORE_DIGEST(13, $3, Z18, Z22)
	STORE_DIGEST(14, $3, Z17, Z21)
	STORE_DIGEST(15, $3, Z19, Z23)
	VZEROUPPER
	RET

DATA ·byteOrder+0(SB)/8, $0x0405060700010203
DATA ·byteOrder+8(SB)/8, $0x0c0d0e0f08090a0b
GLOBL ·byteOrder(SB), RODATA|NOPTR, $16

DATA ·roundConstants+0(SB)/8, $0x71374491428a2f98
DATA ·roundConstants+8(SB)/8, $0xe9b5dba5b5c0fbcf
DATA ·roundConstants+16(SB)/8, $0x59f111f13956c25b
DATA ·roundConstants+24(SB)/8, $0xab1c5ed5923f82a4
DATA ·roundConstants+32(SB)/8, $0x12835b01d807aa98
DATA ·roundConstants+40(SB)/8, $0x550c7dc3243185be
DATA ·roundConstants+48(SB)/8, $0x80deb1fe72be5d74
DATA ·roundConstants+56(SB)/8, $0xc19bf1749bdc06a7
DATA ·roundConstants+64(SB)/8, $0xefbe4786e49b69c1
DATA ·roundConstants+72(SB)/8, $0x240ca1cc0fc19dc6
DATA ·roundConstants+80(SB)/8, $0x4a7484aa2de92c6f
DATA ·roundConstants+88(SB)/8, $0x76f988da5cb0a9dc
DATA ·roundConstants+96(SB)/8, $0xa831c66d983e5152
DATA ·roundConstants+104(SB)/8, $0xbf597fc7b00327c8
DATA ·roundConstants+112(SB)/8, $0xd5a79147c6e00bf3
DATA ·roundConstants+120(SB)/8, $0x1429296706ca6351
DATA ·roundConstants+128(SB)/8, $0x2e1b213827b70a85
DATA ·roundConstants+136(SB)/8, $0x53380d134d2c6dfc
DATA ·roundConstants+144(SB)/8, $0x766a0abb650a7354
DATA ·roundConstants+152(SB)/8, $0x92722c8581c2c92e
DATA ·roundConstants+160(SB)/8, $0xa81a664ba2bfe8a1
DATA ·roundConstants+168(SB)/8, $0xc76c51a3c24b8b70
DATA ·roundConstants+176(SB)/8, $0xd6990624d192e819
DATA ·roundConstants+184(SB)/8, $0x106aa070f40e3585
DATA ·roundConstants+192(SB)/8, $0x1e376c0819a4c116
DATA ·roundConstants+200(SB)/8, $0x34b0bcb52748774c
DATA ·roundConstants+208(SB)/8, $0x4ed8aa4a391c0cb3
DATA ·roundConstants+216(SB)/8, $0x682e6ff35b9cca4f
DATA ·roundConstants+224(SB)/8, $0x78a5636f748f82ee
DATA ·roundConstants+232(SB)/8, $0x8cc7020884c87814
DATA ·roundConstants+240(SB)/8, $0xa4506ceb90befffa
DATA ·roundConstants+248(SB)/8, $0xc67178f2bef9a3f7
GLOBL ·roundConstants(SB), RODATA|NOPTR, $256
