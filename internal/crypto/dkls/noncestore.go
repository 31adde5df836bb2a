package dkls

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/crypto/party"
	"github.com/cuvane/cuvane/internal/lib/bufferpool"
)

// maxStoredNonces bounds the nonces that a signer stores or prepares for the coordinators of one operator. They take about 10 MB.
const maxStoredNonces = 8192

var storedNoncePool bufferpool.Pool[signing]

// nonceTerms restricts the sessions that may use a stored nonce.
type nonceTerms struct {
	coordinator party.NodeID
	signers     [party.Threshold]party.NodeID
	// keyEpoch is the latest epoch whose shares the nonce's correlations may be used with (K5).
	keyEpoch api.KeyEpoch
}

// nonceClaim names the stored nonces of a session, one for each of its members.
type nonceClaim struct {
	nonceTerms
	ids []NonceID
}

// storedOrder is a signer's state of one first exchange. It exists only in memory (I6).
type storedOrder struct {
	nonceTerms
	id digest
	// nonces has a nil element for each used one.
	nonces         []*signing
	remainingCount int
	lastUseTick    uint64
}

// nonceStore holds the orders of one operator's coordinators.
type nonceStore struct {
	orders map[token]*storedOrder
	// nonceCount includes the orders whose exchange still runs.
	nonceCount int
	// sweepTick limits the search for unused orders to one in each tick.
	sweepTick uint64
}

// acceptOrder starts round 1 in a session whose members have no wallet and no message.
func (e *Engine) acceptOrder(coordinator party.NodeID, p packet) error {
	var body orderBody
	if _, err := binary.Decode(p.getBody(), binary.BigEndian, &body); err != nil {
		return err
	}
	id := p.getID()
	request := &Request{
		SessionID: SessionID(hashValues("order", encodeIndex(coordinator), id[:], encodeIndex(uint64(body.KeyEpoch)))),
		Signers:   body.Signers, KeyEpoch: body.KeyEpoch, Members: make([]Member, body.Count),
	}
	for i := range request.Members {
		request.Members[i].Position = uint8(i)
	}
	if err := request.validate(e.self); err != nil {
		return err
	}
	//guard:reject K5 TestOrderOfALaterEpochIsRefused
	if body.KeyEpoch > e.keyEpoch {
		return fmt.Errorf("dkls: order has key epoch %d, expected at most %d", body.KeyEpoch, e.keyEpoch)
	}
	store, count := &e.stores[coordinator.Operator()], len(request.Members)
	//guard:reject I7 TestStoredNoncesAreBounded
	if !e.reserveNonces(store, count) {
		return wrapPeerError(coordinator, ErrOverloaded)
	}
	var (
		session *Session
		err     error
		seed    = e.random.generateBytes()
	)
	e.output.Jobs = append(e.output.Jobs, &Job{
		Owner: coordinator.Operator(),
		run: func() {
			session, err = NewSession(e.self, request, bytes.NewReader(seed[:]))
			clear(seed[:])
		},
		complete: func() {
			if err == nil {
				session.order = &storedOrder{nonceTerms: nonceTerms{coordinator, body.Signers, body.KeyEpoch}, id: id}
				err = e.Start(session)
			}
			if err != nil {
				store.nonceCount -= count
			}
		},
	})
	return nil
}

// reserveNonces makes room by erasing the orders that have been unused for Timeout, which may belong to rounds that never arrived. It
// keeps newer ones, so lost rounds waste at most maxStoredNonces in each Timeout. A dishonest node can fail its orders, and so waste more.
func (e *Engine) reserveNonces(store *nonceStore, count int) bool {
	if store.nonceCount+count > maxStoredNonces && store.sweepTick != e.tickCount {
		store.sweepTick = e.tickCount
		e.eraseOrders(store, func(o *storedOrder) bool { return e.tickCount-o.lastUseTick > timeoutTicks })
	}
	if store.nonceCount+count > maxStoredNonces {
		return false
	}
	store.nonceCount += count
	return true
}

// finishOrder stores the nonces of s if round 1 has succeeded for all of them.
func (e *Engine) finishOrder(s *Session, cause error) {
	o := s.order
	store := &e.stores[o.coordinator.Operator()]
	for i := range s.members {
		cause = cmp.Or(cause, s.members[i].result.Err)
	}
	//guard:reject I6 TestOrderWithAFailedNonceIsNotStored
	if cause != nil {
		store.nonceCount -= len(s.members)
		return
	}
	o.nonces, o.remainingCount, o.lastUseTick = make([]*signing, len(s.members)), len(s.members), e.tickCount
	for i := range s.members {
		o.nonces[i] = storedNoncePool.Acquire()
		*o.nonces[i] = s.members[i]
	}
	var name token
	//guard:effect I3 TestRepeatedOrderGetsNewTokens
	copy(name[:], new(e.random.generateBlock())[:])
	if store.orders == nil {
		store.orders = map[token]*storedOrder{}
	}
	store.orders[name] = o
	e.sendStockPacket(o.coordinator, newPacket(kindToken, o.id, name[:]))
}

// takeNonces moves the claimed nonces into the members of s. It takes all that it finds, even if one is missing.
func (e *Engine) takeNonces(s *Session) (err error) {
	claim := s.claim
	if !claim.coordinator.IsValid() {
		return fmt.Errorf("dkls: coordinator %v is not valid", claim.coordinator)
	}
	store, rank := &e.stores[claim.coordinator.Operator()], slices.Index(claim.signers[:], e.self)
	var withdrawn token
	for i := range claim.ids {
		name, index := claim.ids[i].getToken(rank), claim.ids[i].getIndex()
		o := store.orders[name]
		if o == nil && name != withdrawn { // The coordinator has missed the withdrawal.
			withdrawn = name
			e.sendStockPacket(claim.coordinator, newPacket(kindWithdrawal, digest{}, name[:]))
		}
		if o == nil || index >= len(o.nonces) || o.nonces[index] == nil || !o.allowsTerms(&claim.nonceTerms) {
			err = fmt.Errorf("dkls: position %d: %w", i, ErrUnknownNonce)
			continue
		}
		s.members[i].adoptNonce(o.nonces[index])
		o.lastUseTick = e.tickCount
		//guard:effect I6 TestStoredNonceSignsOnce
		//guard:effect I6 TestDishonestCoordinatorOfStoredNoncesGetsNoBanAndNoSecondUse
		store.eraseNonce(name, index)
	}
	return err
}

func (t *nonceTerms) allowsTerms(claimed *nonceTerms) bool {
	//guard:require I6 TestStoredNonceKeepsItsTerms
	return claimed.coordinator == t.coordinator && claimed.signers == t.signers && claimed.keyEpoch <= t.keyEpoch
}

func (s *nonceStore) eraseNonce(name token, index int) {
	o := s.orders[name]
	storedNoncePool.Release(o.nonces[index])
	o.nonces[index] = nil
	s.nonceCount--
	if o.remainingCount--; o.remainingCount == 0 {
		delete(s.orders, name)
	}
}

// eraseNoncesWith erases the orders of which node is the coordinator or a signer.
func (e *Engine) eraseNoncesWith(node party.NodeID) {
	for i := range e.stores {
		e.eraseOrders(&e.stores[i], func(o *storedOrder) bool { return o.coordinator == node || slices.Contains(o.signers[:], node) })
	}
}

// eraseOrders erases the selected orders and tells their coordinators, in the order of the tokens.
func (e *Engine) eraseOrders(store *nonceStore, isSelected func(*storedOrder) bool) {
	names := slices.DeleteFunc(slices.Collect(maps.Keys(store.orders)), func(name token) bool { return !isSelected(store.orders[name]) })
	slices.SortFunc(names, func(a, b token) int { return bytes.Compare(a[:], b[:]) })
	for _, name := range names {
		o := store.orders[name]
		for index, nonce := range o.nonces {
			if nonce != nil {
				store.eraseNonce(name, index)
			}
		}
		e.sendStockPacket(o.coordinator, newPacket(kindWithdrawal, digest{}, name[:]))
	}
}
