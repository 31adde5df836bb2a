package checkpoint

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"hash"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/replica"
)

// receiver decodes a stream into an installation, which stays invisible until the digest has matched.
type receiver struct {
	offer        *peerproto.CheckpointOffer
	installation disk.Installation
	hash         hash.Hash
	size         uint64
	// partial is the start of a record that the next chunk continues.
	partial []byte
	lastKey []byte
	// lastIndex is the index of the last entry so far.
	lastIndex uint64
}

func newReceiver(offer *peerproto.CheckpointOffer, installation disk.Installation) *receiver {
	return &receiver{offer: offer, installation: installation, hash: sha256.New(), lastIndex: offer.BaseIndex}
}

// write takes the next bytes of the stream. It returns errBadStream if the stream is malformed or does not
// match the offer's digest.
func (r *receiver) write(data []byte) (isComplete bool, err error) {
	r.hash.Write(data)
	r.size += uint64(len(data))
	r.partial = append(r.partial, data...)
	records := r.partial
	for {
		key, rest, hasKey, keyErr := cutField(records, r.offer.MaxFieldSize)
		value, rest, hasValue, valueErr := cutField(rest, r.offer.MaxFieldSize)
		if keyErr != nil || valueErr != nil || hasKey && bytes.Compare(key, r.lastKey) <= 0 {
			return false, errBadStream
		}
		if !hasKey || !hasValue {
			break
		}
		if err := r.installRecord(key, value); err != nil {
			return false, err
		}
		r.lastKey, records = append(r.lastKey[:0], key...), rest
	}
	if len(records) < len(r.partial) {
		r.partial = append(r.partial[:0], records...)
	}
	if r.size < r.offer.Size {
		return false, nil
	}
	if len(r.partial) > 0 || !bytes.Equal(r.hash.Sum(nil), r.offer.Digest[:]) {
		return false, errBadStream
	}
	return true, nil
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
