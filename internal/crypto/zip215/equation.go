package zip215

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"

	"filippo.io/edwards25519"

	"github.com/cuvane/cuvane/internal/crypto/curve"
)

// weightDomain separates the hash from which a chunk's weights are derived.
const weightDomain = "cuvane/zip215/weights/v1"

// workspace holds the intermediate values of one chunk of n items. In encodings, isOnCurve, points
// and factors, the n values of −R come first and the keyCount distinct values of −A follow. The last two end with B.
type workspace struct {
	hasher     curve.Hasher
	transcript []byte
	encodings  [2 * maxChunkSize][32]byte
	hints      [2 * maxChunkSize][32]byte
	isOnCurve  [2 * maxChunkSize]bool
	points     [2*maxChunkSize + 1]curve.Point
	factors    [2*maxChunkSize + 1]curve.Scalar
	responses  [maxChunkSize]curve.Scalar
	challenges [maxChunkSize]curve.Scalar
	results    [maxChunkSize]curve.Point
	keyCount   int
	// keyIndexes locates the −A of each item, and keys repeats it.
	keyIndexes [maxChunkSize]int
	keys       [maxChunkSize]curve.Point
}

var (
	workspaces = sync.Pool{New: func() any { return new(workspace) }}
	basePoint  = *edwards25519.NewGeneratorPoint()
)

// keyHints has room for the keys of about 60,000 wallets and their agents, in 8 MiB.
var keyHints = curve.NewHintCache(1 << 18)

// NonceHints takes the R of the signatures that this process will soon verify.
var NonceHints = curve.NewHintCache(1 << 14)

// verify checks, for each item, that 8·(s·B − k·A − R) is the identity.
func (w *workspace) verify(items []Item, valid []bool) {
	w.decode(items, valid)
	if len(items) == 1 || !w.checkWeightedSum(items, valid) {
		w.checkEquations(valid)
	}
}

// decode sets points, responses and challenges, and valid[i] to whether items[i] is well formed.
func (w *workspace) decode(items []Item, valid []bool) {
	n := len(items)
	// slots holds the latest key's index for each first byte. A collision only makes a key count twice.
	var slots [256]uint8
	w.keyCount = 0
	for i := range items {
		item := &items[i]
		w.hasher.Append(item.Signature[:32], item.PublicKey[:], item.Message)
		_, err := w.responses[i].SetCanonicalBytes(item.Signature[32:])
		valid[i] = err == nil && curve.VarTimeIsStrictEncoding(&item.PublicKey)
		keyHints.Prefetch(&item.PublicKey)
		key, slot := negate(item.PublicKey), &slots[item.PublicKey[0]]
		//guard:reject I1 TestKeysWithTheSameFirstByteStayDistinct only=encodings
		if *slot == 0 || w.encodings[*slot] != key {
			*slot, w.encodings[n+w.keyCount] = uint8(n+w.keyCount), key
			w.keyCount++
		}
		w.encodings[i], w.keyIndexes[i] = negate([32]byte(item.Signature[:32])), int(*slot)
	}
	w.hasher.SumScalars(w.challenges[:n])
	pointCount := n + w.keyCount
	NonceHints.Load(w.hints[:n], w.encodings[:n])
	keyHints.Load(w.hints[n:pointCount], w.encodings[n:pointCount])
	curve.VarTimeDecodeWithHints(w.points[:pointCount], w.isOnCurve[:pointCount], w.encodings[:pointCount], w.hints[:pointCount])
	keyHints.Store(w.hints[n:pointCount], w.encodings[n:pointCount])
	for i := range valid {
		valid[i] = valid[i] && w.isOnCurve[i] && w.isOnCurve[w.keyIndexes[i]]
	}
}

func negate(encoding [32]byte) [32]byte {
	encoding[31] ^= 0x80
	return encoding
}

// checkEquations clears valid[i] if the equation of item i does not hold.
func (w *workspace) checkEquations(valid []bool) {
	n := len(valid)
	for i := range valid {
		w.keys[i] = w.points[w.keyIndexes[i]]
	}
	curve.VarTimeCombine(w.results[:n], w.responses[:n], w.challenges[:n], w.keys[:n])
	curve.Add(w.results[:n], w.points[:n])
	curve.MultiplyByCofactor(w.results[:n])
	for i := range valid {
		valid[i] = valid[i] && curve.VarTimeIsIdentity(&w.results[i])
	}
}

// checkWeightedSum reports whether 8·Σ z·(s·B − k·A − R) over the well-formed items is the identity,
// for pseudorandom weights z of 126 bits. It is if all their equations hold. Otherwise some term
// has prime order, so at most one value of its weight cancels it.
func (w *workspace) checkWeightedSum(items []Item, isWellFormed []bool) bool {
	n, pointCount := len(items), len(items)+w.keyCount
	weights, baseFactor := w.factors[:n], &w.factors[pointCount]
	w.deriveWeights(weights, items)
	w.points[pointCount] = basePoint
	clear(w.factors[n : pointCount+1])
	for i := range weights {
		if !isWellFormed[i] {
			weights[i] = curve.Scalar{}
		}
		keyFactor := &w.factors[w.keyIndexes[i]]
		keyFactor.MultiplyAdd(&weights[i], &w.challenges[i], keyFactor)
		baseFactor.MultiplyAdd(&weights[i], &w.responses[i], baseFactor)
	}
	sum := &w.results[0]
	curve.VarTimeSum(sum, w.factors[:pointCount+1], w.points[:pointCount+1])
	return curve.VarTimeIsIdentity(sum.MultByCofactor(sum))
}

// deriveWeights hashes every s and every k, which is a hash of R, A and the message. No weight is
// known before all items are fixed, so each attempt to cancel an invalid one has a probability of
// 2^-126. That matches the security level of the curve, and needs no source of randomness.
func (w *workspace) deriveWeights(weights []curve.Scalar, items []Item) {
	w.transcript = append(w.transcript[:0], weightDomain...)
	for i := range items {
		w.transcript = append(append(w.transcript, w.challenges[i].Bytes()...), items[i].Signature[32:]...)
	}
	seed := sha256.Sum256(w.transcript)
	var pair [sha256.Size]byte
	for i := range weights {
		const topByte = curve.ShortScalarBits / 8
		if i%2 == 0 {
			pair = sha256.Sum256(binary.LittleEndian.AppendUint16(append(make([]byte, 0, 34), seed[:]...), uint16(i)))
		}
		var weight [32]byte
		copy(weight[:topByte+1], pair[i%2*(topByte+1):])
		weight[topByte] &= 1<<(curve.ShortScalarBits%8) - 1
		_, _ = weights[i].SetCanonicalBytes(weight[:]) // a short scalar is below the group order
	}
}
