package checkpoint

import (
	"errors"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

type acceptingInstallation struct{ disk.Installation }

func (acceptingInstallation) Set(_, _ []byte) error { return nil }

// TestRecordThatNoStateCanStoreIsABadStream checks that such a record blames its sender and not the disk.
func TestRecordThatNoStateCanStoreIsABadStream(t *testing.T) {
	hashedKey, sequenceKey := strings.Repeat("r", disk.HashedKeySize), strings.Repeat("e", disk.SequenceKeySize)
	for _, c := range []struct {
		key, value string
		expected   error
	}{
		{hashedKey, "123456", nil},
		{hashedKey, "1234567", errBadStream},
		{hashedKey[1:], "", errBadStream},
		{sequenceKey, "1234567", nil},
		{sequenceKey + "\x00", "", errBadStream},
	} {
		r := newReceiver(new(peerproto.CheckpointOffer), acceptingInstallation{})
		if err := r.writeRecords(codec.AppendBytes(codec.AppendBytes(nil, c.key), c.value)); !errors.Is(err, c.expected) {
			t.Errorf("%+v: error is %v", c, err)
		}
	}
}

func TestUnsignedBytesAreNotBuffered(t *testing.T) {
	r := newReceiver(new(peerproto.CheckpointOffer), acceptingInstallation{})
	if _, err := r.write(&peerproto.Chunk{Data: append(codec.AppendBytes(nil, "key"), 101)}); !errors.Is(err, errForgedChunk) || len(r.partial) > 0 {
		t.Errorf("error is %v with %d buffered bytes, expected errForgedChunk and none", err, len(r.partial))
	}
}

func TestSignedStreamThatEndsWithinARecordIsABadStream(t *testing.T) {
	chunk := &peerproto.Chunk{Data: append(codec.AppendBytes(nil, "key"), 101)}
	r := newReceiver(&peerproto.CheckpointOffer{Digest: ComputeDigest(chunk)}, acceptingInstallation{})
	if isComplete, err := r.write(chunk); isComplete || !errors.Is(err, errBadStream) {
		t.Errorf("write returned %t and %v, expected errBadStream", isComplete, err)
	}
}
