package coordinator

import (
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/signer"
	"github.com/cuvane/cuvane/internal/crypto/frost"
)

func TestCoordinatorBoundsWaitingCalls(t *testing.T) {
	var c Coordinator
	var overloadedCount, failedReadCount int
	request := &logformat.Request{Kind: logformat.FreezeWallet}
	for range maxWaitingSubmissions + 1 {
		c.Submit(&SubmittedRequest{Request: request, Receiver: ReceiverFunc(func(outcome ledger.Outcome, _ error) {
			if outcome.Problem.Code == api.ProblemOverloaded {
				overloadedCount++
			}
		})})
		c.Read("acme", func(error) { failedReadCount++ })
	}
	if overloadedCount != 1 || failedReadCount != 1 {
		t.Errorf("%d submissions and %d reads were rejected, expected the last of each", overloadedCount, failedReadCount)
	}
}

func TestPoolTakesEachCommitmentOfALinkOnce(t *testing.T) {
	const size, batchSize = 8, signer.MaxNoncesPerRequest
	log, link := new(requestLog), peers.Link{Peer: cluster.NewNodeID(2, 1), ConnectionID: 2}
	pool := NewPool(size, log, log)
	deliver := func(from peers.Link, firstID, count int) {
		pool.HandleCommitments(from, &peerproto.Commitments{FirstID: uint64(firstID), Commitments: make([]frost.Commitment, count)})
	}
	expectCount := func(event string, expected int) {
		t.Helper()
		if count := pool.GetSizes()[link.Peer]; count != expected {
			t.Fatalf("the pool holds %d commitments after %s, expected %d", count, event, expected)
		}
	}
	deliver(link, 0, 1)
	pool.HandleConnect(link)
	deliver(peers.Link{Peer: link.Peer, ConnectionID: 1}, 0, 1)
	deliver(link, 0, batchSize+1)
	expectCount("deliveries without a link, on an old link and above the batch size", 0)
	deliver(link, 0, 1)
	deliver(link, 0, 1)
	expectCount("a duplicate delivery", 1)
	for firstID := 1; firstID < 2*signer.MaxNonceBurst; firstID += batchSize {
		deliver(link, firstID, batchSize)
	}
	expectCount("unrequested deliveries", size+signer.MaxNonceBurst)
	pool.HandleDisconnect(link)
	expectCount("a disconnection", 0)
}

func TestKeyProposalsAreDroppedAtTheBacklogLimit(t *testing.T) {
	var c Coordinator
	message := logformat.KeyMessage{Kind: logformat.KeyRepair, Operator: 2, Data: make([]byte, entrySizeTarget)}
	for range maxBacklogEntries + 1 {
		c.HandleKeyProposal(2, message)
	}
	if count := len(c.proposer.full); count != maxBacklogEntries {
		t.Errorf("%d entries wait to be proposed, expected %d", count, maxBacklogEntries)
	}
}
