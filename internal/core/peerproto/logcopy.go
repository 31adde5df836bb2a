package peerproto

import (
	"encoding/binary"

	"github.com/cuvane/cuvane/internal/core/codec"
)

// LogRequest asks for the applied entries from Index on, archived or not.
type LogRequest struct{ Index uint64 }

func (*LogRequest) getKind() messageKind              { return kindLogRequest }
func (m *LogRequest) appendTo(data []byte) []byte     { return binary.AppendUvarint(data, m.Index) }
func (m *LogRequest) readFrom(decoder *codec.Decoder) { m.Index = decoder.ReadUvarint() }

// MaxLogReplyCount bounds LogReply.Payloads.
const MaxLogReplyCount = 4096

// LogReply has what the ledger applies of consecutive entries from Index on. It has none if the sender cannot read that entry.
type LogReply struct {
	Index    uint64
	Payloads [][]byte
}

func (*LogReply) getKind() messageKind { return kindLogReply }

func (m *LogReply) appendTo(data []byte) []byte {
	data = codec.AppendUvarints(data, m.Index, uint64(len(m.Payloads)))
	for _, payload := range m.Payloads {
		data = codec.AppendBytes(data, payload)
	}
	return data
}

func (m *LogReply) readFrom(decoder *codec.Decoder) {
	m.Index = decoder.ReadUvarint()
	count := decoder.ReadUvarint()
	if count > min(MaxLogReplyCount, uint64(decoder.Len())) {
		decoder.Fail("too many entries")
		return
	}
	for range count {
		m.Payloads = append(m.Payloads, decoder.ReadBytes())
	}
}
