package record

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// maxDiscardedContentSize bounds what a change without effect stores for ever. It holds about 200 keys or addresses.
const maxDiscardedContentSize = 8 << 10

// Discard returns what remains of p if it ends at now for reason, or has expired before.
func (p *Proposal) Discard(reason api.DiscardReason, now int64) *api.DiscardedChange {
	if p.IsExpired(now) {
		reason, now = api.DiscardExpired, p.getExpiry()
	}
	return &api.DiscardedChange{ID: p.ID, Kind: p.Kind, Wallet: p.Wallet, Reason: reason, Time: ConvertTime(now)}
}

// AppendDiscardedChange appends the stored form of c, whose ID is in the key. content is c's encoded policy, or nil.
func AppendDiscardedChange(data []byte, c *api.DiscardedChange, content []byte) []byte {
	data = codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(data, c.Kind), c.Wallet), c.Reason)
	data = codec.AppendUvarints(data, c.Version, uint64(c.Time.UnixMilli()))
	if c.Proposer == (api.Key{}) {
		return data
	}
	if len(content) > maxDiscardedContentSize {
		content = nil
	}
	return codec.AppendBytes(append(data, c.Proposer[:]...), content)
}

// ReadDiscardedChange inverts AppendDiscardedChange.
func ReadDiscardedChange(d *codec.Decoder, id api.Hash, includesPolicy bool) *api.DiscardedChange {
	c := &api.DiscardedChange{
		ID: id, Kind: api.ChangeKind(d.ReadString()), Wallet: d.ReadString(), Reason: api.DiscardReason(d.ReadString()),
		Version: d.ReadUvarint(), Time: ConvertTime(int64(d.ReadUvarint())),
	}
	if d.Len() == 0 {
		return c
	}
	d.ReadFixed(c.Proposer[:])
	content := codec.NewDecoder(d.ReadBytes())
	switch {
	case !includesPolicy || content.Len() == 0:
		return c
	case c.Kind == api.ChangeBusinessPolicy:
		c.BusinessPolicy = policy.ReadBusiness(&content)
	default:
		c.WalletPolicy = policy.ReadWallet(&content)
	}
	if content.Finish() != nil {
		d.Fail("invalid policy of a discarded change")
	}
	return c
}
