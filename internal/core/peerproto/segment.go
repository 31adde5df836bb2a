package peerproto

import "github.com/cuvane/cuvane/internal/core/codec"

// SegmentRequest asks for Length bytes at Offset of one part of a history segment.
type SegmentRequest struct {
	ID uint64
	// These are the fields of a history.Segment.
	Kind            uint8
	Number          uint64
	Root            [32]byte
	PageCount, Size uint64
	// Part is 0 for the receiver's object, 1 for the directory, and otherwise 2 plus the index of an uncompressed page.
	Part           uint64
	Offset, Length uint64
}

func (*SegmentRequest) getKind() messageKind { return kindSegmentRequest }

func (m *SegmentRequest) appendTo(data []byte) []byte {
	return codec.AppendUvarints(append(append(data, m.Kind), m.Root[:]...), m.ID, m.Number, m.PageCount, m.Size, m.Part, m.Offset, m.Length)
}

func (m *SegmentRequest) readFrom(decoder *codec.Decoder) {
	m.Kind = decoder.ReadUint8()
	decoder.ReadFixed(m.Root[:])
	m.ID, m.Number, m.PageCount, m.Size = decoder.ReadUvarint(), decoder.ReadUvarint(), decoder.ReadUvarint(), decoder.ReadUvarint()
	m.Part, m.Offset, m.Length = decoder.ReadUvarint(), decoder.ReadUvarint(), decoder.ReadUvarint()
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
