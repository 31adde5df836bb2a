package state

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/policy"
	"github.com/cuvane/cuvane/internal/lib/hashtable"
)

// A wallet whose payees take more than maxPackedSize is never packed. That would save little memory, and copy them at each use.
const maxPackedSize = 8 * CacheUnitSize

// packWallet keeps a wallet that has left the cache of objects. It then takes a third of the memory, and unpacking it is
// about twenty times as fast as reading the disk (journal/cold-wallets.md). The packed form is never stored.
func (c *caches) packWallet(w *Wallet) {
	if w.Policy.MeasurePayees() > maxPackedSize {
		return
	}
	c.packedWallets.index.Prefetch(hashtable.HashKey(w.WalletKey))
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

// replacePackedRecord does nothing unless the wallet is packed.
func (c *caches) replacePackedRecord(key WalletKey, storedRecord []byte) {
	if packed := c.packedWallets.peek(key); packed != nil {
		d := codec.NewDecoder(packed)
		d.ReadBytes()
		c.packedWallets.put(key, append(codec.AppendBytes(nil, storedRecord), packed[len(packed)-d.Len():]...))
	}
}

func (s *Store) unpackWallet(key WalletKey, packed []byte) (_ *Wallet, size int) {
	buffer, d := newWalletBuffer(key), codec.NewDecoder(packed)
	w, recordDecoder, counterDecoder := &buffer.wallet, codec.NewDecoder(d.ReadBytes()), codec.NewDecoder(d.ReadBytes())
	w.readRecord(&recordDecoder)
	w.readCounters(&counterDecoder)
	buffer.readPolicy(&d)
	w.Chain = s.Chains[w.ChainID]
	for d.ReadFixed(w.Accounts.own[:]); d.Len() > 0; {
		payee := payeeAccount{owner: w.Policy.Payees[d.ReadUint8()].Bytes}
		d.ReadFixed(payee.account[:])
		w.Accounts.Payees = append(w.Accounts.Payees, payee)
	}
	if err := errors.Join(recordDecoder.Finish(), counterDecoder.Finish(), d.Finish()); err != nil {
		s.Fail(fmt.Errorf("unpack wallet %q: %w", w.ID, err))
	}
	return w, len(packed)
}
