package sim

import (
	"fmt"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// One wallet gets a third of the intake's initial window, so the rest of its first burst waits for those payments.
func TestFirstBurstOfAWalletFillsABlock(t *testing.T) {
	slowtest.SkipIfShort(t)
	runOnBothChains(t, func(w *world, leader *node, _ []*node) {
		const count = peerproto.MaxBlockSize + 6
		largestSize := 0
		leader.rewrite = rewriteMessages(func(_ cluster.NodeID, _ cluster.Shard, request *peerproto.SignRequest) {
			largestSize = max(largestSize, len(request.Members))
		})
		statusCounts := w.signBlock(leader, count, func(int) history.Request { return history.Request{Payee: w.wallets[0].payees[0], Amount: 1} })
		if statusCounts[api.StatusSigned] != count {
			w.fail("the statuses are %v, expected %d signed", statusCounts, count)
		}
		var violation error
		if largestSize < peerproto.MaxBlockSize {
			violation = fmt.Errorf("the largest round has %d payments, expected %d", largestSize, peerproto.MaxBlockSize)
		}
		knownbug.ExpectFailure(t, violation)
	})
}
