package checkpoint

import (
	"bytes"
	"crypto/sha256"
	"fmt"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/replica"
)

// receiver verifies each chunk, and decodes it into an installation.
type receiver struct {
	offer        *peerproto.CheckpointOffer
	installation disk.Installation
	// nextDigest is the digest of the next chunk.
	nextDigest [sha256.Size]byte
	// partial is the start of a record that the next chunk continues.
	partial []byte
	lastKey []byte
	// lastIndex is the index of the last entry so far.
	lastIndex uint64
}

func newReceiver(offer *peerproto.CheckpointOffer, installation disk.Installation) *receiver {
	return &receiver{offer: offer, installation: installation, nextDigest: offer.Digest, lastIndex: offer.BaseIndex}
}

func isLastChunk(chunk *peerproto.Chunk) bool { return chunk.NextDigest == [sha256.Size]byte{} }

// acceptChunk takes the result of ComputeDigest, and reports whether chunk is the next signed one. It must then be written.
func (r *receiver) acceptChunk(chunk *peerproto.Chunk, digest [sha256.Size]byte) bool {
	//guard:reject I1 TestLyingSourceIsNeverVerified
	if digest != r.nextDigest {
		return false
	}
	r.nextDigest = chunk.NextDigest
	return true
}

func (r *receiver) writeChunk(chunk *peerproto.Chunk) (err error) {
	if chunk.IsIndexPart {
		err = r.installation.AddIndexPart(chunk.Data)
	} else {
		err = r.writeRecords(chunk.Data)
	}
	if err == nil && isLastChunk(chunk) && len(r.partial) > 0 {
		return errBadStream
	}
	return err
}

// writeRecords takes the next bytes of the stream. It returns errBadStream if that is malformed.
func (r *receiver) writeRecords(data []byte) error {
	r.partial = append(r.partial, data...)
	records := r.partial
	for {
		key, rest, hasKey, keyErr := cutField(records)
		value, rest, hasValue, valueErr := cutField(rest)
		if keyErr != nil || valueErr != nil || hasKey && bytes.Compare(key, r.lastKey) <= 0 {
			return errBadStream
		}
		if !hasKey || !hasValue {
			break
		}
		if err := r.installRecord(key, value); err != nil {
			return err
		}
		r.lastKey, records = append(r.lastKey[:0], key...), rest
	}
	if len(records) < len(r.partial) {
		r.partial = append(r.partial[:0], records...)
	}
	return nil
}

func (r *receiver) installRecord(key, value []byte) error {
	if r.lastIndex < r.offer.Index {
		r.lastIndex++
		if entry, isValid := decodeEntry(r.lastIndex, key, value); isValid {
			return r.installation.AppendEntry(entry)
		}
	} else if disk.IsValidRecord(key, value) {
		return r.installation.Set(key, value)
	}
	return errBadStream
}

func (r *receiver) commit(predecessor replica.Predecessor) error {
	write, err := replica.BuildCheckpointWrite(r.offer.Membership, r.offer.Index, r.offer.Term, predecessor)
	if err != nil {
		return fmt.Errorf("checkpoint at index %d: %w", r.offer.Index, err)
	}
	return r.installation.Commit(disk.LogState{
		HardState: write.HardState, Metadata: write.Metadata, Votes: write.Votes, BaseIndex: r.offer.BaseIndex, BaseTerm: r.offer.BaseTerm,
	})
}
