package supply

import "github.com/cuvane/cuvane/api"

// chunkLength makes a chunk of a seedQueue just under 16 KiB.
const chunkLength = 70

// sequenceRange holds the sequence numbers from start up to, but not including, end.
type sequenceRange struct{ start, end uint64 }

func (r sequenceRange) contains(sequence uint64) bool { return r.start <= sequence && sequence < r.end }

// storedSeeds is Alice's half of a batch before its first use. The zero value is an empty slot (S5).
type storedSeeds struct {
	seeds     aliceSeeds
	keyEpoch  api.KeyEpoch
	isPresent bool
}

// seedQueue has one slot for each sequence number in its range. It can hold half a million, so the slots have no
// pointers for the garbage collector to follow.
type seedQueue struct {
	sequenceRange
	// chunks[0] holds the slot of start. Slots outside the range are empty.
	chunks []*[chunkLength]storedSeeds
}

func (q *seedQueue) countSlots() int { return int(q.end - q.start) }

// findSlot returns nil if sequence is outside the range.
func (q *seedQueue) findSlot(sequence uint64) *storedSeeds {
	if !q.contains(sequence) {
		return nil
	}
	return &q.chunks[sequence/chunkLength-q.start/chunkLength][sequence%chunkLength]
}

// reserveSlot makes an empty slot for sequence the last one. If that is not within maxAliceRuns after the range, it becomes the only one.
func (q *seedQueue) reserveSlot(sequence uint64) {
	//guard:reject S8 TestDistantSequenceNumberTakesOneSlot only=maxAliceRuns
	if sequence < q.end || sequence > q.end+maxAliceRuns {
		q.retainRange(sequenceRange{})
		*q = seedQueue{sequenceRange: sequenceRange{sequence, sequence}}
	}
	for q.end = sequence + 1; uint64(len(q.chunks)) <= sequence/chunkLength-q.start/chunkLength; {
		q.chunks = append(q.chunks, new([chunkLength]storedSeeds))
	}
}

// retainRange erases the slots outside retained.
func (q *seedQueue) retainRange(retained sequenceRange) {
	for q.start < min(retained.start, q.end) {
		*q.findSlot(q.start) = storedSeeds{}
		if q.start++; q.start%chunkLength == 0 {
			popFirst(&q.chunks)
		}
	}
	for q.end > max(retained.end, q.start) {
		*q.findSlot(q.end - 1) = storedSeeds{}
		if q.end--; q.end%chunkLength == 0 {
			q.chunks[len(q.chunks)-1] = nil
			q.chunks = q.chunks[:len(q.chunks)-1]
		}
	}
}

// popFirst removes the first item of a queue that is not empty.
func popFirst[Item any](queue *[]*Item) *Item {
	first := (*queue)[0]
	(*queue)[0] = nil
	*queue = (*queue)[1:]
	return first
}
