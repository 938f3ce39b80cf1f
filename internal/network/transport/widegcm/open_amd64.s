//go:build !purego

// No branch and no address here depends on a key or on data.
//
// GHASH is computed as POLYVAL, by appendix A of RFC 8452: every block has its bytes reversed, and the hash
// key is multiplied by x. A product is then reduced by two more carry-less multiplications.

#include "go_asm.h"
#include "textflag.h"

// The shuffle that reverses a block.
DATA reverse<>+0(SB)/8, $0x08090a0b0c0d0e0f
DATA reverse<>+8(SB)/8, $0x0001020304050607
GLOBL reverse<>(SB), RODATA|NOPTR, $16

// POLYVAL's polynomial, without x^128.
DATA polynomial<>+0(SB)/8, $1
DATA polynomial<>+8(SB)/8, $0xc200000000000000
GLOBL polynomial<>(SB), RODATA|NOPTR, $16

// The numbers 0 to 4, a block each.
DATA steps<>+16(SB)/8, $1
DATA steps<>+32(SB)/8, $2
DATA steps<>+48(SB)/8, $3
DATA steps<>+64(SB)/8, $4
GLOBL steps<>(SB), RODATA|NOPTR, $80

// Four products that are not reduced yet, each LOW + MIDDLE x^64 + HIGH x^128.
#define LOW        Z8
#define MIDDLE     Z9
#define HIGH       Z10
#define SCRATCH    Z11
#define SCRATCH2   Z12
#define REVERSE    Z13
#define POLYNOMIAL Z14

#define XOR3(a, b, into) VPTERNLOGD $0x96, a, b, into

#define MULTIPLY(a, b) \
	VPCLMULQDQ $0x00, a, b, LOW;     \
	VPCLMULQDQ $0x01, a, b, MIDDLE;  \
	VPCLMULQDQ $0x10, a, b, SCRATCH; \
	VPCLMULQDQ $0x11, a, b, HIGH;    \
	VPXORD     SCRATCH, MIDDLE, MIDDLE

#define MULTIPLY_AND_ADD(a, b) \
	VPCLMULQDQ $0x00, a, b, SCRATCH;  \
	VPXORD     SCRATCH, LOW, LOW;     \
	VPCLMULQDQ $0x01, a, b, SCRATCH;  \
	VPCLMULQDQ $0x10, a, b, SCRATCH2; \
	XOR3(SCRATCH, SCRATCH2, MIDDLE);  \
	VPCLMULQDQ $0x11, a, b, SCRATCH;  \
	VPXORD     SCRATCH, HIGH, HIGH

#define FOLD(lower, upper) \
	VPCLMULQDQ $0x01, lower, POLYNOMIAL, SCRATCH; \
	VPSHUFD    $0x4e, lower, lower;               \
	XOR3(SCRATCH, lower, upper)

// REDUCE leaves the four products in HIGH.
#define REDUCE FOLD(LOW, MIDDLE); FOLD(MIDDLE, HIGH)

// NEXT_KEY turns the round key in X0 into the next, and stores that.
#define NEXT_KEY(round, constant) \
	VAESKEYGENASSIST $constant, X0, X1; \
	VPSHUFD $0xff, X1, X1;              \
	VPSLLDQ $4, X0, X2;                 \
	VPXOR   X2, X0, X0;                 \
	VPSLLDQ $8, X0, X2;                 \
	XOR3(X1, X2, X0);                   \
	VMOVDQU X0, (state_roundKeys+16*round)(AX)

// func prepare(s *state, key *[KeyBytes]byte)
TEXT ·prepare(SB), NOSPLIT, $0-16
	MOVQ            s+0(FP), AX
	MOVQ            key+8(FP), BX
	VBROADCASTI32X4 polynomial<>(SB), POLYNOMIAL

	// Expand the key, and meanwhile encrypt a block of zeros in X3. That is the hash key.
	VMOVDQU (BX), X0
	VMOVDQU X0, state_roundKeys(AX)
	VMOVDQU X0, X3
	NEXT_KEY(1, 0x01); VAESENC X0, X3, X3
	NEXT_KEY(2, 0x02); VAESENC X0, X3, X3
	NEXT_KEY(3, 0x04); VAESENC X0, X3, X3
	NEXT_KEY(4, 0x08); VAESENC X0, X3, X3
	NEXT_KEY(5, 0x10); VAESENC X0, X3, X3
	NEXT_KEY(6, 0x20); VAESENC X0, X3, X3
	NEXT_KEY(7, 0x40); VAESENC X0, X3, X3
	NEXT_KEY(8, 0x80); VAESENC X0, X3, X3
	NEXT_KEY(9, 0x1b); VAESENC X0, X3, X3
	NEXT_KEY(10, 0x36); VAESENCLAST X0, X3, X3

	// Reverse it, and multiply it by x.
	VPSHUFB reverse<>(SB), X3, X3
	VPSHUFD $0xff, X3, X1
	VPSRAD  $31, X1, X1
	VPAND   polynomial<>(SB), X1, X1 // if the top bit is set
	VPSRLQ  $63, X3, X2
	VPSLLDQ $8, X2, X2               // the carry between the halves
	VPSLLQ  $1, X3, X3
	XOR3(X1, X2, X3)

	// Z0 gets the powers 4, 3, 2 and 1.
	VSHUFI64X2   $0, Z3, Z3, Z0     // 1, 1, 1, 1
	MULTIPLY(Z0, Z0); REDUCE
	VMOVDQA64    HIGH, Z1           // 2, 2, 2, 2
	VINSERTI32X4 $0, X1, Z0, Z0
	VINSERTI32X4 $2, X1, Z0, Z0     // 2, 1, 2, 1
	MULTIPLY(Z0, Z1); REDUCE        // 4, 3, 4, 3
	VSHUFI64X2   $0x44, Z0, HIGH, Z0
	VMOVDQU64    Z0, (state_powers+192)(AX)

	// The fourth power takes those to the next four.
	VSHUFI64X2 $0, Z0, Z0, Z1
	MOVQ       $128, CX

power:
	MULTIPLY(Z0, Z1); REDUCE
	VMOVDQA64 HIGH, Z0
	VMOVDQU64 Z0, state_powers(AX)(CX*1)
	SUBQ      $64, CX
	JGE       power
	VZEROUPPER
	RET

// COUNTERS has the next four, reversed. Like GCM's, they wrap at 32 bits.
#define COUNTERS Z27
#define FOURS    Z28

#define FIRST_ROUND(blocks) \
	VPSHUFB REVERSE, COUNTERS, blocks; \
	VPADDD  FOURS, COUNTERS, COUNTERS; \
	VPXORD  Z16, blocks, blocks

#define ROUND(key) \
	VAESENC key, Z0, Z0; \
	VAESENC key, Z1, Z1; \
	VAESENC key, Z2, Z2; \
	VAESENC key, Z3, Z3

// LAST_ROUND stores four plain blocks, and leaves their ciphertext in text, reversed. The place for
// plain text is seldom in a cache, so it is fetched a page ahead. That cannot fault.
#define LAST_ROUND(offset, blocks, text) \
	PREFETCHT0  (4096+offset)(DI);    \
	VMOVDQU64   offset(SI), text;     \
	VAESENCLAST Z26, blocks, blocks;  \
	VPXORD      text, blocks, blocks; \
	VMOVDQU64   blocks, offset(DI);   \
	VPSHUFB     REVERSE, text, text

// func decryptGroups(s *state, to, from []byte)
TEXT ·decryptGroups(SB), NOSPLIT, $0-56
	MOVQ s+0(FP), AX
	MOVQ to_base+8(FP), DI
	MOVQ from_base+32(FP), SI
	MOVQ from_len+40(FP), CX

	VBROADCASTI32X4 reverse<>(SB), REVERSE
	VBROADCASTI32X4 polynomial<>(SB), POLYNOMIAL
	VBROADCASTI32X4 steps<>+64(SB), FOURS
	VBROADCASTI32X4 (state_roundKeys+0)(AX), Z16
	VBROADCASTI32X4 (state_roundKeys+16)(AX), Z17
	VBROADCASTI32X4 (state_roundKeys+32)(AX), Z18
	VBROADCASTI32X4 (state_roundKeys+48)(AX), Z19
	VBROADCASTI32X4 (state_roundKeys+64)(AX), Z20
	VBROADCASTI32X4 (state_roundKeys+80)(AX), Z21
	VBROADCASTI32X4 (state_roundKeys+96)(AX), Z22
	VBROADCASTI32X4 (state_roundKeys+112)(AX), Z23
	VBROADCASTI32X4 (state_roundKeys+128)(AX), Z24
	VBROADCASTI32X4 (state_roundKeys+144)(AX), Z25
	VBROADCASTI32X4 (state_roundKeys+160)(AX), Z26
	VBROADCASTI32X4 state_counter(AX), COUNTERS
	VPSHUFB         REVERSE, COUNTERS, COUNTERS
	VPADDD          steps<>(SB), COUNTERS, COUNTERS

	// The hash is in X29, and the rest of Z29 is zero.
	VMOVDQU64 state_hash(AX), X29
	VPSHUFB   reverse<>(SB), X29, X29
	JMP       more

group:
	FIRST_ROUND(Z0); FIRST_ROUND(Z1); FIRST_ROUND(Z2); FIRST_ROUND(Z3)
	ROUND(Z17); ROUND(Z18); ROUND(Z19)
	ROUND(Z20); ROUND(Z21); ROUND(Z22)
	ROUND(Z23); ROUND(Z24); ROUND(Z25)
	LAST_ROUND(0, Z0, Z4)
	LAST_ROUND(64, Z1, Z5)
	LAST_ROUND(128, Z2, Z6)
	LAST_ROUND(192, Z3, Z7)

	// The old hash joins the first block. The new one is the sum of each block times its power.
	VPXORD Z29, Z4, Z4
	MULTIPLY((state_powers+192)(AX), Z7)
	MULTIPLY_AND_ADD((state_powers+128)(AX), Z6)
	MULTIPLY_AND_ADD((state_powers+64)(AX), Z5)
	MULTIPLY_AND_ADD((state_powers+0)(AX), Z4)
	REDUCE
	VEXTRACTI32X4 $0, HIGH, X29
	VEXTRACTI32X4 $1, HIGH, X5
	VEXTRACTI32X4 $2, HIGH, X6
	VEXTRACTI32X4 $3, HIGH, X7
	VPXORD        X5, X29, X29
	XOR3(X6, X7, X29)

	ADDQ $const_groupBytes, SI
	ADDQ $const_groupBytes, DI

more:
	SUBQ $const_groupBytes, CX
	JGE  group

	VPSHUFB       reverse<>(SB), X29, X29
	VMOVDQU64     X29, state_hash(AX)
	VPSHUFB       REVERSE, COUNTERS, COUNTERS
	VEXTRACTI32X4 $0, COUNTERS, state_counter(AX)
	VZEROUPPER
	RET
