package settlement

import (
	"context"
	"crypto/sha256"
	"errors"
	"sync"
	"time"

	"github.com/gagliardetto/solana-go"

	"github.com/cuvane/cuvane/internal/business/chainrpc"
	"github.com/cuvane/cuvane/internal/core/chain"
	solanachain "github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

// historyMargin is how long before a payment's creation the search for it starts. It is generous,
// because Solana's block times are estimates that can fall behind.
const historyMargin = time.Hour

// maxTransactionVersion is the latest format that the server may return.
const maxTransactionVersion = 1

func getSearchStart(transfer *Transfer) int64 {
	return transfer.Payment.CreatedAt.Add(-historyMargin).Unix()
}

type solanaOptions struct {
	Commitment     string `json:"commitment"`
	MinContextSlot uint64 `json:"minContextSlot,omitempty"`
	Before         string `json:"before,omitempty"`
}

type solanaChecker struct {
	rpc   *chainrpc.Client
	chain *solanachain.Chain
	// startSlot is the finalized slot at the start of the run, and startTime is its Unix time.
	startSlot uint64
	startTime int64
	// startTimeError is set if the server has no time for startSlot. It leaves executed payments unaffected.
	startTimeError error
	// mutex guards the map. Each history belongs to one group of transfers.
	mutex     sync.Mutex
	histories map[chain.Account]*accountHistory
	// spans maps a slotRange to its blockSpan.
	spans   sync.Map
	scanner *blockScanner
}

func newSolanaChecker(ctx context.Context, rpc *chainrpc.Client, network cluster.SolanaNetwork, cache *BlockCache) (*solanaChecker, error) {
	err := rpc.CheckGenesisHash(ctx, network)
	if err != nil {
		return nil, err
	}
	c := &solanaChecker{rpc: rpc, chain: solanachain.NewForNetwork(network), histories: make(map[chain.Account]*accountHistory), scanner: &blockScanner{rpc: rpc, BlockCache: cache}}
	if c.startSlot, err = chainrpc.Call[uint64](ctx, rpc, "getSlot", solanaOptions{Commitment: "finalized"}); err != nil {
		return nil, err
	}
	if c.startTime, err = chainrpc.Call[int64](ctx, rpc, "getBlockTime", c.startSlot); errors.Is(err, chainrpc.ErrNoResult) {
		c.startTimeError, err = err, nil
	}
	return c, err
}

func (c *solanaChecker) getHistory(transfer *Transfer) *accountHistory {
	account := c.chain.DeriveAssetAccount(transfer.Wallet, chain.NewAsset(transfer.Payment.Withdrawal))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.histories[account] == nil {
		c.histories[account] = &accountHistory{
			rpc: c.rpc, account: solana.PublicKey(account),
			resultByID: make(map[string]Result), resultByMessage: make(map[[sha256.Size]byte]Result), metaByID: make(map[string]accountMeta),
		}
	}
	return c.histories[account]
}

func (c *solanaChecker) getEvidenceBlock(transfer *Transfer) uint64 {
	return max(c.startSlot, c.getHistory(transfer).highestSlot)
}

func (c *solanaChecker) checkTransfer(ctx context.Context, transfer *Transfer) (Result, error) {
	history := c.getHistory(transfer)
	finalizedSlot := max(c.startSlot, history.listedSlot)
	if result, err := history.findTransfer(ctx, transfer, finalizedSlot); err != nil || result != (Result{}) {
		return result, err
	}
	if c.startTimeError != nil {
		return Result{}, c.startTimeError
	}
	// isBlockhashValid is also false for a blockhash that is too new for the server. The blockhash is
	// older than the signature, so the answer is final only in a block that is later than the signature.
	if c.startTime < transfer.Payment.DecidedAt.Add(clockMargin).Unix() {
		return newResult(Open, "the server's finalized block is less than %s after the signature", clockMargin), nil
	}
	hasExpired, finalizedSlot, err := checkBlockhashExpiry(ctx, c.rpc, transfer.blockhash, finalizedSlot)
	if err != nil {
		return Result{}, err
	}
	if !hasExpired {
		return newResult(Open, "blockhash %s is still valid", transfer.blockhash), nil
	}
	// The transaction may have been finalized since the first search.
	if result, err := history.findTransfer(ctx, transfer, finalizedSlot); err != nil || result != (Result{}) {
		return result, err
	}
	return c.confirmAbsence(ctx, transfer, history, finalizedSlot)
}

// confirmAbsence returns Expired for a transfer that history lacks, if the server does not know its ID
// either and history has no missing part.
func (c *solanaChecker) confirmAbsence(ctx context.Context, transfer *Transfer, history *accountHistory, finalizedSlot uint64) (Result, error) {
	if transfer.TransactionID != "" {
		switch status, err := c.rpc.FetchSignatureStatus(ctx, transfer.TransactionID, finalizedSlot); {
		case err != nil:
			return Result{}, err
		case status != nil && status.ConfirmationStatus == "finalized":
			history.highestSlot = max(history.highestSlot, status.Slot)
			return NewExecutionResult(transfer.TransactionID, status.Err == nil), nil
		case status != nil:
			return newResult(Open, "the transaction's block is not finalized"), nil
		}
	}
	if isCovered, err := history.coversTransfer(ctx, transfer); err != nil || !isCovered {
		return newResult(Unknown, "the server's history of account %s reaches neither %s before the payment nor the account's creation", history.account, historyMargin), err
	}
	if isConnected, err := history.hasConnectedBalances(ctx, transfer); err != nil || !isConnected {
		return newResult(Unknown, "the server's transactions do not explain the balances of account %s, so its history has a gap", history.account), err
	}
	return c.confirmAbsenceFromBlocks(ctx, transfer, finalizedSlot)
}
