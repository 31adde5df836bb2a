package dkls

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/crypto/party"
)

const (
	// A Stock holds the nonces that the demand of stockHorizon needs. An order takes three one-way delays and a tick.
	stockHorizon = 400 * time.Millisecond
	// stockDeviations standard deviations of that demand are added, so that a light load finds nonces too.
	stockDeviations = 3
	// Below minDemand, nothing is ordered. A single payment stays above it for 0.7 times stockHorizon.
	minDemand = 0.5
	// An order without all three tokens counts towards the target for orderTimeoutTicks. That bounds the correlations which
	// a signer can waste by failing orders to less than half of those that payments use.
	orderTimeoutTicks = uint64(time.Second / TickInterval)
	// reserveSize nonces carry a sudden load until the orders for its demand arrive. They are kept for reserveTicks after a
	// call of Stock.Reserve, and ordered only while the pool has minSpareBatches for each signer.
	reserveSize, reserveTicks = 2 * MaxMembers, int(10 * time.Second / TickInterval)
	minSpareBatches           = 4
)

// token is a signer's random name for the nonces that it has stored for one order.
type token [16]byte

// NonceID names one stored nonce of each of three signers. It consists of their tokens, in the order of the signers, and an index.
// A signer never repeats a token and uses each nonce once, so one NonceID yields at most one signature.
type NonceID [party.Threshold*len(token{}) + 1]byte

func (id *NonceID) getToken(rank int) token { return token(id[rank*len(token{}):]) }

func (id *NonceID) getIndex() int { return int(id[len(id)-1]) }

// orderBody is the message that orders Count nonces. Its header has the order's random ID.
type orderBody struct {
	Signers  [party.Threshold]party.NodeID
	KeyEpoch api.KeyEpoch
	Count    uint8
}

// order is the coordinator's state of one first exchange.
type order struct {
	id   digest
	tick uint64
	// tokens has a zero element for each signer that has not stored the nonces, or has erased them.
	tokens           [party.Threshold]token
	count, usedCount int
}

func (o *order) isReady() bool { return !slices.Contains(o.tokens[:], token{}) }

// orderQueue holds the orders for one set of signers and one key epoch, oldest first.
type orderQueue struct {
	signers  [party.Threshold]party.NodeID
	keyEpoch api.KeyEpoch
	orders   []order
	// demand counts the nonces that were asked for, and decays with the time constant stockHorizon.
	demand float64
	// remainingReserveTicks is set by Stock.Reserve.
	remainingReserveTicks int
}

// Stock holds the IDs of the nonces that signers store for the rounds which this node coordinates. It has no secrets, and is
// safe for concurrent use. Its Engine refills it in each tick, for the signers that Take or Reserve has been called with.
type Stock struct {
	mutex  sync.Mutex
	queues []*orderQueue
}

// GetStock returns the Engine's Stock.
func (e *Engine) GetStock() *Stock { return &e.stock }

// Take removes count nonces of signers for a Request of keyEpoch, and returns their IDs. If there are fewer, it returns nil.
func (s *Stock) Take(signers [party.Threshold]party.NodeID, keyEpoch api.KeyEpoch, count int) []NonceID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	q := s.getQueue(signers, keyEpoch)
	if q.demand += float64(count); q.countNonces((*order).isReady) < count {
		return nil
	}
	ids := make([]NonceID, 0, count)
	for i := 0; len(ids) < count; i++ {
		for o := &q.orders[i]; o.isReady() && o.usedCount < o.count && len(ids) < count; o.usedCount++ {
			var id NonceID
			for rank := range o.tokens {
				copy(id[rank*len(token{}):], o.tokens[rank][:])
			}
			id[len(id)-1] = byte(o.usedCount)
			ids = append(ids, id)
		}
	}
	return ids
}

// Reserve has nonces ordered ahead of any demand. Like Take, it ends the use of earlier key epochs' correlations.
func (s *Stock) Reserve(signers [party.Threshold]party.NodeID, keyEpoch api.KeyEpoch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.getQueue(signers, keyEpoch).remainingReserveTicks = reserveTicks
}

func (s *Stock) getQueue(signers [party.Threshold]party.NodeID, keyEpoch api.KeyEpoch) *orderQueue {
	index := slices.IndexFunc(s.queues, func(q *orderQueue) bool { return q.signers == signers && q.keyEpoch == keyEpoch })
	if index < 0 {
		index, s.queues = len(s.queues), append(s.queues, &orderQueue{signers: signers, keyEpoch: keyEpoch})
	}
	return s.queues[index]
}

func (q *orderQueue) countNonces(isCounted func(*order) bool) (count int) {
	for i := range q.orders {
		if o := &q.orders[i]; isCounted(o) {
			count += o.count - o.usedCount
		}
	}
	return count
}

// planOrders adds the orders that bring the queue to its target, and returns them. It orders a quarter of the target at a time,
// or a whole session.
func (q *orderQueue) planOrders(tick uint64, random *generator, hasReserve bool) []order {
	target, start := 0, len(q.orders)
	if q.demand >= minDemand {
		target = int(math.Ceil(q.demand + stockDeviations*math.Sqrt(q.demand)))
	}
	if hasReserve {
		target += reserveSize
	}
	target = min(target, maxStoredNonces/2)
	for missing := target - q.countNonces(func(*order) bool { return true }); missing >= min(MaxMembers, max(1, target/4)); missing -= MaxMembers {
		q.orders = append(q.orders, order{id: random.generateBytes(), tick: tick, count: min(missing, MaxMembers)})
	}
	return q.orders[start:]
}

// orderNonces refills the stock.
func (e *Engine) orderNonces() {
	var messages []Message
	e.stock.mutex.Lock()
	e.stock.queues = slices.DeleteFunc(e.stock.queues, func(q *orderQueue) bool {
		q.orders = slices.DeleteFunc(q.orders, func(o order) bool {
			return o.usedCount == o.count || !o.isReady() && e.tickCount-o.tick > orderTimeoutTicks
		})
		if e.canOrderFrom(q.signers) {
			for _, o := range q.planOrders(e.tickCount, e.random, q.remainingReserveTicks > 0 && e.hasSpareCorrelations(q.signers)) {
				body, _ := binary.Append(nil, binary.BigEndian, orderBody{q.signers, q.keyEpoch, uint8(o.count)}) // Its size is fixed.
				for _, signer := range q.signers {
					messages = append(messages, Message{To: signer, Data: newPacket(kindOrder, o.id, body)})
				}
			}
		}
		q.demand *= 1 - TickInterval.Seconds()/stockHorizon.Seconds()
		q.remainingReserveTicks = max(q.remainingReserveTicks-1, 0)
		return len(q.orders) == 0 && q.demand < minDemand && q.remainingReserveTicks == 0
	})
	e.stock.mutex.Unlock()
	for _, message := range messages {
		e.sendStockPacket(message.To, message.Data)
	}
}

// canOrderFrom is false while sessions wait for correlations, because an order would delay them.
func (e *Engine) canOrderFrom(signers [party.Threshold]party.NodeID) bool {
	return !slices.ContainsFunc(signers[:], func(node party.NodeID) bool {
		p := e.peers[node]
		return node != e.self && (p == nil || len(p.waiting) > 0)
	})
}

// hasSpareCorrelations is false while replacements would take oblivious transfers.
func (e *Engine) hasSpareCorrelations(signers [party.Threshold]party.NodeID) bool {
	return !slices.ContainsFunc(signers[:], func(node party.NodeID) bool {
		return node != e.self && (e.supplier.CountCurrentBatches(node) < minSpareBatches || !e.supplier.HasContributors(node))
	})
}

// visitOrders calls visit with each order that has signer, and with that signer's token.
func (s *Stock) visitOrders(signer party.NodeID, visit func(*order, *token)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, q := range s.queues {
		if rank := slices.Index(q.signers[:], signer); rank >= 0 {
			for i := range q.orders {
				visit(&q.orders[i], &q.orders[i].tokens[rank])
			}
		}
	}
}

func (s *Stock) removeSigner(signer party.NodeID) {
	s.visitOrders(signer, func(o *order, _ *token) { o.usedCount = o.count })
}

// sendStockPacket also delivers the messages between this node's two roles.
func (e *Engine) sendStockPacket(to party.NodeID, p packet) {
	if to == e.self {
		_ = e.handleStockPacket(to, p) // An order that this node refuses times out, as another signer's does.
	} else if e.peers[to] != nil {
		e.sendPacket(to, p)
	}
}

func (e *Engine) handleStockPacket(from party.NodeID, p packet) error {
	if p.getKind() == kindOrder {
		return e.acceptOrder(from, p)
	}
	received := token(p.getBody())
	e.stock.visitOrders(from, func(o *order, current *token) {
		if p.getKind() == kindToken && o.id == p.getID() {
			*current = received
		} else if p.getKind() == kindWithdrawal && *current == received {
			*current = token{}
		}
	})
	return nil
}
