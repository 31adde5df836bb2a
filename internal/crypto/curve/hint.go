package curve

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/cuvane/cuvane/internal/lib/prefetch"
)

// The hint of a point is its x coordinate, of either sign. Checking it takes 7 field multiplications, and computing it 265.

// EncodeWithHints is Encode, and also sets each point's hint.
func EncodeWithHints(encodings, hints [][32]byte, points []Point) {
	requireLength("encodings", len(encodings), len(points))
	requireLength("hints", len(hints), len(points))
	selectBackend().encode(encodings, hints, points)
}

// unhintedBatch holds the encodings whose hints are wrong.
type unhintedBatch struct {
	indexes   []int
	encodings [][32]byte
	points    []Point
	valid     []bool
}

var unhintedBatches = sync.Pool{New: func() any { return new(unhintedBatch) }}

// VarTimeDecodeWithHints has the results of VarTimeDecode, whatever hints holds. It corrects the hints that are wrong.
func VarTimeDecodeWithHints(points []Point, valid []bool, encodings, hints [][32]byte) {
	requireLength("points", len(points), len(encodings))
	requireLength("valid", len(valid), len(encodings))
	requireLength("hints", len(hints), len(encodings))
	selectBackend().varTimeDecodeHints(points, valid, encodings, hints)
	b := unhintedBatches.Get().(*unhintedBatch)
	defer unhintedBatches.Put(b)
	b.indexes, b.encodings = b.indexes[:0], b.encodings[:0]
	for i := range valid {
		if !valid[i] {
			b.indexes, b.encodings = append(b.indexes, i), append(b.encodings, encodings[i])
		}
	}
	b.points, b.valid = Resize(b.points, len(b.indexes)), Resize(b.valid, len(b.indexes))
	VarTimeDecode(b.points, b.valid, b.encodings)
	for position, i := range b.indexes {
		x, _, _, _ := b.points[position].ExtendedCoordinates() // A decoded point has Z = 1.
		points[i], valid[i], hints[i] = b.points[position], b.valid[position], [32]byte(x.Bytes())
	}
}

// A HintCache is direct-mapped, and safe for concurrent use. It needs neither keys nor locks, because a wrong or torn hint only
// costs time. A point and its negation share a slot.
type HintCache struct{ slots [][4]atomic.Uint64 }

// NewHintCache takes a power of two.
func NewHintCache(slotCount int) *HintCache { return &HintCache{make([][4]atomic.Uint64, slotCount)} }

func (c *HintCache) getSlot(encoding *[32]byte) *[4]atomic.Uint64 {
	return &c.slots[int(binary.LittleEndian.Uint32(encoding[:]))&(len(c.slots)-1)]
}

// Prefetch starts to load the slot of encoding into the CPU cache.
func (c *HintCache) Prefetch(encoding *[32]byte) { prefetch.Value(c.getSlot(encoding)) }

// Load sets hints[i] to a guess for encodings[i].
func (c *HintCache) Load(hints, encodings [][32]byte) {
	for i := range encodings {
		slot := c.getSlot(&encodings[i])
		for word := range slot {
			binary.LittleEndian.PutUint64(hints[i][8*word:], slot[word].Load())
		}
	}
}

// Store remembers hints[i] for encodings[i].
func (c *HintCache) Store(hints, encodings [][32]byte) {
	for i := range encodings {
		slot := c.getSlot(&encodings[i])
		for word, value := range loadWords(&hints[i]) {
			if slot[word].Load() != value { // A write would evict the line from the other cores.
				slot[word].Store(value)
			}
		}
	}
}
