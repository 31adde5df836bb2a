package record

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// A FreezeRenewal is the latest freeze of a policy.
type FreezeRenewal struct {
	// Version is the one that the freeze renewed, or zero in the record of a frozen version.
	Version uint64
	LogTime int64
	// ID is the hash of the freeze's signature, which only its sender can know in advance, or the new version's change ID.
	ID api.Hash
	// TimestampLag is LogTime minus the timestamp of the entry that made a new version. It is stored only if it is not zero.
	TimestampLag int64
}

// Append appends the stored form of r.
func (r *FreezeRenewal) Append(data []byte) []byte {
	data = append(codec.AppendUvarints(data, r.Version, uint64(r.LogTime)), r.ID[:]...)
	if r.TimestampLag != 0 {
		data = codec.AppendUvarints(data, uint64(r.TimestampLag))
	}
	return data
}

func (r *FreezeRenewal) Read(d *codec.Decoder) {
	r.Version, r.LogTime = d.ReadUvarint(), int64(d.ReadUvarint())
	d.ReadFixed(r.ID[:])
	if d.Len() > 0 {
		r.TimestampLag = int64(d.ReadUvarint())
	}
}
