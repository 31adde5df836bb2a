package supply

import (
	"crypto/aes"
	"encoding/binary"
	"math/big"
	"slices"
	"testing"

	decred "github.com/decred/dcrd/dcrec/secp256k1/v4"

	"github.com/cuvane/cuvane/internal/crypto/modq"
)

func readLittleEndian(data []byte) *big.Int {
	reversed := slices.Clone(data[:modq.ElementSize])
	slices.Reverse(reversed)
	return new(big.Int).SetBytes(reversed)
}

func addIntegers(terms ...*big.Int) *big.Int {
	sum := new(big.Int)
	for _, term := range terms {
		sum.Add(sum, term)
	}
	return sum.Mod(sum, decred.Params().N)
}

func multiplyIntegers(x, y *big.Int) *big.Int { return new(big.Int).Mul(x, y) }

// The outputs would still be correlated without the masks z, α and β or the third column, so this test
// compares them and the messages with the documented formulas.
func TestValuesFollowTheDocumentedFormulas(t *testing.T) {
	n := newNetwork(t, 0)
	n.makeBatch()
	alice, bob := *n.getAliceSeeds(0), *n.getPeer(bobID, aliceID).bob.pool[0].seeds
	for j := range BatchSize {
		generate := func(index int, keys ...seed) *big.Int {
			sum := new(big.Int)
			for _, key := range keys {
				block, _ := aes.NewCipher(key[:])
				stream := make([]byte, modq.ElementSize)
				for half := range 2 {
					counter := [aes.BlockSize]byte{byte(index)}
					binary.BigEndian.PutUint16(counter[14:], uint16(2*j+half))
					block.Encrypt(stream[half*aes.BlockSize:], counter[:])
				}
				sum = addIntegers(sum, readLittleEndian(stream))
			}
			return sum
		}
		assertEqual := func(name string, actual *big.Int, expectedTerms ...*big.Int) {
			if expected := addIntegers(expectedTerms...); actual.Cmp(expected) != 0 {
				t.Fatalf("%s of item %d is %x, expected %x", name, j, actual, expected)
			}
		}
		convertElement := func(x modq.Element) *big.Int {
			encoding := make([]byte, modq.ElementSize)
			x.Store(encoding)
			return new(big.Int).SetBytes(encoding)
		}

		for _, e := range n.listSent(kindContribution) {
			k := slices.Index(honestContributors[:], e.from)
			next := (k + 1) % contributorCount
			for i := range columnCount {
				assertEqual("e_k", convertElement(getColumn(e.data[headerSize+fieldSize+nodeIDSize:], i).GetElement(j)),
					multiplyIntegers(generate(i, alice.a[k]), generate(0, bob.b[k], bob.b[next])),
					multiplyIntegers(generate(i, alice.a[next]), generate(0, bob.b[k])), generate(i, alice.z[k]))
			}
		}
		var theta modq.Vector
		expandSeed(&theta, &alice.t, 3)
		assertEqual("η", convertElement(getColumn(n.listSent(kindProof)[0].data[headerSize+3*fieldSize:], 0).GetElement(j)),
			multiplyIntegers(convertElement(theta.GetElement(0)), generate(0, alice.a[:]...)),
			multiplyIntegers(convertElement(theta.GetElement(1)), generate(1, alice.a[:]...)), generate(2, alice.a[:]...))

		aliceHalf, bobHalf := n.takeCorrelation(aliceID, bobID)
		assertEqual("b′", convertElement(bobHalf.B), generate(0, bob.b[:]...), generate(2, alice.t))
		for i := range InputCount {
			a := convertElement(aliceHalf.A[i])
			assertEqual("a′", a, generate(i, alice.a[:]...), generate(i, alice.t))
			assertEqual("c + z", addIntegers(convertElement(aliceHalf.C[i]), generate(i, alice.z[:]...)), multiplyIntegers(generate(2, alice.t), a))
		}
	}
}

// BenchmarkBatch measures all five nodes, from the order to the last use. A signature uses 6 of the 512.
func BenchmarkBatch(b *testing.B) {
	n := newNetwork(b, 0)
	n.isRecording = false
	b.ReportAllocs()
	for b.Loop() {
		n.makeBatch()
		for range BatchSize {
			taken, _ := n.nodes[bobID].TakeAsBob(aliceID)
			if _, isPresent := n.nodes[aliceID].TakeAsAlice(bobID, taken.ID); !isPresent {
				b.Fatal("Alice lacks Bob's correlation")
			}
		}
	}
}
