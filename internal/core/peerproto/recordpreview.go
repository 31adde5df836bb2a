package peerproto

import (
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// RecordPreview holds up to MaxBlockSize records that the leader will append soon. A follower may verify their signatures
// until then, when it has an idle core. Losing the message only costs time.
type RecordPreview struct{ Records logformat.RecordBlock }

func (*RecordPreview) getKind() messageKind          { return kindRecordPreview }
func (m *RecordPreview) appendTo(data []byte) []byte { return m.Records.Append(data) }

func (m *RecordPreview) readFrom(decoder *codec.Decoder) {
	const maxSize = MaxBlockSize * 128
	if decoder.Len() > maxSize {
		decoder.Fail("record preview exceeds 8 KiB")
	}
	data := make([]byte, decoder.Len()) // One copy backs all signatures.
	decoder.ReadFixed(data)
	records := codec.NewDecoder(data)
	if m.Records = logformat.ReadRecordBlock(&records); records.Finish() != nil || len(m.Records) > MaxBlockSize {
		decoder.Fail("record preview is not a block of 1 to MaxBlockSize records")
	}
}
