package state

import (
	"strings"
	"unsafe"

	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/policy"
	"github.com/cuvane/cuvane/internal/lib/prefetch"
)

// A walletBuffer is a small wallet in one allocation. The fields without pointers come last, where marking does not read them.
type walletBuffer struct {
	wallet   Wallet
	policy   policy.WalletBuffer
	usage    policy.UsageBuffer
	accounts [8]payeeAccount
	id       [40]byte
}

// newWalletBuffer copies key.ID.
func newWalletBuffer(key WalletKey) *walletBuffer {
	b := new(walletBuffer)
	w := &b.wallet
	if w.BusinessNumber = key.BusinessNumber; len(key.ID) <= len(b.id) {
		w.ID = unsafe.String(&b.id[0], copy(b.id[:], key.ID))
	} else {
		w.ID = strings.Clone(key.ID)
	}
	w.Accounts.Payees = b.accounts[:0]
	b.usage.Attach(&w.Spending, &w.Reservations)
	return b
}

// readPolicy must be called only once.
func (b *walletBuffer) readPolicy(d *codec.Decoder) { b.wallet.Policy = b.policy.Read(d) }

// prefetchWalletBuffer loads unrelated memory if w is not in a walletBuffer.
func prefetchWalletBuffer(w *Wallet) { prefetch.Range(w, unsafe.Sizeof(walletBuffer{})) }

// NewWallet returns a wallet without payments. storedPolicy is a result of policy.AppendWallet.
func NewWallet(key WalletKey, record WalletRecord, storedPolicy []byte) *Wallet {
	b, d := newWalletBuffer(key), codec.NewDecoder(storedPolicy)
	b.wallet.WalletRecord = record
	b.readPolicy(&d)
	return &b.wallet
}
