package supply

import "github.com/cuvane/cuvane/internal/crypto/party"

// maxOrdersPerPeer bounds a peer's unfinished orders at a contributor (S8). With one node for each
// operator, an honest peer has at most 6·maxRuns.
const maxOrdersPerPeer = 512

// orderKey includes both ends, so that no third node can join Alice's seeds with its own (S2).
type orderKey struct {
	alice, bob party.NodeID
	label      label
}

// order holds the orders of one run. alice or bob is nil until that end's order has arrived.
type order struct {
	alice, bob *peer
	seeds      contributorSeeds
	aliceLabel label
	startTick  uint64
}

func (s *Supplier) handleBobOrder(from *peer, content body) {
	key := orderKey{label: content.readField(), alice: content.readNode(), bob: from.node}
	//guard:require S2 TestContributorUsesAnOrderOnce only=o.bob
	if o := s.openOrder(from, key); o != nil && o.bob == nil {
		from.orderCount++
		o.bob, o.seeds.b = from, [2]seed{content.readField(), content.readField()}
		s.executeOrder(key, o)
	}
}

func (s *Supplier) handleAliceOrder(from *peer, content body) {
	key := orderKey{label: content.readField(), bob: content.readNode(), alice: from.node}
	//guard:require S2 TestContributorUsesAnOrderOnce only=o.alice
	if o := s.openOrder(from, key); o != nil && o.alice == nil {
		from.orderCount++
		o.alice, o.seeds.a = from, [2]seed{content.readField(), content.readField()}
		o.seeds.z, o.aliceLabel = content.readField(), content.readField()
		s.executeOrder(key, o)
	}
}

// openOrder returns the table's entry for key, or nil if from has too many orders. It also refuses two ends
// of one operator, which could otherwise order 49 KB contributions at will with 264 bytes each.
func (s *Supplier) openOrder(from *peer, key orderKey) *order {
	//guard:reject S8 TestPeerStateIsBounded TestContributorRequiresEndsOfTwoOperators
	if from.orderCount >= maxOrdersPerPeer || key.alice.Operator() == key.bob.Operator() {
		return nil
	}
	if s.orders[key] == nil {
		s.orders[key] = &order{startTick: s.tickCount}
	}
	return s.orders[key]
}

// executeOrder is step 3, once both orders are present.
func (s *Supplier) executeOrder(key orderKey, o *order) {
	//guard:reject S2 TestContributorUsesAnOrderOnce
	if o.alice == nil || o.bob == nil {
		return
	}
	// Two contributions for the same seeds of Alice and different seeds of Bob would reveal a to Bob.
	//guard:effect S2 TestExecutedOrderHasLeftTheTable
	delete(s.orders, key)
	var message []byte
	s.config.Host.StartJob(key.bob, func() {
		var rest []byte
		message, rest = newMessage(kindContribution, key.label[:], encodeNode(key.alice))
		computeContribution(rest, &o.seeds)
	}, func() {
		s.config.Host.Send(key.bob, message)
		s.sendMessage(key.alice, kindAcknowledgement, o.aliceLabel[:], encodeNode(key.bob))
		o.erase()
	})
}

func (s *Supplier) expireOrders() {
	for key, o := range s.orders {
		if s.hasExpired(o.startTick) {
			delete(s.orders, key)
			o.erase()
		}
	}
}

func (o *order) erase() {
	for _, sender := range [...]*peer{o.alice, o.bob} {
		if sender != nil {
			sender.orderCount--
		}
	}
	*o = order{}
}
