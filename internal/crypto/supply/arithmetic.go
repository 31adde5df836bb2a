package supply

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/crypto/modq"
	"github.com/cuvane/cuvane/internal/lib/bufferpool"
)

const (
	// BatchSize is the number of correlations that one run of the protocol makes.
	BatchSize = modq.VectorLength
	// InputCount is the number of Alice's values in a correlation.
	InputCount = 2

	// The last column masks Alice's values in the check, and is then discarded.
	columnCount      = InputCount + 1
	contributorCount = 3
	// The indexes of β and θ in the stream of the seed T. Those of α come first.
	betaIndex, thetaIndex = InputCount, InputCount + 1
)

// ID names a correlation. It is the ID of a batch, followed by an index in that batch.
type ID [32]byte

type batchID = [30]byte

// NewID returns the ID of the correlation at index in batch.
func NewID(batch [30]byte, index int) (id ID) {
	binary.BigEndian.PutUint16(id[copy(id[:], batch[:]):], uint16(index))
	return id
}

func (id ID) split() (batchID, int) {
	return batchID(id[:]), int(binary.BigEndian.Uint16(id[len(batchID{}):]))
}

// AliceCorrelation is Alice's half of a correlation. With Bob's, C[i] + D[i] = A[i]·B.
type AliceCorrelation struct {
	A, C [InputCount]modq.Element
	// KeyEpoch is set by TakeAsAlice.
	KeyEpoch api.KeyEpoch
}

// BobCorrelation is Bob's half of a correlation.
type BobCorrelation struct {
	ID ID
	B  modq.Element
	D  [InputCount]modq.Element
}

type (
	seed    [32]byte
	columns [columnCount]modq.Vector
	// sharedSeeds define a vector as the sum of three. Contributor k learns at most seeds k and k+1.
	sharedSeeds [contributorCount]seed
	// aliceSeeds define Alice's half of a batch.
	aliceSeeds struct {
		a, z sharedSeeds
		t    seed
	}
	// bobSeeds and products define Bob's half of a batch.
	bobSeeds struct {
		b sharedSeeds
		t seed
	}
	products [InputCount]modq.Vector
	// contributorSeeds are A_k, A_k+1, B_k, B_k+1 and Z_k.
	contributorSeeds struct {
		a, b [2]seed
		z    seed
	}
)

// checkInput is what Bob has received for one batch.
type checkInput struct {
	e   columns
	eta modq.Vector
	mu  [sha256.Size]byte
}

// aliceItems and bobItems are the expanded halves of a batch.
type (
	aliceItems struct{ a, c [InputCount]modq.Vector }
	bobItems   struct {
		b modq.Vector
		d [InputCount]modq.Vector
	}
)

// workspace holds the intermediate values of one step.
type workspace struct {
	columns       columns
	x, y, summand modq.Vector
}

var (
	workspaces     bufferpool.Pool[workspace]
	checkInputs    bufferpool.Pool[checkInput]
	productBuffers bufferpool.Pool[products]
	aliceBuffers   bufferpool.Pool[aliceItems]
	bobBuffers     bufferpool.Pool[bobItems]
)

// expandSeed sets result to G(key, index).
func expandSeed(result *modq.Vector, key *seed, index int) {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // AES accepts every 32-byte key.
	}
	iv := [aes.BlockSize]byte{byte(index)}
	clear(result[:])
	cipher.NewCTR(block, iv[:]).XORKeyStream(result[:], result[:])
}

// expandSum sets result to the sum of G(key, index) over the three keys.
func (w *workspace) expandSum(result *modq.Vector, keys *sharedSeeds, index int) {
	expandSeed(result, &keys[0], index)
	for k := 1; k < len(keys); k++ {
		expandSeed(&w.summand, &keys[k], index)
		result.SetSum(result, &w.summand)
	}
}

// combineColumns sets result to ⟨values⟩, with the challenge θ that t defines.
func combineColumns(result *modq.Vector, t *seed, values *columns) {
	expandSeed(result, t, thetaIndex)
	result.SetCombination([]modq.Element{result.GetElement(0), result.GetElement(1)}, values[:])
}

// combineSums sets result to ⟨v⟩ for the columns v that keys define.
func (w *workspace) combineSums(result *modq.Vector, t *seed, keys *sharedSeeds) {
	for i := range w.columns {
		w.expandSum(&w.columns[i], keys, i)
	}
	combineColumns(result, t, &w.columns)
}

// hashValue is the random oracle H.
func hashValue(domain string, value []byte) [sha256.Size]byte {
	hash := sha256.New()
	hash.Write([]byte("cuvane/supply/v1/" + domain + "\n"))
	hash.Write(value)
	return [sha256.Size]byte(hash.Sum(nil))
}

// deriveBatchID returns the ID of a batch from a run: its sequence number, and the start of H(T).
func deriveBatchID(t *seed, sequence uint64) (id batchID) {
	sum := hashValue("batch-id", t[:])
	binary.BigEndian.PutUint64(id[:], sequence)
	copy(id[sequenceSize:], sum[:])
	return id
}

func getSequence(id batchID) uint64 { return binary.BigEndian.Uint64(id[:]) }

// computeContribution is step 3. It writes the columns of e_k to result.
func computeContribution(result []byte, seeds *contributorSeeds) {
	w := workspaces.Acquire()
	defer workspaces.Release(w)
	factors := [2]*modq.Vector{&w.x, &w.y} // b_k + b_k+1 for a_k, and b_k for a_k+1
	expandSeed(&w.x, &seeds.b[1], 0)
	expandSeed(&w.y, &seeds.b[0], 0)
	w.x.SetSum(&w.x, &w.y)
	for i := range columnCount {
		e := getColumn(result, i)
		expandSeed(e, &seeds.z, i)
		for j, factor := range factors {
			expandSeed(&w.summand, &seeds.a[j], i)
			e.SetMultiplyAdd(&w.summand, factor, e)
		}
	}
}

func getColumn(data []byte, index int) *modq.Vector {
	return (*modq.Vector)(data[index*modq.VectorSize:])
}

// computeProof is step 4. It sets eta to η, and returns μ.
func computeProof(eta *modq.Vector, seeds *aliceSeeds) [sha256.Size]byte {
	w := workspaces.Acquire()
	defer workspaces.Release(w)
	w.combineSums(eta, &seeds.t, &seeds.a)
	w.combineSums(&w.x, &seeds.t, &seeds.z)
	return hashValue("check", w.x[:])
}

// verifyProof is step 5. It reports whether H(⟨e⟩ − η·b) = μ.
func verifyProof(input *checkInput, seeds *bobSeeds) bool {
	w := workspaces.Acquire()
	defer workspaces.Release(w)
	w.expandSum(&w.x, &seeds.b, 0)
	w.y.SetMultiplyAdd(&input.eta, &w.x, &w.y) // A new workspace is zero.
	combineColumns(&w.x, &seeds.t, &input.e)
	w.x.SetDifference(&w.x, &w.y)
	mu := hashValue("check", w.x[:])
	return subtle.ConstantTimeCompare(mu[:], input.mu[:]) == 1
}

// expandAsAlice is step 6: a′ = a + α, and c = β·a′ − z.
func expandAsAlice(seeds *aliceSeeds) *aliceItems {
	w, items := workspaces.Acquire(), aliceBuffers.Acquire()
	defer workspaces.Release(w)
	expandSeed(&w.y, &seeds.t, betaIndex)
	for i := range InputCount {
		a, c := &items.a[i], &items.c[i]
		w.expandSum(a, &seeds.a, i)
		expandSeed(&w.x, &seeds.t, i)
		a.SetSum(a, &w.x)
		c.SetMultiplyAdd(&w.y, a, c)
		w.expandSum(&w.x, &seeds.z, i)
		c.SetDifference(c, &w.x)
	}
	return items
}

// expandAsBob is step 6: b′ = b + β, and d = e + α·b.
func expandAsBob(seeds *bobSeeds, e *products) *bobItems {
	w, items := workspaces.Acquire(), bobBuffers.Acquire()
	defer workspaces.Release(w)
	w.expandSum(&w.y, &seeds.b, 0)
	for i := range InputCount {
		expandSeed(&w.x, &seeds.t, i)
		items.d[i].SetMultiplyAdd(&w.x, &w.y, &e[i])
	}
	expandSeed(&w.x, &seeds.t, betaIndex)
	items.b.SetSum(&w.y, &w.x)
	return items
}

// takeElement returns an element and erases it.
func takeElement(v *modq.Vector, index int) modq.Element {
	element := v.GetElement(index)
	v.SetElement(index, modq.Element{})
	return element
}
