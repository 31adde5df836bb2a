package relay

import (
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/cuvane/cuvane/api"
)

// maxInclusionAge bounds the lag that an inclusionLog detects, and the effect of a block number that the chain never reaches.
const maxInclusionAge = 2 * time.Minute

// blockBalance is a balance with the number of the block, or the slot, that it is from.
type blockBalance struct{ units, block uint64 }

type inclusion struct {
	block  uint64
	seenAt time.Time
}

// An inclusionLog has the blocks with each wallet's recent payments. Behind a load balancer, a balance that is read after
// a payment's inclusion can be from an earlier block. The queue's mutex guards it.
type inclusionLog struct {
	byWallet *lru.Cache[api.Address, []inclusion]
}

func newInclusionLog() inclusionLog {
	byWallet, _ := lru.New[api.Address, []inclusion](maxCacheSize) // Only a size below 1 is an error.
	return inclusionLog{byWallet}
}

// addInclusion takes a seenAt that is no later than the release of the payment's hold.
func (l inclusionLog) addInclusion(wallet api.Address, block uint64, seenAt time.Time) {
	inclusions, _ := l.byWallet.Get(wallet)
	if !slices.ContainsFunc(inclusions, func(known inclusion) bool { return known.block == block }) {
		inclusions = slices.DeleteFunc(inclusions, func(known inclusion) bool { return seenAt.Sub(known.seenAt) > maxInclusionAge })
		l.byWallet.Add(wallet, append(inclusions, inclusion{block, seenAt}))
	}
}

// backdateRead returns readAt, or the earlier time at which the relay first saw a payment of wallet after block.
func (l inclusionLog) backdateRead(wallet api.Address, block uint64, readAt time.Time) time.Time {
	inclusions, _ := l.byWallet.Peek(wallet)
	for _, known := range inclusions {
		if known.block > block && known.seenAt.Before(readAt) && time.Since(known.seenAt) <= maxInclusionAge {
			readAt = known.seenAt
		}
	}
	return readAt
}
