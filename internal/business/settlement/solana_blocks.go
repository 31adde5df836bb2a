package settlement

import (
	"context"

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
	slots                []uint64
	lastSlot, lastHeight uint64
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
	header, err := c.scanner.loadHeader(ctx, lastSlot)
	if err != nil {
		return blockSpan{}, err
	}
	span := blockSpan{slots, lastSlot, *header.BlockHeight, header.BlockTime}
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

// confirmAbsenceFromBlocks returns Expired if the server has every block that could hold transfer, whose blockhash is
// invalid at finalizedSlot, and none has it. A server reports a block that it lacks as a skipped slot, but only a block raises the height.
func (c *solanaChecker) confirmAbsenceFromBlocks(ctx context.Context, transfer *Transfer, finalizedSlot uint64) (Result, error) {
	since, signedBefore := getSearchStart(transfer), transfer.Payment.DecidedAt.Add(clockMargin).Unix()
	index, isFound, err := c.findSpanBefore(ctx, since, finalizedSlot)
	if err != nil || !isFound {
		return newResult(Unknown, "the server shows no history from before the payment; use an archive server"), err
	}
	var previous blockSpan
	var slots []uint64 // It lists consecutive blocks.
	// laterBlockCount counts blocks that follow the signature, and so the blockhash.
	for laterBlockCount := uint64(0); laterBlockCount <= maxBlockhashAge && previous.lastSlot != finalizedSlot; index++ {
		if index > finalizedSlot/spanSlotCount {
			return newResult(Unknown, "the server lacks the blocks after slot %d", previous.lastSlot), nil
		}
		span, err := c.fetchSpan(ctx, index, finalizedSlot)
		switch blockCount := uint64(len(span.slots)); {
		case err != nil:
			return Result{}, err
		case blockCount == 0:
			continue
		case slots == nil && span.endsBefore(since):
			previous = span
			continue
		case previous.slots == nil || span.lastHeight != previous.lastHeight+blockCount:
			return newResult(Unknown, "the server lacks blocks between slots %d and %d", previous.lastSlot, span.lastSlot), nil
		case previous.lastTime >= signedBefore:
			laterBlockCount += blockCount
		}
		previous, slots = span, append(slots, span.slots...)
	}
	if slots == nil {
		return newResult(Unknown, "the server shows no blocks from after the payment"), nil
	}
	if slot, isFound, err := c.scanner.findTransfer(ctx, transfer, slots); err != nil || isFound {
		return newResult(Unknown, "the block of slot %d has the transaction, but the server's history of the account omits it", slot), err
	}
	return newResult(Expired, "blockhash %s expired unused by slot %d", transfer.blockhash, finalizedSlot), nil
}
