package keygen

import (
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/keybatch"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/secrets"
	"github.com/cuvane/cuvane/internal/core/work"
	"github.com/cuvane/cuvane/internal/crypto/dkg/dkgtest"
	"github.com/cuvane/cuvane/internal/crypto/group"
)

// newVerdictFixture returns a batch that operators 1 to 3 have accepted, and its first dealing.
func newVerdictFixture() (*fixture, *peerproto.ForwardedDealing) {
	f := newFixture()
	f.batch.Confirmed = 0
	f.runUpgradedOperators(0)
	for operator := range cluster.NewOperatorSet(1, 2, 3).All() {
		f.applyMessage(operator, logformat.KeyAcceptance)
	}
	return f, &peerproto.ForwardedDealing{Batch: 1, Group: f.batch.Batch.Group, KeyCount: 1, Dealer: 1, Data: slices.Clone(f.dealings[0].Data)}
}

// Such a complaint would reveal the correct shares of the original dealing.
func TestAlteredDealingGetsNoComplaint(t *testing.T) {
	f, forwarded := newVerdictFixture()
	recipient := f.participants[3].getSender()
	if recipient.makeComplaint(forwarded) != nil {
		t.Error("operator 4 complained about correct shares")
	}
	for offset := range forwarded.Data {
		forwarded.Data[offset] ^= 1
		if recipient.makeComplaint(forwarded) != nil {
			t.Fatalf("operator 4 complained about a dealing that was altered at offset %d", offset)
		}
		forwarded.Data[offset] ^= 1
	}
}

func TestComplaintReplacesTimeoutOnlyWhileItIsValid(t *testing.T) {
	f, forwarded := newVerdictFixture()
	expectComplainant := func(event string, expected cluster.Operator) {
		t.Helper()
		if current := f.participants[1].tasks[1]; current.complainant != expected || current.isStarted != (expected != 0) {
			t.Errorf("after %s, the task is %+v, expected complainant %d", event, current, expected)
		}
	}
	complaint := f.participants[4].getSender().makeComplaint(forwarded).KeyMessage
	copied := f.batch.SignMessage(f.environment.Manifest, 0, f.participants[3].getSender().file.Identity, 4, logformat.KeyComplaint, complaint.Data)
	must(0, f.participants[1].HandleComplaint(copied))
	expectComplainant("a false complaint", 0)
	must(0, f.participants[1].HandleComplaint(complaint))
	f.applyMessage(4, logformat.KeyAcceptance)
	expectComplainant("a valid complaint", 5)
	f.applyMessage(1, logformat.KeyTimeout)
	expectComplainant("another operator's timeout", 5)

	f, _ = newVerdictFixture()
	must(0, f.participants[1].HandleComplaint(complaint))
	expectComplainant("a valid complaint", 5)
	f.applyMessage(5, logformat.KeyAcceptance)
	expectComplainant("the complainant's acceptance", 0)
}

// A check that starts after complaintTimeout is useless, and the background queue serves all shards.
func TestFloodOfForwardedDealingsDoesNotDelayAnotherOperator(t *testing.T) {
	const shardCount = 64
	f, forwarded := newVerdictFixture()
	config := f.participants[4].config
	replies := new(replyCounter)
	config.Network, config.Background = replies, work.NewTaskQueue(shardCount*maxForwardedDealings+1, func() {})
	config.ForwardedChecks = NewCheckQueues(config.Background)
	for range shardCount {
		participant := must(NewParticipant(config))
		for range maxForwardedDealings + 1 {
			participant.HandleForwardedDealing(cluster.NewNodeID(1, 1), new(peerproto.ForwardedDealing))
		}
	}
	must(NewParticipant(config)).HandleForwardedDealing(cluster.NewNodeID(3, 1), forwarded)
	var earlierCount, totalCount int
	for ; config.Background.Len() > 0; totalCount++ {
		process, _ := config.Background.Take(1)
		if process(); replies.count == 0 {
			earlierCount++
		}
	}
	if expected := shardCount*maxForwardedDealings + 1; earlierCount > maxActiveChecks || totalCount != expected {
		t.Errorf("%d of %d checks ran before the complaint, expected at most %d of %d", earlierCount, totalCount, maxActiveChecks, expected)
	}
}

func TestReplicaThatHasNotSwitchedComplainsInTheNewestEpoch(t *testing.T) {
	s := newTestShard(t, 1)
	s.running = cluster.AllOperators.Without(5)
	s.startEpoch("rrrrr")
	lagging, replies := s.replicas[4], new(replyCounter)
	config := &lagging.participant.config
	config.Network, config.ForwardedChecks = replies, NewCheckQueues(config.Background)
	config.GetCredentials = func() *secrets.Credentials { return lagging.files.SelectCredentials(s.epoch.BuildChain()) }
	data := must(dkgtest.DealBadShares(s.random, keybatch.NewBatch(s.epoch.Manifest, group.Ed25519, [32]byte{}, 1), 1, cluster.NewOperatorSet(5)))
	lagging.participant.HandleForwardedDealing(cluster.NewNodeID(2, 1), &peerproto.ForwardedDealing{Batch: 1, Group: group.Ed25519, KeyCount: 1, Dealer: 1, Data: data})
	process, _ := config.Background.Take(1)
	if process(); replies.count != 1 {
		t.Errorf("operator 5 sent %d complaints, expected 1", replies.count)
	}
}

// replyCounter is a network that counts the messages that it is given.
type replyCounter struct{ count int }

func (c *replyCounter) Send(cluster.NodeID, cluster.Shard, peerproto.Message) { c.count++ }
