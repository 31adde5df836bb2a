package state

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// packWallet keeps a wallet that has left the cache of objects. It then takes a third of the memory, and unpacking it is
// about twenty times as fast as reading the disk (journal/cold-wallets.md). The packed form is never stored.
func (c *caches) packWallet(w *Wallet) {
	w.mutex.Lock() // A preparation may still add to w.Accounts.
	defer w.mutex.Unlock()
	var buffer [2048]byte
	var part [1024]byte
	data := codec.AppendBytes(buffer[:0], w.appendRecord(part[:0]))
	data = policy.AppendWallet(codec.AppendBytes(data, w.AppendCounters(part[:0])), &w.Policy.WalletPolicy)
	data = append(data, w.Accounts.own[:]...)
	listed := w.Policy.Payees[:min(len(w.Policy.Payees), 256)]
	for _, payee := range w.Accounts.Payees {
		if index := slices.IndexFunc(listed, func(address api.Address) bool { return address.Bytes == payee.owner }); index >= 0 {
			data = append(append(data, byte(index)), payee.account[:]...)
		}
	}
	c.packedWallets.put(w.WalletKey, data)
}

func (s *Store) unpackWallet(walletKey WalletKey, packed []byte) (_ *Wallet, size int) {
	w, key := &Wallet{WalletKey: walletKey}, []byte{PrefixWallet}
	s.DecodeValue(key, packed, func(d *codec.Decoder) {
		s.DecodeValue(key, d.ReadBytes(), w.readRecord)
		s.DecodeValue(key, d.ReadBytes(), w.readCounters)
		w.Chain, w.Policy = s.Chains[w.ChainID], policy.NewWallet(policy.ReadWallet(d))
		for d.ReadFixed(w.Accounts.own[:]); d.Len() > 0; {
			payee := payeeAccount{owner: w.Policy.Payees[d.ReadUint8()].Bytes}
			d.ReadFixed(payee.account[:])
			w.Accounts.Payees = append(w.Accounts.Payees, payee)
		}
	})
	return w, len(packed)
}
