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

func TestSignedStreamThatEndsWithinARecordIsABadStream(t *testing.T) {
	chunk := &peerproto.Chunk{Data: append(codec.AppendBytes(nil, "key"), 101)}
	if err := newReceiver(new(peerproto.CheckpointOffer), acceptingInstallation{}).writeChunk(chunk); !errors.Is(err, errBadStream) {
		t.Errorf("error is %v, expected errBadStream", err)
	}
}
