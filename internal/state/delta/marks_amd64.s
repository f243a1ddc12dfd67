#include "go_asm.h"
#include "textflag.h"

// func findWithAVX2(m *marked, block *[BlockSize]byte, values *[4]byte)
TEXT ·findWithAVX2(SB), NOSPLIT, $0-24
	MOVQ m+0(FP), DI
	MOVQ block+8(FP), SI
	MOVQ values+16(FP), AX
	VPBROADCASTB 0(AX), Y8
	VPBROADCASTB 1(AX), Y9
	VPBROADCASTB 2(AX), Y10
	VPBROADCASTB 3(AX), Y11
	MOVL $7, AX
	VMOVD AX, X12
	VPBROADCASTB X12, Y12
	LEAQ const_markedBytes(SI), DX

next:
	// Each byte of Y0 becomes (b[0]>>5 | b[1]<<3) ^ b[3].
	VMOVDQU (SI), Y0
	VMOVDQU 1(SI), Y1
	VPSRLW $5, Y0, Y0
	VPSLLW $3, Y1, Y1
	VPAND Y12, Y0, Y0
	VPANDN Y1, Y12, Y1
	VPOR Y1, Y0, Y0
	VPXOR 3(SI), Y0, Y0

	VPCMPEQB Y8, Y0, Y1
	VPCMPEQB Y9, Y0, Y2
	VPCMPEQB Y10, Y0, Y3
	VPCMPEQB Y11, Y0, Y4
	VPOR Y2, Y1, Y1
	VPOR Y4, Y3, Y3
	VPOR Y3, Y1, Y1
	VPMOVMSKB Y1, AX
	MOVL AX, (DI)

	ADDQ $4, DI
	ADDQ $32, SI
	CMPQ SI, DX
	JCS next
	VZEROUPPER
	RET
