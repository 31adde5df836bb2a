package wal

import (
	"encoding/binary"
	"reflect"
	"testing"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// FuzzDecodeRecord gives its input a valid header, so that it reaches the payload decoder.
func FuzzDecodeRecord(f *testing.F) {
	seed := Record{Kind: RecordAppend, Generation: 7, Write: disk.LogWrite{Entries: []disk.Entry{{Index: 1, Term: 1, Data: []byte("entry")}, {Index: 2, Term: 2}}, Metadata: []byte{}}}
	f.Add(AppendRecord(nil, &seed, 0)[recordHeaderSize:], uint64(1<<40))
	seed.Write.Votes = []disk.VoteRecord{{Key: 300, Data: []byte("votes")}, {Key: 1}}
	f.Add(AppendRecord(nil, &seed, 0)[recordHeaderSize:], uint64(0))
	f.Fuzz(func(t *testing.T, payload []byte, position uint64) {
		header := binary.BigEndian.AppendUint32(nil, uint32(len(payload)))
		decoded, size := decodeRecord(append(binary.BigEndian.AppendUint32(header, computeRecordChecksum(payload, position)), payload...), position)
		if size == 0 {
			return
		}
		encoded := AppendRecord(nil, &decoded, position)
		if again, _ := decodeRecord(encoded, position); !reflect.DeepEqual(again, decoded) || len(encoded) > boundRecordSize(&decoded.Write) {
			t.Errorf("record %+v takes %d bytes and decodes to %+v", decoded, len(encoded), again)
		}
		if _, size := decodeRecord(encoded, position+1); size != 0 {
			t.Error("record is also valid at the next position")
		}
	})
}
