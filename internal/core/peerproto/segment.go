package peerproto

import "github.com/cuvane/cuvane/internal/core/codec"

// SegmentRequest asks for Length bytes at Offset of the receiver's object of a history segment.
type SegmentRequest struct {
	ID uint64
	// Kind, Number and Root are those of a history.Segment.
	Kind           uint8
	Number         uint64
	Root           [32]byte
	Offset, Length uint64
}

func (*SegmentRequest) getKind() messageKind { return kindSegmentRequest }

func (m *SegmentRequest) appendTo(data []byte) []byte {
	return codec.AppendUvarints(append(append(data, m.Kind), m.Root[:]...), m.ID, m.Number, m.Offset, m.Length)
}

func (m *SegmentRequest) readFrom(decoder *codec.Decoder) {
	m.Kind = decoder.ReadUint8()
	decoder.ReadFixed(m.Root[:])
	m.ID, m.Number, m.Offset, m.Length = decoder.ReadUvarint(), decoder.ReadUvarint(), decoder.ReadUvarint(), decoder.ReadUvarint()
}

// SegmentReply answers the SegmentRequest with ID. Data is empty if the sender cannot read that range.
type SegmentReply struct {
	ID   uint64
	Data []byte
}

func (*SegmentReply) getKind() messageKind { return kindSegmentReply }

func (m *SegmentReply) appendTo(data []byte) []byte {
	return codec.AppendBytes(codec.AppendUvarints(data, m.ID), m.Data)
}

func (m *SegmentReply) readFrom(decoder *codec.Decoder) {
	m.ID, m.Data = decoder.ReadUvarint(), decoder.ReadBytes()
}
