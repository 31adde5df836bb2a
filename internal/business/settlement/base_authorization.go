package settlement

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/cuvane/cuvane/internal/business/chainrpc"
)

const (
	// logRangeSize is the number of blocks in one eth_getLogs call, which providers limit.
	logRangeSize = 500
	// sequencingWindow is how old the times of new blocks can be after an outage.
	sequencingWindow = 12 * time.Hour
)

var (
	authorizationStateSelector = crypto.Keccak256([]byte("authorizationState(address,bytes32)"))[:4]
	// AuthorizationUsedTopic is the first topic of the event that an EIP-3009 token emits for each nonce.
	AuthorizationUsedTopic = crypto.Keccak256Hash([]byte("AuthorizationUsed(address,bytes32)"))
)

func (c *baseChecker) checkAuthorization(ctx context.Context, transfer *Transfer) (Result, error) {
	if transfer.TransactionID != "" {
		if result, err := c.identifyAuthorization(ctx, transfer, transfer.TransactionID); err != nil || result.Outcome == Settled {
			return result, err
		}
	}
	terms := transfer.Base.Authorization
	data := hexutil.Bytes(slices.Concat(authorizationStateSelector, encodeAddress(transfer.Wallet).Bytes(), terms.Nonce[:]))
	state, isFinalized, err := readState[hexutil.Bytes](ctx, c, "eth_call", map[string]any{"to": c.token, "data": data})
	switch {
	case err != nil:
		return Result{}, err
	case bytes.Equal(state, encodeInteger(1)):
		return c.findAuthorizationUse(ctx, transfer, isFinalized)
	case !bytes.Equal(state, encodeInteger(0)):
		return newResult(Unknown, "authorizationState returned %.80s, expected a boolean", state), nil
	case uint64(c.finalized.Timestamp) >= terms.ValidBefore:
		return newResult(Expired, "the authorization expired unused by block %d", uint64(c.finalized.Number)), nil
	}
	return newResult(Open, "the authorization is unused and unexpired in finalized block %d", uint64(c.finalized.Number)), nil
}

// findAuthorizationUse searches the finalized blocks from the payment's creation to its expiry, and then those before.
// isFinalized says that one of them has used the nonce.
func (c *baseChecker) findAuthorizationUse(ctx context.Context, transfer *Transfer, isFinalized bool) (Result, error) {
	terms := transfer.Base.Authorization
	first, err := c.findLogRange(ctx, uint64(transfer.Payment.CreatedAt.Add(-clockMargin).Unix()))
	if err != nil {
		return Result{}, err
	}
	last, err := c.findLogRange(ctx, terms.ValidBefore)
	if err != nil {
		return Result{}, err
	}
	id, err := c.findUsingTransaction(ctx, transfer, first, last)
	mayBeUnfinalized := !isFinalized && uint64(c.finalized.Timestamp) < terms.ValidBefore
	if id == "" && err == nil && !mayBeUnfinalized && first > 0 {
		var earliest hexutil.Uint64
		if earliest, err = c.findLogRange(ctx, uint64(transfer.Payment.CreatedAt.Add(-clockMargin-sequencingWindow).Unix())); err == nil {
			id, err = c.findUsingTransaction(ctx, transfer, first-logRangeSize, min(earliest, first-logRangeSize))
		}
	}
	switch {
	case err != nil:
		return Result{}, err
	case id != "":
		return c.identifyAuthorization(ctx, transfer, id)
	case mayBeUnfinalized:
		return newResult(Open, "the nonce is used, and no finalized block shows that yet"), nil
	}
	return newResult(Unknown, "the nonce is used, and the server has no log of that while the authorization was valid"), nil
}

// findUsingTransaction returns the ID of the transaction that used the nonce of transfer, or "". It searches the ranges
// that start at first to last, in that order, which may be backward.
func (c *baseChecker) findUsingTransaction(ctx context.Context, transfer *Transfer, first, last hexutil.Uint64) (string, error) {
	for start := first; ; {
		logs, err := chainrpc.Call[[]baseLog](ctx, c.rpc, "eth_getLogs", map[string]any{
			"address": c.token, "topics": []common.Hash{AuthorizationUsedTopic, encodeAddress(transfer.Wallet), transfer.Base.Authorization.Nonce},
			"fromBlock": start, "toBlock": min(start+logRangeSize-1, c.finalized.Number),
		})
		switch {
		case len(logs) > 0:
			return logs[0].TransactionHash.Hex(), nil
		case err != nil || start == last:
			return "", err
		case start < last:
			start += logRangeSize
		default:
			start -= logRangeSize
		}
	}
}

// identifyAuthorization tells whether transaction id executed transfer or another authorization with the same
// nonce. USDC emits an authorization's Transfer event directly after AuthorizationUsed. Both are read from the
// receipt, because some servers number its logs differently from those of eth_getLogs.
func (c *baseChecker) identifyAuthorization(ctx context.Context, transfer *Transfer, id string) (Result, error) {
	terms := transfer.Base.Authorization
	receipt, err := c.fetchFinalizedReceipt(ctx, id)
	if err != nil || receipt == nil {
		return newResult(Unknown, "transaction %s used the nonce, and has no finalized receipt", id), err
	}
	logs, next := receipt.Logs, c.findUseEvent(receipt, encodeAddress(transfer.Wallet), terms.Nonce)+1
	if next == 0 || next == len(logs) || logs[next].LogIndex != logs[next-1].LogIndex+1 || !logs[next].isTransferFrom(c.token, transfer.Wallet) {
		return newResult(Unknown, "transaction %s used the nonce, and its receipt lacks the transfer", id), nil
	}
	if !logs[next].matchesPayment(transfer.Payment) {
		return Result{Outcome: Replaced, TransactionID: id}, nil
	}
	// Two payments can differ only in their validity, which no event shows.
	calls, err := c.fetchCalls(ctx, id)
	if err != nil {
		return Result{}, err
	}
	validities := make(map[validityPeriod]bool)
	for _, call := range calls {
		if !c.isOtherWalletsAuthorization(call, transfer) {
			maps.Copy(validities, c.collectValidities(call.CallData, receipt, transfer))
		}
	}
	if !validities[validityPeriod{terms.ValidAfter, terms.ValidBefore}] {
		return newResult(Unknown, "transaction %s paid this payee and amount with this nonce, but its input lacks this authorization", id), nil
	}
	if len(validities) > 1 {
		return newResult(Unknown, "transaction %s paid this payee and amount once, for one of its %d authorizations with this nonce", id, len(validities)), nil
	}
	return Result{Outcome: Settled, TransactionID: id}, nil
}

// fetchCalls returns the calls of a batch of Multicall3, or the one call that another transaction is.
func (c *baseChecker) fetchCalls(ctx context.Context, transactionID string) ([]chainrpc.ContractCall, error) {
	if calls, isCached := c.calls.Get(transactionID); isCached {
		return calls, nil
	}
	transaction, err := chainrpc.Call[struct {
		To    *common.Address // It is null if the transaction creates a contract.
		Input hexutil.Bytes
	}](ctx, c.rpc, "eth_getTransactionByHash", transactionID)
	if err != nil {
		return nil, err
	}
	calls, target := chainrpc.DecodeBatch(transaction.Input), *cmp.Or(transaction.To, new(common.Address))
	if calls == nil || target != chainrpc.MulticallAddress {
		calls = []chainrpc.ContractCall{{Target: target, CallData: transaction.Input}}
	}
	c.calls.Add(transactionID, calls)
	return calls, nil
}

// isOtherWalletsAuthorization reports whether call cannot have executed transfer, whether or not it has failed.
func (c *baseChecker) isOtherWalletsAuthorization(call chainrpc.ContractCall, transfer *Transfer) bool {
	arguments, isAuthorization := bytes.CutPrefix(call.CallData, chainrpc.ContractABI.Methods["transferWithAuthorization"].ID)
	return call.Target == c.token && isAuthorization && len(arguments) >= common.HashLength && common.Address(arguments[common.HashLength-common.AddressLength:]) != common.Address(transfer.Wallet.Bytes[:])
}

// findUseEvent returns the index in receipt.Logs of AuthorizationUsed(authorizer, nonce), or -1.
func (c *baseChecker) findUseEvent(receipt *baseReceipt, authorizer, nonce common.Hash) int {
	return slices.IndexFunc(receipt.Logs, func(log baseLog) bool {
		return log.Address == c.token && slices.Equal(log.Topics, []common.Hash{AuthorizationUsedTopic, authorizer, nonce})
	})
}

type validityPeriod struct{ validAfter, validBefore uint64 }

// collectValidities returns the periods that precede transfer's nonce in a transaction's input, where a batch also
// has its failed calls. The arguments of an authorization are from, to, value, validAfter, validBefore and nonce.
func (c *baseChecker) collectValidities(input []byte, receipt *baseReceipt, transfer *Transfer) map[validityPeriod]bool {
	const wordSize = common.HashLength
	nonce, validities := transfer.Base.Authorization.Nonce, make(map[validityPeriod]bool)
	for offset := 2 * wordSize; offset < len(input); offset++ {
		if !bytes.HasPrefix(input[offset:], nonce[:]) {
			continue
		}
		getWord := func(distance int) []byte { return input[offset-distance*wordSize:][:wordSize] }
		// The SDKs derive the nonce from the request ID, so another wallet in the batch can have the same one.
		if offset >= 5*wordSize {
			if from := common.Hash(getWord(5)); from != encodeAddress(transfer.Wallet) && c.findUseEvent(receipt, from, nonce) >= 0 {
				continue
			}
		}
		validAfter, validBefore := new(uint256.Int).SetBytes(getWord(2)), new(uint256.Int).SetBytes(getWord(1))
		if validAfter.Lt(validBefore) && validBefore.LtUint64(math.MaxUint32) {
			validities[validityPeriod{validAfter.Uint64(), validBefore.Uint64()}] = true
		}
	}
	return validities
}

// findLogRange returns the last multiple of logRangeSize whose block is before unixTime, or zero. The search
// starts at the finalized block and doubles its distance, because many servers lack old blocks.
func (c *baseChecker) findLogRange(ctx context.Context, unixTime uint64) (hexutil.Uint64, error) {
	low, high := hexutil.Uint64(0), c.finalized.Number/logRangeSize
	for distance := hexutil.Uint64(1); low < high; distance *= 2 {
		distance = min(distance, (high-low)/2)
		middle := high - distance
		blockTime, err := c.fetchBlockTime(ctx, middle*logRangeSize)
		if err != nil {
			return 0, err
		}
		if blockTime < unixTime {
			low = middle
		} else {
			high = middle - 1
		}
	}
	return low * logRangeSize, nil
}

// fetchBlockTime returns zero for a block that the server lacks. If that block is in fact recent, the search
// finds no log, which gives Unknown.
func (c *baseChecker) fetchBlockTime(ctx context.Context, number hexutil.Uint64) (uint64, error) {
	if blockTime, isCached := c.blockTimes.Load(number); isCached {
		return blockTime.(uint64), nil
	}
	block, err := chainrpc.Call[baseBlock](ctx, c.rpc, "eth_getBlockByNumber", number, false)
	if errors.Is(err, chainrpc.ErrNoResult) {
		return 0, nil
	}
	if err == nil {
		c.blockTimes.Store(number, uint64(block.Timestamp))
	}
	return uint64(block.Timestamp), err
}
