package reconcile

import (
	"fmt"

	"github.com/cuvane/cuvane/api"
)

// SenderCheck compares the wallets of lines with the senders of their transactions. A line with the wrong wallet would leave the right
// one's request ID unused, and its caps too low.
type SenderCheck struct {
	business *Business
	// walletIDs also gains the addresses that lines give lost wallets.
	walletIDs map[api.Address]string
}

// NewSenderCheck returns a check that has seen no line.
func (b *Business) NewSenderCheck() *SenderCheck {
	c := &SenderCheck{business: b, walletIDs: make(map[api.Address]string)}
	for id, w := range b.wallets {
		c.walletIDs[w.Address] = id
	}
	return c
}

// CheckLine takes a line of an existing wallet, and the address that its transaction pays from, which is zero if that is unknown.
func (c *SenderCheck) CheckLine(line *api.LostPayment, sender api.Address) error {
	w := c.business.wallets[line.Wallet]
	switch otherID, isKnown := c.walletIDs[sender]; {
	//guard:reject I3 cli.TestLineMustNotHaveTheEIP1559TransactionOfAnotherWallet
	case sender == api.Address{}:
		return fmt.Errorf("the transaction of request ID %q names no sender, so it may be another wallet's: "+
			"give the wallet's signature as transaction_id, or add sender with the address that the chain shows", line.RequestID)
	//guard:reject I3 cli.TestLineMustNotHaveTheTransactionOfAnotherWallet
	case isKnown && otherID != w.ID:
		return fmt.Errorf("the line of request ID %q has wallet %q, but its transaction is one of wallet %q", line.RequestID, w.ID, otherID)
	//guard:reject I3 cli.TestLineMustNotHaveTheTransactionOfAnotherWallet
	case !isKnown && !w.isRecreated && !w.AddressMayHaveChanged:
		return fmt.Errorf("the line of request ID %q has wallet %q, whose address is %s, but its transaction is from %s: "+
			"correct the wallet, or first create the lost one again", line.RequestID, w.ID, w.Address, sender)
	default:
		c.walletIDs[sender] = w.ID
	}
	return nil
}
