package signer

import (
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/crypto/frost"
)

// commitmentLog is a network that keeps the commitments that it is given.
type commitmentLog struct{ messages []*peerproto.Commitments }

func (l *commitmentLog) Send(_ cluster.NodeID, _ cluster.Shard, message peerproto.Message) {
	l.messages = append(l.messages, message.(*peerproto.Commitments))
}

func newTestNonceStore(seed byte) (*nonceStore, *commitmentLog) {
	log := new(commitmentLog)
	return newNonceStore(&Config{
		NonceKey: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)),
		Network:  log, Random: rand.NewChaCha8([32]byte{seed}), NoncePoolSize: 4,
	}), log
}

var testLink = peers.Link{Peer: cluster.NewNodeID(2, 1), ConnectionID: 1}

func TestNonceLeavesOnceAndOnlyOnItsLink(t *testing.T) {
	type issuedNonce struct {
		link       peers.Link
		id         uint64
		commitment frost.Commitment
		isTaken    bool
	}
	for seed := range byte(10) {
		store, log := newTestNonceStore(seed)
		random, lastConnectionID := rand.New(rand.NewPCG(uint64(seed), 0)), uint64(0)
		var links [3]peers.Link
		var issued []*issuedNonce
		for range 400 {
			index := random.IntN(len(links))
			link := &links[index]
			switch choice := random.IntN(20); {
			case choice == 0 || link.ConnectionID == 0:
				store.erase(*link)
				lastConnectionID++
				*link = peers.Link{Peer: cluster.NewNodeID(cluster.Operator(index+1), 1), ConnectionID: lastConnectionID}
				store.open(*link)
			case choice < 4 || len(issued) == 0:
				store.generate([]nonceRequest{{link: *link, count: 1 + random.IntN(4)}})
				message := log.messages[len(log.messages)-1]
				for i, commitment := range message.Commitments {
					issued = append(issued, &issuedNonce{link: *link, id: message.FirstID + uint64(i), commitment: commitment})
				}
			default:
				asked := issued[len(issued)-1-random.IntN(min(len(issued), 20))]
				nonce, isExpected := store.take(*link, asked.id), *link == asked.link && !asked.isTaken
				if (nonce != nil) != isExpected || nonce != nil && nonce.Commitment() != asked.commitment {
					t.Fatalf("seed %d: link %v took %v for %+v", seed, *link, nonce, asked)
				}
				asked.isTaken = asked.isTaken || isExpected
			}
		}
	}
}

func TestConcurrentRoundsNeverShareANonce(t *testing.T) {
	store, log := newTestNonceStore(0)
	store.open(testLink)
	store.generate([]nonceRequest{{link: testLink, count: MaxNoncesPerRequest}})
	var takenCount atomic.Int64
	var rounds sync.WaitGroup
	for range 4 {
		rounds.Go(func() {
			for offset := range uint64(MaxNoncesPerRequest + 2) {
				if store.take(testLink, log.messages[0].FirstID+offset-1) != nil {
					takenCount.Add(1)
				}
			}
		})
	}
	if rounds.Wait(); takenCount.Load() != MaxNoncesPerRequest {
		t.Errorf("%d nonces were taken, expected %d", takenCount.Load(), MaxNoncesPerRequest)
	}
}

func TestDiscardedNoncesAreErased(t *testing.T) {
	store, _ := newTestNonceStore(0)
	store.open(testLink)
	limit := nonceWindowFactor*store.config.NoncePoolSize + MaxNonceBurst
	nonces := make([]frost.Nonce, limit+3)
	if err := frost.GenerateNonces(store.config.Random, store.secret, nonces); err != nil {
		t.Fatal(err)
	}
	expectErased := func(expectedCount int) {
		t.Helper()
		for i := range nonces {
			if isErased := nonces[i] == (frost.Nonce{}); isErased != (i < expectedCount) {
				t.Fatalf("nonce %d has isErased = %v, expected the oldest %d to be erased", i, isErased, expectedCount)
			}
		}
	}
	store.publish(nonceRequest{link: testLink}, nonces[:limit+2])
	expectErased(2)
	store.erase(testLink)
	expectErased(limit + 2)
	store.publish(nonceRequest{link: testLink}, nonces[limit+2:]) // generated while the link closed
	expectErased(limit + 3)
}

func TestFailedRandomSourceYieldsNoNonce(t *testing.T) {
	store, log := newTestNonceStore(0)
	store.config.Random = iotest.ErrReader(errors.New("no entropy"))
	store.open(testLink)
	if store.generate([]nonceRequest{{link: testLink, count: 1}}); len(log.messages) != 0 || len(store.windows[testLink].nonces) != 0 {
		t.Errorf("%d messages were sent, expected none and no stored nonce", len(log.messages))
	}
}
