package settlement

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/holiman/uint256"
	"golang.org/x/sync/errgroup"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/chainrpc"
)

const (
	// chunkSize is the number of blocks whose movements are cached together, and the most in one eth_getLogs call.
	chunkSize = 10_000
	// maxTopicCount is go-ethereum's limit on the alternatives for one topic.
	maxTopicCount = 1000
	// maxConcurrentChunks is low, because providers weigh eth_getLogs many times more than other calls.
	maxConcurrentChunks = 8
)

type baseActivityReader struct {
	*ActivityReader
	// rangeSize is the number of blocks with which a chunk's calls start. Servers limit the blocks or the results of a
	// call, each with its own error, so every error halves it. A finished chunk doubles it.
	rangeSize atomic.Uint64
}

// ownerMovement is a cached movement, with the index of its wallet among the owners of its call.
type ownerMovement struct {
	OwnerIndex int `json:"owner"`
	Movement
}

func (r *ActivityReader) readBaseActivities(ctx context.Context, owners []api.Address, finalized uint64) ([]Activity, error) {
	first, err := r.findFirstBlock(ctx, r.Since, finalized)
	if err != nil {
		return nil, err
	}
	end, err := r.findFirstBlock(ctx, r.Until, finalized)
	if err != nil {
		return nil, err
	}
	activities := make([]Activity, len(owners))
	if err := r.readBaseBalances(ctx, owners, first, func(i int, balance api.Amount) { activities[i].Opening = balance }); err != nil {
		return nil, err
	}
	if err := r.readBaseBalances(ctx, owners, end, func(i int, balance api.Amount) { activities[i].Closing = balance }); err != nil {
		return nil, err
	}
	reader := &baseActivityReader{ActivityReader: r}
	reader.rangeSize.Store(chunkSize)
	return activities, reader.addMovements(ctx, owners, first, end, activities)
}

// findFirstBlock returns the first block whose time is not before instant, or finalized+1. The search starts at the
// finalized block and doubles its distance, because a server may lack old blocks.
func (r *ActivityReader) findFirstBlock(ctx context.Context, instant time.Time, finalized uint64) (uint64, error) {
	low, high := uint64(0), finalized+1
	for distance := uint64(1); low < high; distance *= 2 {
		distance = min(distance, (high-low+1)/2)
		number := high - distance
		block, err := chainrpc.Call[baseBlock](ctx, r.RPC, "eth_getBlockByNumber", hexutil.Uint64(number), false)
		if err != nil {
			return 0, fmt.Errorf("read block %d: %w", number, err)
		}
		if int64(block.Timestamp) < instant.Unix() {
			low = number + 1
		} else {
			high = number
		}
	}
	return low, nil
}

// readBaseBalances passes each owner's balance before nextBlock to setBalance. It skips them if that is the genesis block.
func (r *ActivityReader) readBaseBalances(ctx context.Context, owners []api.Address, nextBlock uint64, setBalance func(int, api.Amount)) error {
	if nextBlock == 0 {
		return nil
	}
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(maxConcurrentChunks)
	for offset := 0; offset < len(owners); offset += chainrpc.BalanceBatchSize {
		workers.Go(func() error {
			batch := owners[offset:min(offset+chainrpc.BalanceBatchSize, len(owners))]
			balances, block, err := r.RPC.FetchUSDCBalances(ctx, r.Manifest, batch, chainrpc.SelectBaseBlock(nextBlock-1))
			if err == nil && block != nextBlock-1 {
				err = fmt.Errorf("the answer is from block %d", block)
			}
			if err != nil {
				return fmt.Errorf("read the balances in block %d, which takes a server with archived state: %w", nextBlock-1, err)
			}
			for i, balance := range balances {
				setBalance(offset+i, balance)
			}
			return nil
		})
	}
	return workers.Wait()
}

// addMovements adds those of the blocks from first to before end to activities.
func (r *baseActivityReader) addMovements(ctx context.Context, owners []api.Address, first, end uint64, activities []Activity) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(maxConcurrentChunks)
	groupCount := int64((len(owners) + maxTopicCount - 1) / maxTopicCount)
	var mutex sync.Mutex
	var blockCount int64
	for offset := 0; offset < len(owners); offset += maxTopicCount {
		var topics []common.Hash
		for _, owner := range owners[offset:min(offset+maxTopicCount, len(owners))] {
			topics = append(topics, encodeAddress(owner))
		}
		groupID := sha256.Sum256(fmt.Append(nil, topics))
		for start := first; start < end; start += chunkSize {
			workers.Go(func() error {
				stop := min(start+chunkSize, end)
				movements, err := loadResult(r.Cache, fmt.Sprintf("base %.16x %d %d", groupID, start, stop), func() ([]ownerMovement, error) {
					return r.fetchChunk(ctx, topics, start, stop)
				})
				if err != nil {
					return err
				}
				mutex.Lock()
				defer mutex.Unlock()
				for _, movement := range movements {
					activity := &activities[offset+min(max(movement.OwnerIndex, 0), len(topics)-1)]
					activity.Movements = append(activity.Movements, movement.Movement)
				}
				blockCount += int64(stop - start)
				r.ReportProgress(blockCount/groupCount, int64(end-first), "blocks")
				return nil
			})
		}
	}
	return workers.Wait()
}

func (r *baseActivityReader) fetchChunk(ctx context.Context, owners []common.Hash, start, stop uint64) (movements []ownerMovement, _ error) {
	size := r.rangeSize.Load()
	for start < stop {
		blockCount := min(size, stop-start)
		switch found, err := r.fetchRange(ctx, owners, start, start+blockCount-1); {
		case err == nil:
			movements, start = append(movements, found...), start+blockCount
		case blockCount == 1 || ctx.Err() != nil:
			return nil, fmt.Errorf("read the logs of block %d: %w", start, err)
		default:
			size = blockCount / 2
		}
	}
	r.rangeSize.Store(min(2*size, chunkSize))
	return movements, nil
}

// fetchRange makes one call for each direction. Both Transfer and AuthorizationUsed have the payer as their second topic.
func (r *baseActivityReader) fetchRange(ctx context.Context, owners []common.Hash, first, last uint64) ([]ownerMovement, error) {
	fetchLogs := func(topics ...any) ([]baseLog, error) {
		return chainrpc.Call[[]baseLog](ctx, r.RPC, "eth_getLogs", map[string]any{
			"address": common.Address(r.Manifest.Base.Token), "topics": topics, "fromBlock": hexutil.Uint64(first), "toBlock": hexutil.Uint64(last),
		})
	}
	sent, err := fetchLogs([]common.Hash{transferTopic, AuthorizationUsedTopic}, owners)
	if err != nil {
		return nil, err
	}
	received, err := fetchLogs(transferTopic, nil, owners)
	if err != nil {
		return nil, err
	}
	return convertLogs(owners, sent, received), nil
}

// convertLogs omits the transfers of zero, which anyone can make from any address. It also omits malformed logs, whose
// absence the balances show. USDC emits an authorization's Transfer directly after its AuthorizationUsed.
func convertLogs(owners []common.Hash, sent, received []baseLog) (movements []ownerMovement) {
	indexes := make(map[common.Hash]int, len(owners))
	for i, owner := range owners {
		indexes[owner] = i
	}
	type logPosition struct {
		transaction common.Hash
		index       hexutil.Uint64
	}
	nonces := make(map[logPosition]common.Hash)
	for _, log := range sent {
		if len(log.Topics) == 3 && log.Topics[0] == AuthorizationUsedTopic {
			nonces[logPosition{log.TransactionHash, log.LogIndex + 1}] = log.Topics[2]
		}
	}
	for i, log := range slices.Concat(sent, received) {
		value := new(uint256.Int).SetBytes(log.Data)
		if len(log.Topics) != 3 || log.Topics[0] != transferTopic || value.IsZero() || !value.IsUint64() {
			continue
		}
		amount, id := api.Amount(value.Uint64()), log.TransactionHash.Hex()
		owner, movement := log.Topics[2], Movement{Received: amount, TransactionID: id}
		if i < len(sent) {
			owner, movement = log.Topics[1], Movement{Sent: amount, Reference: id, TransactionID: id}
			if nonce, isAuthorized := nonces[logPosition{log.TransactionHash, log.LogIndex}]; isAuthorized {
				movement.Reference = formatAuthorizationReference(nonce, log.Topics[2], amount)
			}
		}
		if index, isOwner := indexes[owner]; isOwner {
			movements = append(movements, ownerMovement{index, movement})
		}
	}
	return movements
}
