package mockchain

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"

	bin "github.com/gagliardetto/binary"
	"github.com/gagliardetto/solana-go"
	"github.com/gagliardetto/solana-go/programs/token"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/dev/mockchain/chainapi"
)

const (
	// An issued blockhash is blockhashPrefix and its slot.
	blockhashPrefix = "cuvane verifier slot no."
	// BlockhashLifetime is in slots. One takes 1 s here, so these are the 30 s of mainnet.
	BlockhashLifetime = 30
	signaturePageSize = 1000
	maxAccountCount   = 100
	maxBlockRange     = 500_000
)

var genesisHashes = map[solanaNetwork]string{
	solanaMainnet: "5eykt4UsFv8P8NJdTREpY1vzqKqZKvdpKuc147dw2N9d",
	solanaDevnet:  "EtWTRABZaYq6iMfeYKouRu166VU2xqa1wcaWoxPkrZBG",
}

func deriveBlockhash(slot int64) solana.Hash {
	return solana.Hash(binary.BigEndian.AppendUint64([]byte(blockhashPrefix), uint64(slot)))
}

func hasBlockhashExpired(blockhash solana.Hash) bool {
	slot, isIssued := bytes.CutPrefix(blockhash[:], []byte(blockhashPrefix))
	return isIssued && getCurrentBlock()-int64(binary.BigEndian.Uint64(slot)) > BlockhashLifetime
}

func addContext(value any) object {
	return object{"context": object{"slot": getCurrentBlock()}, "value": value}
}

func (c *Chain) listSolanaMethods() map[string]rpcMethod {
	return map[string]rpcMethod{
		"getGenesisHash":              newConstantMethod(genesisHashes[c.networks.solana]),
		"getFirstAvailableBlock":      newConstantMethod(0),
		"getRecentPrioritizationFees": newConstantMethod([]any{}),
		"getSlot":                     newReadMethod(c, func(any) any { return getCurrentBlock() }),
		"getBlockTime":                newReadMethod(c, func(slot int64) any { return slot }),
		"getBalance":                  newReadMethod(c, func(any) any { return addContext(1000 * solana.LAMPORTS_PER_SOL) }),
		"isBlockhashValid":            newReadMethod(c, func(blockhash solana.Hash) any { return addContext(!hasBlockhashExpired(blockhash)) }),
		"getLatestBlockhash": newReadMethod(c, func(any) any {
			slot := getCurrentBlock()
			return addContext(object{"blockhash": deriveBlockhash(slot), "lastValidBlockHeight": slot + BlockhashLifetime})
		}),
		"getBlock":                c.getSolanaBlock,
		"getBlocks":               listBlocks,
		"getAccountInfo":          c.getAccountInfo,
		"getMultipleAccounts":     c.getTokenAccounts,
		"getTokenAccountBalance":  newReadMethod(c, c.getTokenAccountBalance),
		"getSignatureStatuses":    newReadMethod(c, c.getSignatureStatuses),
		"getSignaturesForAddress": c.listSignatures,
		"getTransaction":          c.getSolanaTransaction,
		"sendTransaction":         c.sendSolanaTransaction,
	}
}

// listBlocks returns every slot of the range up to the current one, because this chain skips none.
func listBlocks(p parameters) (any, error) {
	var firstSlot, lastSlot int64
	if err := p.decodeInto(&firstSlot, &lastSlot); err != nil {
		return nil, err
	}
	if firstSlot < 0 || lastSlot-firstSlot > maxBlockRange {
		return nil, fmt.Errorf("the slot range is %d to %d, expected at most %d slots from 0 on", firstSlot, lastSlot, maxBlockRange)
	}
	slots := []int64{}
	for slot := firstSlot; slot <= min(lastSlot, getCurrentBlock()); slot++ {
		slots = append(slots, slot)
	}
	return slots, nil
}

// getAccountInfo takes a key that is no known token account for an owner. That has no account, and its token account exists.
func (c *Chain) getAccountInfo(p parameters) (any, error) {
	var key solana.PublicKey
	if err := p.decodeInto(&key); err != nil {
		return nil, err
	}
	derived, err := c.findAccount(convertKey(key))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, hasOwner := c.history.tokenOwners[convertKey(key)]; !hasOwner && c.history.solanaByAccount[convertKey(key)] == nil {
		c.history.tokenOwners[derived] = key
		return addContext(nil), err
	}
	account, err := c.describeTokenAccount(convertKey(key))
	return addContext(account), err
}

// getTokenAccounts answers getMultipleAccounts. It takes every key for a token account.
func (c *Chain) getTokenAccounts(p parameters) (any, error) {
	var keys []solana.PublicKey
	err := p.decodeInto(&keys)
	if len(keys) > maxAccountCount {
		return nil, fmt.Errorf("the call names %d accounts, expected at most %d", len(keys), maxAccountCount)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	accounts := make([]object, len(keys))
	for i := 0; i < len(keys) && err == nil; i++ {
		accounts[i], err = c.describeTokenAccount(convertKey(keys[i]))
	}
	return addContext(accounts), err
}

// describeTokenAccount requires mutex.
func (c *Chain) describeTokenAccount(address api.Address) (object, error) {
	account := token.Account{Mint: c.networks.solana.mint, Owner: c.history.tokenOwners[address], Amount: uint64(c.balances[address]), State: token.Initialized}
	data, err := bin.MarshalBin(account)
	return object{"owner": solana.TokenProgramID, "data": []any{data, "base64"}}, err
}

// getTokenAccountBalance gives zero for an unknown account, because every owner's token account exists on this chain.
func (c *Chain) getTokenAccountBalance(account solana.PublicKey) any {
	balance := c.balances[convertKey(account)]
	return addContext(object{"amount": strconv.FormatUint(uint64(balance), 10), "decimals": usdcDecimals, "uiAmountString": balance.String()})
}

func (c *Chain) getSignatureStatuses(ids []solana.Signature) any {
	statuses := make([]any, len(ids))
	for i, id := range ids {
		if executed := c.history.solanaByID[id]; executed != nil {
			statuses[i] = object{"slot": executed.slot, "err": nil, "confirmationStatus": "finalized"}
		}
	}
	return addContext(statuses)
}

func (c *Chain) listSignatures(p parameters) (any, error) {
	var account solana.PublicKey
	var options struct{ Before solana.Signature }
	if err := p.decodeInto(&account, &options); err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	page, hasPassedCursor := []object{}, options.Before.IsZero()
	for _, executed := range slices.Backward(c.listTransactions(convertKey(account))) {
		if hasPassedCursor && len(page) < signaturePageSize {
			page = append(page, object{"signature": executed.signatures[0], "slot": executed.slot, "blockTime": executed.slot, "err": nil})
		}
		hasPassedCursor = hasPassedCursor || executed.signatures[0] == options.Before
	}
	return page, nil
}

func (c *Chain) getSolanaTransaction(p parameters) (any, error) {
	var id solana.Signature
	err := p.decodeInto(&id)
	c.mutex.Lock()
	executed := c.history.solanaByID[id]
	c.mutex.Unlock()
	if executed == nil {
		return nil, err
	}
	return executed.describeTransaction()
}

func (c *Chain) getSolanaBlock(p parameters) (any, error) {
	var slot int64
	var options struct{ TransactionDetails string }
	if err := p.decodeInto(&slot, &options); err != nil {
		return nil, err
	}
	block := object{"blockHeight": slot, "blockTime": slot, "blockhash": deriveBlockhash(slot)}
	if options.TransactionDetails == "none" {
		return block, nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	ids, transactions := []solana.Signature{}, []object{}
	for id, executed := range c.history.solanaByID {
		if executed.slot != slot {
			continue
		}
		transaction, err := executed.describeTransaction()
		if err != nil {
			return nil, err
		}
		ids, transactions = append(ids, id), append(transactions, transaction)
	}
	if options.TransactionDetails == "signatures" {
		block["signatures"] = ids
	} else {
		block["transactions"] = transactions
	}
	return block, nil
}

func (t *solanaTransaction) describeTransaction() (object, error) {
	var transaction solana.Transaction
	if err := transaction.Message.UnmarshalWithDecoder(bin.NewBinDecoder(t.message)); err != nil {
		return nil, err
	}
	transaction.Signatures = make([]solana.Signature, transaction.Message.Header.NumRequiredSignatures)
	copy(transaction.Signatures, t.signatures)
	encoded, err := transaction.ToBase64()
	return object{"slot": t.slot, "transaction": []string{encoded, "base64"}, "meta": t.describeBalances(transaction.Message.AccountKeys)}, err
}

func (c *Chain) sendSolanaTransaction(p parameters) (any, error) {
	var encoded string
	if err := p.decodeInto(&encoded); err != nil {
		return nil, err
	}
	transaction, err := solana.TransactionFromBase64(encoded)
	if err != nil {
		return nil, err
	}
	message, err := transaction.Message.MarshalBinary()
	if err := errors.Join(err, transaction.VerifySignatures()); err != nil {
		return nil, err
	}
	decoded, err := c.networks.solana.decodeTransfer(message, nil)
	if err != nil {
		return nil, err
	}
	signature := transaction.Signatures[slices.Index(transaction.Message.AccountKeys, decoded.wallet.Bytes)]
	receipt := c.submitTransfer(chainapi.SignedTransaction{Message: message, Signature: signature[:]},
		func(decoded transfer) { c.recordSolanaTransfer(decoded, message, transaction.Signatures) })
	if receipt.Status != chainapi.StatusExecuted && receipt.Status != chainapi.StatusDuplicate {
		return nil, errors.New(receipt.Detail)
	}
	return transaction.Signatures[0], nil
}
