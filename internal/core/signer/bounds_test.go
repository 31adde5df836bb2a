package signer

import (
	"crypto/ed25519"
	"crypto/rand"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/secrets"
	"github.com/cuvane/cuvane/internal/core/work"
	"github.com/cuvane/cuvane/internal/crypto/dkls"
)

// abstentionCounter is a network that counts the abstentions that it is given.
type abstentionCounter struct{ count int }

func (c *abstentionCounter) Send(_ cluster.NodeID, _ cluster.Shard, message peerproto.Message) {
	if reply, isReply := message.(*peerproto.SignReply); isReply && reply.Members[0].Verdict == peerproto.VerdictAbstain {
		c.count++
	}
}

// newStalledSigner returns a Signer whose queues no worker drains.
func newStalledSigner() (*Signer, *abstentionCounter) {
	abstentions := new(abstentionCounter)
	return New(Config{
		Self: cluster.NewNodeID(1, 1), KeyFiles: secrets.NewStore(1), NonceKey: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)),
		Network: abstentions, Bans: peers.NewBans(nil, nil), Notify: func() {}, Random: rand.Reader,
	}), abstentions
}

func TestShardSignerBoundsWaitingRounds(t *testing.T) {
	for _, size := range []int{1, peerproto.MaxBlockSize} {
		signer, abstentions := newStalledSigner()
		shardSigner, request := signer.NewShardSigner(0, nil, nil), &peerproto.SignRequest{Members: make([]peerproto.RoundMember, size), Signers: cluster.NewOperatorSet(1, 2, 3)}
		for range maxWaitingPayments/size + 1 {
			shardSigner.HandleSignRequest(0, testLink, request)
		}
		if abstentions.count != 1 {
			t.Errorf("the signer abstained from %d rounds of %d members, expected only the last", abstentions.count, size)
		}
	}
}

func TestShardSignerAbstainsFromARoundOfOtherSigners(t *testing.T) {
	signer, abstentions := newStalledSigner()
	signer.NewShardSigner(0, nil, nil).HandleSignRequest(0, testLink, &peerproto.SignRequest{Members: make([]peerproto.RoundMember, 1), Signers: cluster.NewOperatorSet(2, 3, 4)})
	if abstentions.count != 1 {
		t.Errorf("the signer sent %d abstentions, expected 1", abstentions.count)
	}
}

func TestECDSAInboxIsBounded(t *testing.T) {
	for _, cost := range []int{eventBytes, 2 * eventBytes, 1 << 20} {
		signer, _ := newStalledSigner()
		message := &peerproto.ECDSAMessage{Data: make([]byte, cost-eventBytes)}
		for range maxInboxBytes/cost + 1 {
			signer.HandleECDSAMessage(testLink.Peer, message)
		}
		if length := signer.ECDSASteps.Len(); length != 1 {
			t.Errorf("%d messages of %d bytes are queued, expected only the last", length, len(message.Data))
		}
	}
}

func TestECDSARoundWithoutThreeNodesIsAnAbstention(t *testing.T) {
	signer, abstentions := newStalledSigner()
	signer.ecdsa.sign([]*Round{newRound(testLink, 0, &peerproto.SignRequest{Members: make([]peerproto.RoundMember, 1), Signers: cluster.NewOperatorSet(1, 2, 3), Parameters: []byte{1, 1}})})
	if abstentions.count != 1 {
		t.Errorf("the signer sent %d abstentions, expected 1", abstentions.count)
	}
}

func TestOneOperatorsNonceRequestsDisplaceNoneOfAnother(t *testing.T) {
	signer, _ := newStalledSigner()
	for range 2 * maxQueuedNonceRequests {
		signer.HandleNonceRequest(peers.Link{Peer: cluster.NewNodeID(2, 1)}, &peerproto.NonceRequest{Count: 1})
	}
	signer.HandleNonceRequest(peers.Link{Peer: cluster.NewNodeID(3, 1)}, &peerproto.NonceRequest{Count: 1})
	if count := signer.NonceRequests.Len(); count != maxQueuedNonceRequests+1 {
		t.Errorf("%d requests are queued, expected %d of operator 2 and one of operator 3", count, maxQueuedNonceRequests)
	}
}

func TestOneOperatorsWaitingRoundsDisplaceNoneOfAnother(t *testing.T) {
	signer, abstentions := newStalledSigner()
	shardSigner, request := signer.NewShardSigner(0, nil, nil), &peerproto.SignRequest{Members: make([]peerproto.RoundMember, 1), Signers: cluster.NewOperatorSet(1, 2, 3)}
	for range maxWaitingPayments {
		shardSigner.HandleSignRequest(0, peers.Link{Peer: cluster.NewNodeID(2, 1)}, request)
	}
	if shardSigner.HandleSignRequest(0, peers.Link{Peer: cluster.NewNodeID(3, 1)}, request); abstentions.count != 0 {
		t.Errorf("the signer abstained from %d rounds, expected none", abstentions.count)
	}
}

func TestOneOperatorsBaseOTsLeaveRoomInTheBackgroundQueue(t *testing.T) {
	const capacity = 64
	stalled, _ := newStalledSigner()
	config := stalled.config
	config.Background = work.NewTaskQueue(capacity, func() {})
	signer := New(config)
	for range 2 * capacity {
		signer.ecdsa.queueJob(&dkls.Job{IsSlow: true, Owner: 2})
	}
	if backgroundCount, foregroundCount := config.Background.Len(), signer.ECDSASupply.Len(); backgroundCount > capacity/cluster.OperatorCount || foregroundCount > 0 {
		t.Errorf("%d jobs are in the background queue and %d in the foreground, expected a fifth of %d at most and none", backgroundCount, foregroundCount, capacity)
	}
}
