package policy

import (
	"strings"

	"github.com/cuvane/cuvane/api"
)

// A TransferFault says why an internal transfer is not allowed. Its values are stored.
type TransferFault string

// The faults, in the order of their checks. An agent learns nothing of a wallet that it may not pay, and of the others only
// once it knows their addresses.
const (
	faultOutsidePolicy TransferFault = "policy"
	faultOtherAddress  TransferFault = "address"
	faultStopped       TransferFault = "stopped"
	faultOtherGroup    TransferFault = "group"
	FaultUnconfirmed   TransferFault = "unconfirmed"
)

var transferFaultTexts = map[TransferFault]string{
	faultOutsidePolicy: "the wallet's policy has no internal_transfers that allows this payee_wallet",
	faultOtherAddress:  "payee_wallet is not a wallet of this business whose address is the payee",
	faultStopped:       "payee_wallet is frozen or closed",
	faultOtherGroup:    "payee_wallet is outside the wallet's group, so the amount would escape that group's caps",
	FaultUnconfirmed:   "fewer than four operators have confirmed that they hold the key of payee_wallet",
}

// NewRefusal returns the refusal for f.
func (f TransferFault) NewRefusal() *Refusal {
	return &Refusal{Code: api.ReasonPayeeNotAllowed, Detail: string(f)}
}

// A TransferTarget is the wallet that a payment's payee_wallet names. Policy is nil if the business has no such wallet.
type TransferTarget struct {
	ID      string
	Address api.Address
	Policy  *Wallet
}

// AllowsTransferTo reports whether internal_transfers covers walletID.
func (w *Wallet) AllowsTransferTo(walletID string) bool {
	//guard:require I1 ledger.TestInternalTransferPaysOnlyAnAllowedWallet only=HasPrefix
	return w.InternalTransfers != nil && strings.HasPrefix(walletID, w.InternalTransfers.WalletPrefix)
}

// CheckInternalTransfer replaces CheckPayee for a payment to target. A closed wallet's policy is frozen.
func CheckInternalTransfer(source *Wallet, address, payee api.Address, target TransferTarget) *Refusal {
	switch {
	//guard:reject I1 ledger.TestInternalTransferPaysOnlyAnAllowedWallet
	case !source.AllowsTransferTo(target.ID):
		return faultOutsidePolicy.NewRefusal()
	//guard:reject I1 ledger.TestInternalTransferPaysOnlyAnAllowedWallet only=payee
	case target.Policy == nil || target.Address != payee || payee == address:
		return faultOtherAddress.NewRefusal()
	//guard:reject I1 ledger.TestInternalTransferPaysOnlyAnAllowedWallet
	case target.Policy.Frozen:
		return faultStopped.NewRefusal()
	//guard:reject I4 ledger.TestInternalTransferStaysInItsGroup only=target
	case source.Group != "" && target.Policy.Group != source.Group:
		return faultOtherGroup.NewRefusal()
	}
	return nil
}

func validateInternalTransfers(transfers *api.InternalTransfers) error {
	if transfers == nil || transfers.WalletPrefix == "" {
		return nil
	}
	return api.CheckID("internal_transfers.wallet_prefix", transfers.WalletPrefix)
}
