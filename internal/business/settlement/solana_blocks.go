package settlement

import (
	"context"
	"fmt"

	"github.com/cuvane/cuvane/internal/business/chainrpc"
)

const (
	// spanSlotCount is the number of slots in one call of getBlocks.
	spanSlotCount = 1000
	// maxBlockhashAge is the number of recent blockhashes that a validator keeps. A transaction cannot use an older one.
	maxBlockhashAge = 300
)

type slotRange struct{ first, last uint64 }

// blockSpan describes the blocks that the server has in one slotRange. It is zero if there is none.
type blockSpan struct {
	blockCount, lastSlot, lastHeight uint64
	// lastTime is zero if the server does not know it.
	lastTime int64
}

func (s blockSpan) endsBefore(unixTime int64) bool { return s.lastTime > 0 && s.lastTime <= unixTime }

// fetchSpan returns the span with the given index, without the slots after finalizedSlot.
func (c *solanaChecker) fetchSpan(ctx context.Context, index, finalizedSlot uint64) (blockSpan, error) {
	bounds := slotRange{index * spanSlotCount, min((index+1)*spanSlotCount-1, finalizedSlot)}
	if span, isCached := c.spans.Load(bounds); isCached {
		return span.(blockSpan), nil
	}
	slots, err := chainrpc.Call[[]uint64](ctx, c.rpc, "getBlocks", bounds.first, bounds.last, solanaOptions{Commitment: "finalized"})
	if err != nil || len(slots) == 0 {
		return blockSpan{}, err
	}
	lastSlot := slots[len(slots)-1]
	block, err := chainrpc.Call[struct {
		BlockHeight *uint64
		BlockTime   int64
	}](ctx, c.rpc, "getBlock", lastSlot, map[string]any{"commitment": "finalized", "transactionDetails": "none", "rewards": false})
	if err != nil {
		return blockSpan{}, err
	}
	if block.BlockHeight == nil {
		return blockSpan{}, fmt.Errorf("getBlock returned no blockHeight for slot %d: %w", lastSlot, chainrpc.ErrNoResult)
	}
	span := blockSpan{uint64(len(slots)), lastSlot, *block.BlockHeight, block.BlockTime}
	c.spans.Store(bounds, span)
	return span, nil
}

// findSpanBefore returns the index of a span that ends before unixTime, which is the last such span unless the server lacks
// others near it. It searches backward in doubling steps, because the oldest blocks of an archive have no time or height.
func (c *solanaChecker) findSpanBefore(ctx context.Context, unixTime int64, finalizedSlot uint64) (index uint64, isFound bool, _ error) {
	firstSlot, err := chainrpc.Call[uint64](ctx, c.rpc, "getFirstAvailableBlock")
	if err != nil {
		return 0, false, err
	}
	firstIndex, low := firstSlot/spanSlotCount, finalizedSlot/spanSlotCount
	high := low
	for distance := uint64(1); !isFound; distance *= 2 {
		if low <= firstIndex {
			return 0, false, nil
		}
		high, low = low, low-min(distance, low-firstIndex)
		span, err := c.fetchSpan(ctx, low, finalizedSlot)
		if err != nil {
			return 0, false, err
		}
		isFound = span.endsBefore(unixTime)
	}
	for high-low > 1 {
		middle := (low + high) / 2
		switch span, err := c.fetchSpan(ctx, middle, finalizedSlot); {
		case err != nil:
			return 0, false, err
		case span.endsBefore(unixTime):
			low = middle
		default:
			high = middle
		}
	}
	return low, true, nil
}

// confirmBlocksAreAvailable returns Expired if the server has every block that could hold transfer, whose blockhash is
// invalid at finalizedSlot. A server reports a block that it lacks as a skipped slot, but only a block raises the height.
func (c *solanaChecker) confirmBlocksAreAvailable(ctx context.Context, transfer *Transfer, finalizedSlot uint64) (Result, error) {
	since, signedBefore := getSearchStart(transfer), transfer.Payment.DecidedAt.Add(clockMargin).Unix()
	index, isFound, err := c.findSpanBefore(ctx, since, finalizedSlot)
	if err != nil || !isFound {
		return newResult(Unknown, "the server shows no history from before the payment; use an archive server"), err
	}
	var previous blockSpan
	// laterBlockCount counts blocks that follow the signature, and so the blockhash.
	for laterBlockCount := uint64(0); laterBlockCount <= maxBlockhashAge && previous.lastSlot != finalizedSlot; index++ {
		if index > finalizedSlot/spanSlotCount {
			return newResult(Unknown, "the server lacks the blocks after slot %d", previous.lastSlot), nil
		}
		span, err := c.fetchSpan(ctx, index, finalizedSlot)
		switch {
		case err != nil:
			return Result{}, err
		case span.blockCount == 0:
			continue
		case !span.endsBefore(since) && (previous.blockCount == 0 || span.lastHeight != previous.lastHeight+span.blockCount):
			return newResult(Unknown, "the server lacks blocks between slots %d and %d", previous.lastSlot, span.lastSlot), nil
		case previous.lastTime >= signedBefore:
			laterBlockCount += span.blockCount
		}
		previous = span
	}
	return newResult(Expired, "blockhash %s expired unused by slot %d", transfer.blockhash, finalizedSlot), nil
}
