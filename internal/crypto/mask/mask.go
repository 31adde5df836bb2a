// Package mask hides a threshold signature until the log has chosen it.
//
// The mask comes from pseudorandom secret sharing (Cramer, Damgård and Ishai, TCC 2005). Each pair
// of operators {a, b} has a seed that only the other three hold. For one signing round, operator i
// computes
//
//	m_i = Σ PRF(seed_ab, group ‖ digest ‖ R) · (a − i)(b − i)
//
// over its six seeds. The terms of the four seeds that it lacks are zero at i, so the m_i lie on
// one polynomial of degree 2. Its value at 0 is the mask m. Any two operators lack one seed, so m
// is pseudorandom to them. Signers add their parts of m to their signature shares with
// [Seeds.Apply], and any three operators remove m from the sum with [Open].
//
// A fast share is f_i = m_i + i·q_i, where the q_i are derived like the m_i, from the round and the hash
// of a log. The f_i of one log lie on a polynomial of degree 3 whose value at 0 is also m. So [OpenFast]
// takes four operators that have applied the same log, and shares of different logs do not combine.
package mask

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"log/slog"
	"sync"

	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/party"
)

// seedCount is the number of quorums that contain a given operator.
const seedCount = 6

// domain versions the derivation. A change makes stored seals impossible to open.
const domain = "cuvane/mask/v1"

// fastDomain separates the q_i from the masks. Nothing stored depends on it.
const fastDomain = "cuvane/fast/v1"

// Seeds holds one operator's six seeds. It is immutable and safe for concurrent use.
type Seeds struct {
	operator party.Operator
	seeds    [seedCount]cipher.Block
	weights  [2 * seedCount]int8 // (a − i)(b − i) for each seed, and then i times each of those
}

// NewSeeds returns the seeds of operator. The key of each entry of seeds is the set of the three
// operators that hold it. The map must have exactly the six sets that contain operator.
func NewSeeds(operator party.Operator, seeds map[party.OperatorSet][32]byte) (*Seeds, error) {
	if !operator.IsValid() {
		return nil, fmt.Errorf("mask: operator %d is not in the range 1 to %d", operator, party.OperatorCount)
	}
	if len(seeds) != seedCount {
		return nil, fmt.Errorf("mask: got %d seeds, expected %d", len(seeds), seedCount)
	}
	s := &Seeds{operator: operator}
	index := 0
	for holders := range party.AllOperators + 1 {
		if !holders.IsQuorum() || !holders.Contains(operator) {
			continue
		}
		seed := seeds[holders]
		if seed == [32]byte{} {
			return nil, fmt.Errorf("mask: the seed of operator set %05b is missing or zero", holders)
		}
		s.seeds[index], _ = aes.NewCipher(seed[:]) // AES accepts every 32-byte key.
		weight := 1
		for excluded := range (party.AllOperators &^ holders).All() {
			weight *= int(excluded) - int(operator)
		}
		//guard:effect I3 sim.TestRandomFaults expect=unmasked share
		s.weights[index] = int8(weight)
		//guard:effect I10 TestFastSharesOpenOnlyFourOfOneHead
		s.weights[seedCount+index] = int8(weight * int(operator))
		index++
	}
	return s, nil
}

// Format implements fmt.Formatter and prints a placeholder for every verb.
func (Seeds) Format(state fmt.State, _ rune) { fmt.Fprint(state, "[redacted]") }

// LogValue implements slog.LogValuer and returns a placeholder.
func (Seeds) LogValue() slog.Value { return slog.StringValue("[redacted]") }

// DeriveShare returns this operator's share m_i of the mask for the round with the given approval
// digest and encoded nonce point r. Release it only after applying the seal of that round.
func (s *Seeds) DeriveShare(g group.ID, digest [32]byte, r []byte) group.Scalar {
	return s.deriveShare(g, digest, r).Encode()
}

// Apply returns z + λ_i·m_i, where λ_i is this operator's Lagrange coefficient among signers. The
// sum of the three signers' results is their sum of z plus the mask.
//
// All arguments are results of the caller's own signing step, so Apply panics if z is not canonical
// or signers is not a quorum that contains this operator.
func (s *Seeds) Apply(g group.ID, digest [32]byte, r []byte, signers party.OperatorSet, z group.Scalar) group.Scalar {
	if !signers.IsQuorum() || !signers.Contains(s.operator) {
		panic(fmt.Sprintf("mask: signers %05b is not a quorum that contains operator %d", signers, s.operator))
	}
	share, err := g.DecodeScalar(z)
	if err != nil {
		panic("mask: signature share: " + err.Error())
	}
	coefficient := g.GetLagrangeCoefficient(signers, s.operator, 0)
	return share.Add(coefficient.Multiply(s.deriveShare(g, digest, r))).Encode()
}

// DeriveFastShare returns this operator's fast share f_i = m_i + i·q_i of the same mask as DeriveShare.
// head is the hash of the log up to the seal of that round.
func (s *Seeds) DeriveFastShare(g group.ID, digest [32]byte, r []byte, head *[32]byte) group.Scalar {
	buffers := bufferPool.Get().(*prfBuffers)
	defer bufferPool.Put(buffers)
	buffers.input = hashRound(g, digest, r)
	s.evaluatePRF(&buffers.input, buffers.outputs[:seedCount])
	binding := append(make([]byte, 0, 96), fastDomain...)
	buffers.input = sha256.Sum256(append(append(binding, head[:]...), buffers.input[:]...))
	s.evaluatePRF(&buffers.input, buffers.outputs[seedCount:])
	return g.CombineUniform(s.weights[:], buffers.outputs[:]).Encode()
}

// prfBuffers is pooled because arguments of cipher.Block escape to the heap.
type prfBuffers struct {
	input   [sha256.Size]byte
	outputs [2 * seedCount][2 * aes.BlockSize]byte
}

var bufferPool = sync.Pool{New: func() any { return new(prfBuffers) }}

func hashRound(g group.ID, digest [32]byte, r []byte) [sha256.Size]byte {
	round := append(make([]byte, 0, 96), domain...)
	round = append(round, byte(g))
	round = append(round, digest[:]...)
	return sha256.Sum256(append(round, r...))
}

func (s *Seeds) deriveShare(g group.ID, digest [32]byte, r []byte) group.FieldElement {
	buffers := bufferPool.Get().(*prfBuffers)
	defer bufferPool.Put(buffers)
	buffers.input = hashRound(g, digest, r)
	s.evaluatePRF(&buffers.input, buffers.outputs[:seedCount])
	return g.CombineUniform(s.weights[:seedCount], buffers.outputs[:seedCount])
}

// evaluatePRF writes each seed's output, and clears the last bit of input. The PRF is AES-256 CBC-MAC,
// which is secure because all inputs have two blocks. The two halves of an output are the MACs of input
// with its last bit 0 and 1.
func (s *Seeds) evaluatePRF(input *[sha256.Size]byte, outputs [][2 * aes.BlockSize]byte) {
	input[sha256.Size-1] &^= 1
	// Separate passes let the processor overlap the encryptions of different seeds.
	for i, seed := range &s.seeds {
		seed.Encrypt(outputs[i][:], input[:])
	}
	for i := range outputs {
		first, second := outputs[i][:aes.BlockSize], outputs[i][aes.BlockSize:]
		subtle.XORBytes(first, first, input[aes.BlockSize:])
		copy(second, first)
		second[aes.BlockSize-1] ^= 1
	}
	for i, seed := range &s.seeds {
		first, second := outputs[i][:aes.BlockSize], outputs[i][aes.BlockSize:]
		seed.Encrypt(first, first)
		seed.Encrypt(second, second)
	}
}
