package mockchain

import (
	"encoding/binary"
	"slices"

	"github.com/gagliardetto/solana-go"

	"github.com/cuvane/cuvane/api"
)

type solanaTransaction struct {
	message []byte
	// signatures has only the wallet's if Submit stood in for the fee payer.
	signatures []solana.Signature
	slot       int64
	changes    []balanceChange
}

type balanceChange struct {
	account       api.Address
	before, after api.Amount
}

// depositMessage has one signer and no instruction.
var depositMessage = slices.Concat([]byte{1, 0, 0, 1}, make([]byte, 2*solana.PublicKeyLength+1))

// addDeposit adds a transaction that stands for a change of a balance from outside. It requires mutex.
func (c *Chain) addDeposit(slot int64, change balanceChange) {
	var id solana.Signature
	binary.BigEndian.PutUint64(id[copy(id[:], change.account.Bytes[:]):], uint64(len(c.history.solanaByAccount[change.account])))
	deposit := &solanaTransaction{depositMessage, []solana.Signature{id}, slot, []balanceChange{change}}
	c.history.solanaByID[id] = deposit
	c.history.solanaByAccount[change.account] = append(c.history.solanaByAccount[change.account], deposit)
}

// listTransactions returns the history of account, which starts with its creation in slot 1. It requires mutex.
func (c *Chain) listTransactions(account api.Address) []*solanaTransaction {
	if c.history.solanaByAccount[account] == nil {
		c.addDeposit(1, balanceChange{account: account})
	}
	return c.history.solanaByAccount[account]
}

// recordDeposit requires mutex.
func (c *Chain) recordDeposit(account api.Address, amount api.Amount) {
	c.listTransactions(account)
	c.addDeposit(getCurrentBlock(), balanceChange{account, c.balances[account] - amount, c.balances[account]})
}

// describeBalances also lists the changed accounts as loaded addresses, because the keys of a deposit lack them.
func (t *solanaTransaction) describeBalances(keys solana.PublicKeySlice) object {
	var loaded solana.PublicKeySlice
	var before, after []object
	for _, change := range t.changes {
		loaded.Append(change.account.Bytes)
		index := slices.Index(slices.Concat(keys, loaded), change.account.Bytes)
		describeAmount := func(amount api.Amount) object {
			return object{"accountIndex": index, "uiTokenAmount": object{"amount": api.NewUnits(uint64(amount))}}
		}
		before, after = append(before, describeAmount(change.before)), append(after, describeAmount(change.after))
	}
	return object{"err": nil, "loadedAddresses": object{"writable": loaded}, "preTokenBalances": before, "postTokenBalances": after}
}

// recordSolanaTransfer requires mutex.
func (c *Chain) recordSolanaTransfer(decoded transfer, message []byte, signatures []solana.Signature) {
	source, destination := c.balances[decoded.source], c.balances[decoded.destination]
	changes := []balanceChange{{decoded.source, source + decoded.amount, source}, {decoded.destination, destination - decoded.amount, destination}}
	if decoded.source == decoded.destination {
		changes = []balanceChange{{decoded.source, source, source}}
	}
	executed := &solanaTransaction{slices.Clone(message), signatures, getCurrentBlock(), changes}
	c.history.solanaByID[signatures[0]] = executed
	for _, change := range changes {
		c.history.solanaByAccount[change.account] = append(c.listTransactions(change.account), executed)
	}
}
