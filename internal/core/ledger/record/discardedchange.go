package record

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// Discard returns what remains of p if it ends at now for reason, or has expired before.
func (p *Proposal) Discard(reason api.DiscardReason, now int64) *api.DiscardedChange {
	if p.IsExpired(now) {
		reason, now = api.DiscardExpired, p.getExpiry()
	}
	return &api.DiscardedChange{ID: p.ID, Kind: p.Kind, Wallet: p.Wallet, Reason: reason, Time: ConvertTime(now)}
}

// AppendDiscardedChange appends the stored form of c, whose ID is in the key.
func AppendDiscardedChange(data []byte, c *api.DiscardedChange) []byte {
	data = codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(data, c.Kind), c.Wallet), c.Reason)
	return codec.AppendUvarints(data, c.Version, uint64(c.Time.UnixMilli()))
}

// ReadDiscardedChange inverts AppendDiscardedChange.
func ReadDiscardedChange(d *codec.Decoder, id api.Hash) *api.DiscardedChange {
	return &api.DiscardedChange{
		ID: id, Kind: api.ChangeKind(d.ReadString()), Wallet: d.ReadString(), Reason: api.DiscardReason(d.ReadString()),
		Version: d.ReadUvarint(), Time: ConvertTime(int64(d.ReadUvarint())),
	}
}
