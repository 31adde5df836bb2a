package settlement

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/gagliardetto/solana-go"

	"github.com/cuvane/cuvane/internal/business/chainrpc"
	"github.com/cuvane/cuvane/internal/core/chain"
)

// historyEntry is an item of the result of getSignaturesForAddress.
type historyEntry struct {
	Signature string
	Err       any
	Slot      uint64
	// BlockTime is zero if the server does not know it.
	BlockTime int64
}

func (e historyEntry) isBefore(unixTime int64) bool {
	return e.BlockTime > 0 && e.BlockTime < unixTime
}

// accountHistory caches the finalized transactions of a wallet's account for one asset, which all of
// its transfers of that asset name. It lists and downloads each transaction at most once.
type accountHistory struct {
	rpc     *chainrpc.Client
	account solana.PublicKey
	// resultByID holds every transaction from oldest up to listedSlot.
	resultByID map[string]Result
	// entries has the same transactions, newest first.
	entries    []historyEntry
	oldest     historyEntry
	listedSlot uint64
	// highestSlot is that of the newest transaction with a result. A server can answer from a later slot than listedSlot.
	highestSlot uint64
	// creationID names a listed transaction before which the account did not exist.
	creationID string
	// A listed transaction is either in unread, newest first, or in resultByMessage.
	unread          []historyEntry
	resultByMessage map[[sha256.Size]byte]Result
	// metaByID has the balances of the downloaded transactions.
	metaByID map[string]accountMeta
}

// findTransfer searches at least the blocks up to slot, and returns the zero Result if none has the transfer.
// If the transaction's ID is not known, as when a facilitator pays the fee, it compares whole messages.
func (h *accountHistory) findTransfer(ctx context.Context, transfer *Transfer, slot uint64) (Result, error) {
	if err := h.listNewerEntries(ctx, slot); err != nil {
		return Result{}, err
	}
	since, messageHash := getSearchStart(transfer), sha256.Sum256(transfer.Payment.Transaction)
	for hasOlderEntries := true; ; {
		if result, ok := h.resultByID[transfer.TransactionID]; ok {
			return result, nil
		}
		if result, ok := h.resultByMessage[messageHash]; ok {
			return result, nil
		}
		var err error
		switch {
		case transfer.TransactionID == "" && len(h.unread) > 0 && !h.unread[0].isBefore(since):
			err = h.readNextMessage(ctx)
		case hasOlderEntries && !h.oldest.isBefore(since):
			hasOlderEntries, err = h.listOlderEntries(ctx)
		default:
			return Result{}, nil
		}
		if err != nil {
			return Result{}, err
		}
	}
}

// coversTransfer reports whether the listed entries reach back far enough to hold transfer. An empty page does
// not show that, because a server also returns one if its storage fails or lacks the cursor.
func (h *accountHistory) coversTransfer(ctx context.Context, transfer *Transfer) (bool, error) {
	// The wallet cannot close a token account. Its own account ends when all SOL is withdrawn, and a deposit creates it again.
	isNative := chain.NewAsset(transfer.Payment.Withdrawal).IsNative()
	switch {
	case h.oldest.isBefore(getSearchStart(transfer)):
		return true, nil
	case isNative && !h.oldest.isBefore(transfer.Payment.CreatedAt.Unix()):
		return false, nil
	case h.oldest.Signature == "":
		account, err := chainrpc.Call[struct {
			Context struct{ Slot uint64 }
			Value   any
		}](ctx, h.rpc, "getAccountInfo", h.account, map[string]any{"commitment": "finalized", "encoding": "base64", "minContextSlot": h.listedSlot})
		return err == nil && account.Value == nil && account.Context.Slot >= h.listedSlot, err
	case h.creationID != h.oldest.Signature:
		meta, err := h.loadMeta(ctx, h.oldest.Signature)
		if err != nil || meta.lamports == nil || meta.lamports.before != 0 {
			return false, err
		}
		h.creationID = h.oldest.Signature
	}
	return true, nil
}

func (h *accountHistory) fetchPage(ctx context.Context, before string, slot uint64) ([]historyEntry, error) {
	options := solanaOptions{Commitment: "finalized", MinContextSlot: slot, Before: before}
	page, err := chainrpc.Call[[]historyEntry](ctx, h.rpc, "getSignaturesForAddress", h.account, options)
	for _, entry := range page {
		if entry.Signature == "" || entry.Signature == before {
			return nil, fmt.Errorf("getSignaturesForAddress returned signature %q for before = %q: %w", entry.Signature, before, chainrpc.ErrNoResult)
		}
	}
	return page, err
}

func (h *accountHistory) addResults(entries []historyEntry) {
	for _, entry := range entries {
		h.resultByID[entry.Signature] = NewExecutionResult(entry.Signature, entry.Err == nil)
		h.highestSlot = max(h.highestSlot, entry.Slot)
	}
}

func (h *accountHistory) listOlderEntries(ctx context.Context) (hasAdded bool, _ error) {
	page, err := h.fetchPage(ctx, h.oldest.Signature, h.listedSlot)
	if len(page) == 0 {
		return false, err
	}
	h.addResults(page)
	h.entries, h.unread, h.oldest = append(h.entries, page...), append(h.unread, page...), page[len(page)-1]
	return true, nil
}

// listNewerEntries extends the cache up to slot. After an error the cache is unchanged, so it has no gap.
func (h *accountHistory) listNewerEntries(ctx context.Context, slot uint64) error {
	if slot <= h.listedSlot {
		return nil
	}
	if len(h.resultByID) == 0 {
		h.listedSlot = slot
		return nil
	}
	var added []historyEntry
	for before := ""; ; before = added[len(added)-1].Signature {
		page, err := h.fetchPage(ctx, before, slot)
		if err != nil {
			return err
		}
		if len(page) == 0 {
			return fmt.Errorf("getSignaturesForAddress omits transactions that it listed earlier: %w", chainrpc.ErrNoResult)
		}
		for _, entry := range page {
			if _, isListed := h.resultByID[entry.Signature]; isListed {
				h.addResults(added)
				h.entries, h.unread, h.listedSlot = slices.Concat(added, h.entries), slices.Concat(added, h.unread), slot
				return nil
			}
			added = append(added, entry)
		}
	}
}

// downloadTransaction returns a transaction's message, and what it did to the account. It changes nothing in h.
func (h *accountHistory) downloadTransaction(ctx context.Context, id string) (message []byte, _ accountMeta, _ error) {
	options := map[string]any{"commitment": "finalized", "encoding": "base64", "maxSupportedTransactionVersion": maxTransactionVersion}
	answer, err := chainrpc.Call[struct {
		Transaction solana.Data
		Meta        transactionMeta
	}](ctx, h.rpc, "getTransaction", id, options)
	if err != nil {
		return nil, accountMeta{}, err
	}
	transaction, err := solana.TransactionFromBytes(answer.Transaction.Content)
	if err != nil {
		return nil, accountMeta{}, fmt.Errorf("%w: decode transaction %s: %w", chainrpc.ErrNoResult, id, err)
	}
	if message, err = transaction.Message.MarshalBinary(); err != nil {
		return nil, accountMeta{}, fmt.Errorf("encode the message of transaction %s: %w", id, err)
	}
	return message, answer.Meta.selectAccount(transaction, h.account), nil
}

// fetchMessage also fills metaByID.
func (h *accountHistory) fetchMessage(ctx context.Context, id string) ([]byte, error) {
	message, meta, err := h.downloadTransaction(ctx, id)
	if err == nil {
		h.metaByID[id] = meta
	}
	return message, err
}

func (h *accountHistory) readNextMessage(ctx context.Context) error {
	id := h.unread[0].Signature
	message, err := h.fetchMessage(ctx, id)
	if err != nil {
		return err
	}
	h.resultByMessage[sha256.Sum256(message)], h.unread = h.resultByID[id], h.unread[1:]
	return nil
}
