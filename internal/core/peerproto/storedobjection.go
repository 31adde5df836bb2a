package peerproto

import "github.com/cuvane/cuvane/internal/core/codec"

// AppendObjection appends the form in which a replica stores objection. Stored data must open in every later release.
func AppendObjection(data []byte, objection *Objection) []byte { return objection.appendTo(data) }

// ReadObjection inverts AppendObjection.
func ReadObjection(decoder *codec.Decoder) *Objection {
	objection := new(Objection)
	objection.readFrom(decoder)
	return objection
}
