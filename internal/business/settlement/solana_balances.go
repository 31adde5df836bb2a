package settlement

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/gagliardetto/solana-go"

	"github.com/cuvane/cuvane/internal/business/chainrpc"
	"github.com/cuvane/cuvane/internal/core/chain"
)

const (
	// maxBalanceCheckCount bounds the transactions that are downloaded for a transfer whose ID was also looked up.
	maxBalanceCheckCount = 1000
	// A token account's amount follows its mint and its owner.
	tokenAmountStart = 2 * solana.PublicKeyLength
	tokenAmountEnd   = tokenAmountStart + 8
)

// transactionMeta is part of the result of getTransaction. Its indexes count the message's accounts, followed by the loaded ones.
type transactionMeta struct {
	PreBalances, PostBalances           []uint64
	PreTokenBalances, PostTokenBalances []tokenBalance
	LoadedAddresses                     struct{ Writable, Readonly solana.PublicKeySlice }
}

type tokenBalance struct {
	AccountIndex  int
	UITokenAmount struct {
		Amount uint64 `json:",string"`
	}
}

type balanceChange struct{ before, after uint64 }

// accountMeta is what a transaction did to one account. A field is nil if the server does not state it. A server
// states no tokens for a transaction without the Token program.
type accountMeta struct{ lamports, tokens *balanceChange }

func (m *transactionMeta) selectAccount(transaction *solana.Transaction, account solana.PublicKey) (meta accountMeta) {
	index := slices.Index(slices.Concat(transaction.Message.AccountKeys, m.LoadedAddresses.Writable, m.LoadedAddresses.Readonly), account)
	if index >= 0 && index < min(len(m.PreBalances), len(m.PostBalances)) {
		meta.lamports = &balanceChange{m.PreBalances[index], m.PostBalances[index]}
	}
	isAccount := func(balance tokenBalance) bool { return balance.AccountIndex == index }
	if i := slices.IndexFunc(m.PostTokenBalances, isAccount); i >= 0 {
		meta.tokens = &balanceChange{after: m.PostTokenBalances[i].UITokenAmount.Amount}
		if i := slices.IndexFunc(m.PreTokenBalances, isAccount); i >= 0 {
			meta.tokens.before = m.PreTokenBalances[i].UITokenAmount.Amount
		}
	}
	return meta
}

func (h *accountHistory) loadMeta(ctx context.Context, id string) (_ accountMeta, err error) {
	if _, isLoaded := h.metaByID[id]; !isLoaded {
		_, err = h.fetchMessage(ctx, id)
	}
	return h.metaByID[id], err
}

// fetchBalance returns the finalized balance with its slot, up to which it extends the history.
func (h *accountHistory) fetchBalance(ctx context.Context, isNative bool) (balance, slot uint64, _ error) {
	account, err := chainrpc.Call[struct {
		Context struct{ Slot uint64 }
		Value   struct {
			Lamports uint64
			Data     solana.Data
		}
	}](ctx, h.rpc, "getAccountInfo", h.account, map[string]any{"commitment": "finalized", "encoding": "base64", "minContextSlot": h.listedSlot})
	switch data := account.Value.Data.Content; {
	case err != nil:
		return 0, 0, err
	case account.Context.Slot < h.listedSlot:
		return 0, 0, fmt.Errorf("getAccountInfo answered for slot %d, expected %d or later: %w", account.Context.Slot, h.listedSlot, chainrpc.ErrNoResult)
	case isNative:
		balance = account.Value.Lamports
	case len(data) >= tokenAmountEnd:
		balance = binary.LittleEndian.Uint64(data[tokenAmountStart:])
	}
	return balance, account.Context.Slot, h.listNewerEntries(ctx, account.Context.Slot)
}

// hasConnectedBalances follows the account's balance from now back to before transfer, and reports whether each listed
// transaction ends with the balance that the next one starts with. That detects a transfer which the server's index omits
// although the server has its block. It requires that coversTransfer has returned true.
func (h *accountHistory) hasConnectedBalances(ctx context.Context, transfer *Transfer) (bool, error) {
	since, isNative := getSearchStart(transfer), chain.NewAsset(transfer.Payment.Withdrawal).IsNative()
	isTooCostly := len(h.entries) > maxBalanceCheckCount && !h.entries[maxBalanceCheckCount].isBefore(since)
	if len(h.entries) == 0 || transfer.TransactionID != "" && isTooCostly {
		return true, nil
	}
	balance, slot, err := h.fetchBalance(ctx, isNative)
	if err != nil {
		return false, err
	}
	for index := 0; ; index++ {
		if index == len(h.entries) {
			if hasAdded, err := h.listOlderEntries(ctx); !hasAdded {
				return false, err
			}
		}
		entry := h.entries[index]
		if entry.Slot > slot {
			continue
		}
		meta, err := h.loadMeta(ctx, entry.Signature)
		change := meta.tokens
		if isNative {
			change = meta.lamports
		}
		switch {
		case err != nil || change != nil && change.after != balance:
			return false, err
		case change != nil && entry.isBefore(since):
			return true, nil
		case change != nil:
			balance = change.before
		}
		if !isNative && meta.lamports != nil && meta.lamports.before == 0 || entry.Signature == h.creationID {
			return balance == 0, nil
		}
	}
}
