package curve

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// The instructions of the kernels, by the feature that they need. A new one needs its feature in
// simd.DetectFastest, and a latency that does not depend on its operands.
var (
	commonInstructions = []string{
		/* x86-64 */ "ADDQ ANDQ CMPB DECQ IMUL3Q JNE LEAQ MOVBLZX MOVL MOVQ RET XORQ",
		/* AVX */ "VZEROUPPER",
		/* AVX2 or AVX512F */ "VPADDQ VPBROADCASTQ VPCMPEQQ VPERMQ VPMOVSXBQ VPSHUFD VPSLLQ VPSLLVQ VPSRAD VPSRLQ VPSRLVQ VPSUBQ",
		/* AVX2 or AVX512BW */ "VPSHUFB",
	}
	ifmaInstructions = listInstructions(
		/* AVX512F */ "KMOVW VMOVDQU64 VPANDQ VPBLENDMD VPBLENDMQ VPERMI2Q VPERMT2D VPMOVQB VPORQ VPRORQ VPTERNLOGQ VPXORQ",
		/* AVX512DQ */ "VPMOVQ2M VPMULLQ",
		/* AVX512IFMA */ "VPMADD52HUQ VPMADD52LUQ",
	)
	avx2Instructions = listInstructions(
		/* AVX */ "VBLENDVPD VBLENDVPS VMOVD VMOVDQU VSUBPD",
		/* AVX2 */ "VPAND VPBLENDD VPBROADCASTB VPERM2I128 VPERMD VPMOVSXBD VPMULUDQ VPOR VPSLLD VPXOR",
		/* AVX2 */ "VPUNPCKHDQ VPUNPCKHQDQ VPUNPCKLDQ VPUNPCKLQDQ",
		/* FMA */ "VFMADD231PD VFNMADD231PD",
	)

	instructionLine = regexp.MustCompile(`(?m)^\t((\S+).*)$`)
	vectorToScalar  = regexp.MustCompile(`\b[XYZK]\d+, ([A-D]X|[SD]I|BP|R\d+)$`)
	scalarLoad      = regexp.MustCompile(`^[^VL]\w* .*\(([A-D]X|[SD]I|BP|R\d+)\)`)
	maskedAccess    = regexp.MustCompile(`\).*\bK\d|\bK\d.*\(`)
	// The assembler silently selects an AVX-512 encoding for these registers, for a broadcast from a
	// general-purpose register, and for a shift of memory by a constant.
	needsAVX512 = regexp.MustCompile(`\b([ZK]\d+|[XY](1[6-9]|[23]\d))\b|^VPBROADCAST. +\w+,|^VPS(LL|RL|RA)[DQ] .*\(`)
)

func listInstructions(groups ...string) []string {
	return strings.Fields(strings.Join(slices.Concat(commonInstructions, groups), " "))
}

// A value in a vector can decide a branch or an address only through a general-purpose register, or
// as the mask of a memory access.
func TestKernelsKeepValuesInVectorRegisters(t *testing.T) {
	for _, path := range []string{"kernels_amd64.s", "../secp/kernels_amd64.s"} {
		source, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		kernels := strings.Split(string(source), "\nTEXT ·")[1:]
		if !slices.ContainsFunc(kernels, func(kernel string) bool { return strings.HasPrefix(kernel, "lookUpBase(") }) {
			t.Fatalf("%s lacks lookUpBase", path)
		}
		for _, kernel := range kernels {
			name, _, _ := strings.Cut(kernel, "(")
			ifmaBody, avx2Body, hasBoth := strings.Cut(kernel, "\tRET\n\navx2:\n")
			if !hasBoth {
				t.Fatalf("%s in %s lacks a body for AVX2", name, path)
			}
			checkBody(t, name, ifmaBody, ifmaInstructions)
			checkBody(t, name, avx2Body, avx2Instructions)
			for _, match := range instructionLine.FindAllStringSubmatch(avx2Body, -1) {
				if needsAVX512.MatchString(match[1]) {
					t.Errorf("the AVX2 body of %s needs AVX-512 for %q", name, match[1])
				}
			}
		}
	}
}

func checkBody(t *testing.T, name, body string, knownInstructions []string) {
	t.Helper()
	// These kernels load pointers from an array, and take their masks from constants or arguments.
	hasPublicLoads := slices.Contains([]string{"addNarrow1", "addNarrow2", "compressSHA512"}, name)
	isVariableTime := strings.HasPrefix(name, "varTime")
	for _, match := range instructionLine.FindAllStringSubmatch(body, -1) {
		switch line, instruction := match[1], match[2]; {
		case isVariableTime && !strings.ContainsAny(instruction[:1], "VK"):
		case !slices.Contains(knownInstructions, instruction):
			t.Errorf("%s has the unknown instruction %q", name, line)
		case vectorToScalar.MatchString(line):
			t.Errorf("%s moves a value out of the vector registers: %q", name, line)
		case isVariableTime || hasPublicLoads:
		case scalarLoad.MatchString(line) || maskedAccess.MatchString(line):
			t.Errorf("%s has a scalar or masked memory access: %q", name, line)
		}
	}
}
