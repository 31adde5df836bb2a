package signer

import (
	"crypto/sha256"
	"sync"

	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/crypto/frost"
)

const (
	// MaxNoncesPerRequest bounds the work that one peerproto.NonceRequest causes.
	MaxNoncesPerRequest = 64
	// MaxNonceBurst bounds the commitments that a coordinator with a backlog holds beyond its pool size.
	MaxNonceBurst = 2048
	// nonceWindowFactor times the pool size, plus a burst, is the number of a link's latest nonces that are kept.
	// Older ones belong to rounds that ended without a share.
	nonceWindowFactor = 4
)

type nonceRequest struct {
	link  peers.Link
	count int
	total uint64
}

// nonceWindow holds the nonces of one link. The one with ID firstID+i is nonces[i], or nil if taken.
type nonceWindow struct {
	firstID uint64
	nonces  []*frost.Nonce
}

// discard erases the oldest count nonces.
func (w *nonceWindow) discard(count int) {
	for i, nonce := range w.nonces[:count] {
		if nonce != nil {
			*nonce, w.nonces[i] = frost.Nonce{}, nil
		}
	}
	w.firstID, w.nonces = w.firstID+uint64(count), w.nonces[count:]
}

// nonceStore enforces I6: a nonce exists only here, in memory, belongs to one link, and can be taken only once.
type nonceStore struct {
	config *Config
	secret [32]byte

	mutex   sync.Mutex
	windows map[peers.Link]*nonceWindow
}

func newNonceStore(config *Config) *nonceStore {
	return &nonceStore{
		config:  config,
		secret:  sha256.Sum256(append([]byte("cuvane-nonce-secret-v1\n"), config.NonceKey.Seed()...)),
		windows: make(map[peers.Link]*nonceWindow),
	}
}

func (s *nonceStore) open(link peers.Link) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// Disjoint ID ranges keep a request that raced with a reconnect from spending a new nonce.
	s.windows[link] = &nonceWindow{firstID: link.ConnectionID << 32}
}

func (s *nonceStore) erase(link peers.Link) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if window := s.windows[link]; window != nil {
		//guard:effect I6 TestDiscardedNoncesAreErased
		window.discard(len(window.nonces))
		//guard:effect I6 TestDiscardedNoncesAreErased
		delete(s.windows, link)
	}
}

// take removes a nonce from the store and returns it, or returns nil.
func (s *nonceStore) take(link peers.Link, id uint64) *frost.Nonce {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	window := s.windows[link]
	//guard:reject I6 TestNonceLeavesOnceAndOnlyOnItsLink only=firstID
	if window == nil || id-window.firstID >= uint64(len(window.nonces)) {
		return nil
	}
	nonce := window.nonces[id-window.firstID]
	//guard:effect I6 TestNonceLeavesOnceAndOnlyOnItsLink
	//guard:effect I6 sim.TestLeaderCannotReuseCommitment group=nonce expect=nonce reuse
	//guard:effect I6 sim.TestRandomLinkFaults group=random-nonce expect=nonce reuse
	window.nonces[id-window.firstID] = nil
	return nonce
}

func (s *nonceStore) generate(requests []nonceRequest) {
	for _, request := range requests {
		nonces := make([]frost.Nonce, request.count)
		// If the random source fails there is no reply, and the coordinator turns to other signers.
		//guard:require I6 TestFailedRandomSourceYieldsNoNonce
		if frost.GenerateNonces(s.config.Random, s.secret, nonces) == nil {
			s.publish(request, nonces)
		}
	}
}

// publish stores nonces and sends their commitments, under one lock so that IDs arrive in order.
func (s *nonceStore) publish(request nonceRequest, nonces []frost.Nonce) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	window := s.windows[request.link]
	if window == nil {
		//guard:effect I6 TestDiscardedNoncesAreErased
		clear(nonces)
		return
	}
	message := &peerproto.Commitments{
		FirstID:     window.firstID + uint64(len(window.nonces)),
		Total:       request.total,
		Commitments: make([]frost.Commitment, len(nonces)),
	}
	for i := range nonces {
		message.Commitments[i] = nonces[i].Commitment()
		window.nonces = append(window.nonces, &nonces[i])
	}
	//guard:effect I7 TestDiscardedNoncesAreErased
	window.discard(max(0, len(window.nonces)-nonceWindowFactor*s.config.NoncePoolSize-MaxNonceBurst))
	s.config.Network.Send(request.link.Peer, 0, message)
}
