package settlement

import (
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/gagliardetto/solana-go"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/cuvane/cuvane/internal/business/chainrpc"
)

const (
	// concurrentBlockCount bounds the blocks that a scan downloads at once. A full block has several megabytes.
	concurrentBlockCount = 8
	// maxSearchDistance bounds the time between a signature and the blocks that are searched for its blockhash.
	maxSearchDistance    = 2 * time.Hour
	maxCachedHeaderCount = 1 << 16
	maxCachedBlockCount  = 4096
)

// The values of getBlock's transactionDetails.
const (
	noDetails        = "none"
	signatureDetails = "signatures"
	fullDetails      = "full"
)

type blockHeader struct {
	BlockHeight *uint64
	// BlockTime is zero if the server does not know it.
	BlockTime int64
	Blockhash *solana.Hash
}

type blockKey struct {
	slot    uint64
	details string
}

// blockScanner reads the transactions of blocks. An index by account or by ID can omit a block without a sign, and behind
// a load balancer no other call shows which blocks that backend has. A block's own answer is complete or an error.
type blockScanner struct {
	*BlockCache
	rpc *chainrpc.Client
	// mutex is held during a scan, so that the next one finds the blocks that they share in digests.
	mutex sync.Mutex
}

// BlockCache has finalized Solana blocks of one network. Checkers may share it, so that a check that follows a failed call
// reads only the remaining blocks.
type BlockCache struct {
	headers *lru.Cache[uint64, blockHeader]
	// digests has a hash of each transaction's ID or message. A collision only prevents the outcome Expired.
	digests *lru.Cache[blockKey, []uint64]
	seed    maphash.Seed
}

// NewBlockCache returns an empty cache.
func NewBlockCache() *BlockCache {
	headers, _ := lru.New[uint64, blockHeader](maxCachedHeaderCount) // Only a size below 1 is an error.
	digests, _ := lru.New[blockKey, []uint64](maxCachedBlockCount)
	return &BlockCache{headers: headers, digests: digests, seed: maphash.MakeSeed()}
}

func fetchBlock[T any](ctx context.Context, rpc *chainrpc.Client, key blockKey) (T, error) {
	return chainrpc.Call[T](ctx, rpc, "getBlock", key.slot, map[string]any{
		"commitment": "finalized", "transactionDetails": key.details, "rewards": false, "encoding": "base64", "maxSupportedTransactionVersion": maxTransactionVersion,
	})
}

func (s *blockScanner) loadHeader(ctx context.Context, slot uint64) (blockHeader, error) {
	if header, isCached := s.headers.Get(slot); isCached {
		return header, nil
	}
	header, err := fetchBlock[blockHeader](ctx, s.rpc, blockKey{slot, noDetails})
	if err != nil {
		return header, err
	}
	if header.BlockHeight == nil || header.Blockhash == nil {
		return header, fmt.Errorf("getBlock returned no blockHeight or no blockhash for slot %d: %w", slot, chainrpc.ErrNoResult)
	}
	if header.BlockTime != 0 { // Another backend may know the time.
		s.headers.Add(slot, header)
	}
	return header, nil
}

func (s *blockScanner) loadDigests(ctx context.Context, key blockKey) ([]uint64, error) {
	digests, isCached := s.digests.Get(key)
	if isCached {
		return digests, nil
	}
	block, err := fetchBlock[struct {
		Signatures   []string
		Transactions []struct{ Transaction solana.Data }
	}](ctx, s.rpc, key)
	if err != nil {
		return nil, err
	}
	if key.details == signatureDetails && block.Signatures == nil || key.details == fullDetails && block.Transactions == nil {
		return nil, fmt.Errorf("getBlock ignored transactionDetails = %q for slot %d: %w", key.details, key.slot, chainrpc.ErrNoResult)
	}
	for _, id := range block.Signatures {
		digests = append(digests, maphash.String(s.seed, id))
	}
	for _, item := range block.Transactions {
		transaction, err := solana.TransactionFromBytes(item.Transaction.Content)
		var message []byte
		if err == nil {
			message, err = transaction.Message.MarshalBinary()
		}
		if err != nil {
			return nil, fmt.Errorf("%w: decode a transaction of slot %d: %w", chainrpc.ErrNoResult, key.slot, err)
		}
		digests = append(digests, maphash.Bytes(s.seed, message))
	}
	s.digests.Add(key, digests)
	return digests, nil
}

// findSlot returns the first of slots for which isMatch is true. It calls isMatch concurrently.
func findSlot(ctx context.Context, slots []uint64, isMatch func(context.Context, uint64) (bool, error)) (slot uint64, isFound bool, _ error) {
	for batch := range slices.Chunk(slots, concurrentBlockCount) {
		var matches [concurrentBlockCount]bool
		workers, ctx := errgroup.WithContext(ctx)
		for i, slot := range batch {
			workers.Go(func() (err error) {
				matches[i], err = isMatch(ctx, slot)
				return err
			})
		}
		if err := workers.Wait(); err != nil {
			return 0, false, err
		}
		if i := slices.Index(matches[:], true); i >= 0 {
			return batch[i], true, nil
		}
	}
	return 0, false, nil
}

// selectValidSlots returns those of slots, which are consecutive blocks, in which the blockhash of transfer can be valid.
// A blockhash that none of them has is older, or of no finalized block.
func (s *blockScanner) selectValidSlots(ctx context.Context, transfer *Transfer, slots []uint64) (_ []uint64, err error) {
	findIndex := func(offset time.Duration) int {
		return sort.Search(len(slots)-1, func(i int) bool {
			header, headerError := s.loadHeader(ctx, slots[i])
			err = cmp.Or(err, headerError)
			return header.BlockTime >= cmp.Or(transfer.ProbableSignatureTime, transfer.Payment.DecidedAt).Add(offset).Unix()
		})
	}
	// The blockhash is probably just older than the signature, so the search starts there.
	first, signedSlot, last := findIndex(-maxSearchDistance), slots[findIndex(0)], findIndex(maxSearchDistance)
	if err != nil {
		return nil, err
	}
	getDistance := func(slot uint64) uint64 { return max(slot, signedSlot) - min(slot, signedSlot) }
	byDistance := slices.SortedFunc(slices.Values(slots[first:max(first, last)+1]), func(a, b uint64) int { return cmp.Compare(getDistance(a), getDistance(b)) })
	blockhashSlot, isFound, err := findSlot(ctx, byDistance, func(ctx context.Context, slot uint64) (bool, error) {
		header, err := s.loadHeader(ctx, slot)
		return err == nil && *header.Blockhash == transfer.blockhash, err
	})
	if isFound {
		slots = slots[slices.Index(slots, blockhashSlot)+1:]
	} else if err == nil && len(slots) > len(byDistance) {
		err = fmt.Errorf("none of the %d blocks nearest to the signature has blockhash %s: %w", len(byDistance), transfer.blockhash, chainrpc.ErrNoResult)
	}
	return slots[:min(len(slots), maxBlockhashAge)], err
}

// findTransfer returns the block that has transfer, among slots, which are consecutive blocks.
func (s *blockScanner) findTransfer(ctx context.Context, transfer *Transfer, slots []uint64) (slot uint64, isFound bool, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	validSlots, err := s.selectValidSlots(ctx, transfer, slots)
	if err != nil {
		return 0, false, err
	}
	details, digest := signatureDetails, maphash.String(s.seed, transfer.TransactionID)
	if transfer.TransactionID == "" {
		details, digest = fullDetails, maphash.Bytes(s.seed, transfer.Payment.Transaction)
	}
	return findSlot(ctx, validSlots, func(ctx context.Context, slot uint64) (bool, error) {
		digests, err := s.loadDigests(ctx, blockKey{slot, details})
		return slices.Contains(digests, digest), err
	})
}
