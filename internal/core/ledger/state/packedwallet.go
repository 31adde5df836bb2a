package state

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// packedOverhead is what a packedWallet takes in a cache besides its data.
const packedOverhead = 144

// A packedWallet is a wallet that has left the cache of objects. It takes a third of the memory, and unpacking it is
// about twenty times as fast as reading the disk (journal/cold-wallets.md). It is immutable, and never stored.
type packedWallet struct {
	key  WalletKey
	data []byte
	cacheEntry
}

func (p *packedWallet) getCacheKey() WalletKey { return p.key }

func (*packedWallet) isPinned() bool { return false }

func (c *caches) packWallet(w *Wallet) {
	w.mutex.Lock() // A preparation may still add to w.Accounts.
	defer w.mutex.Unlock()
	var buffer, part [1024]byte
	data := codec.AppendBytes(buffer[:0], w.appendRecord(part[:0]))
	data = policy.AppendWallet(codec.AppendBytes(data, w.AppendCounters(part[:0])), &w.Policy.WalletPolicy)
	data = append(data, w.Accounts.own[:]...)
	listed := w.Policy.Payees[:min(len(w.Policy.Payees), 256)]
	for _, payee := range w.Accounts.Payees {
		if index := slices.IndexFunc(listed, func(address api.Address) bool { return address.Bytes == payee.owner }); index >= 0 {
			data = append(append(data, byte(index)), payee.account[:]...)
		}
	}
	packed := &packedWallet{key: w.WalletKey, data: append([]byte(nil), data...)}
	c.packedWallets.Put(packed, packedOverhead+cap(packed.data))
}

func (s *Store) unpackWallet(packed *packedWallet) (_ *Wallet, size int) {
	w, key := &Wallet{WalletKey: packed.key}, []byte{PrefixWallet}
	s.DecodeValue(key, packed.data, func(d *codec.Decoder) {
		s.DecodeValue(key, d.ReadBytes(), w.readRecord)
		s.DecodeValue(key, d.ReadBytes(), w.readCounters)
		w.Chain, w.Policy = s.Chains[w.ChainID], policy.NewWallet(policy.ReadWallet(d))
		for d.ReadFixed(w.Accounts.own[:]); d.Len() > 0; {
			payee := payeeAccount{owner: w.Policy.Payees[d.ReadUint8()].Bytes}
			d.ReadFixed(payee.account[:])
			w.Accounts.Payees = append(w.Accounts.Payees, payee)
		}
	})
	return w, len(packed.data)
}
