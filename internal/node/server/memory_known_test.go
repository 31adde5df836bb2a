package server

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// A connection may hold only as much as its node has left, so that a second burst finds room.
func TestOneConnectionMayHoldMostOfAnIdleNodesBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxCount = memoryWindow / api.MaxPaymentBodySize
		_, isHeld := newLeaderlessServer(new(electingBackend), new(silentPeers))
		var heldCount int
		for heldCount <= maxCount && isHeld(paymentRoute, 1) {
			heldCount++
		}
		var violation error
		if heldCount < maxCount*8/10 {
			violation = fmt.Errorf("the node holds %d payments, expected 80%% of %d", heldCount, maxCount)
		}
		knownbug.ExpectFailure(t, violation)
	})
}
