package server

import (
	"hash/maphash"
	"sync"
	"time"
)

const (
	// flowSlotCount is the number of in-flight counters for businesses, and for their members. Flows
	// that hash to one slot share it, so memory does not depend on the IDs that callers send.
	flowSlotCount = 1 << 14
	// shareFactor is how many times the unused capacity one flow may hold.
	shareFactor = 4
)

var flowSeed = maphash.MakeSeed()

// flow names the counters of a business and of one wallet or key in it.
type flow struct{ business, member uint16 }

func newFlow[T comparable](business string, member T) flow {
	businessHash := maphash.String(flowSeed, business)
	return flow{uint16(businessHash % flowSlotCount), uint16((businessHash ^ maphash.Comparable(flowSeed, member)) % flowSlotCount)}
}

// gate bounds the calls in flight, and shares that bound fairly.
//
// A business may hold shareFactor times the capacity that is still unused, and a member of it
// shareFactor times what its business may still take. So one flow alone can use three quarters of
// the limit, heavy flows converge on equal shares, and a light flow finds room that they cannot take.
type gate struct {
	limit int
	// controller lowers the limits during an overload. It is nil for a gate with a fixed limit.
	controller *controller

	mutex               sync.Mutex
	inFlight            int
	businesses, members [flowSlotCount]int32
	// heaviestMember has the most calls in flight, or had them when it was limited as a runaway.
	heaviestMember uint16
}

// ticket is one admitted call, or the reason for shedding one.
type ticket struct {
	gate       *gate
	flow       flow
	admittedAt time.Time

	// isRunaway marks a call that the runawayLimiter shed.
	isRunaway bool
}

func (g *gate) admit(f flow, now time.Time) (ticket, bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	memberCount := int(g.members[f.member])
	if g.controller != nil && g.controller.recordArrival(now, g.inFlight, memberCount, f.member == g.heaviestMember) {
		return ticket{isRunaway: true}, false
	}
	limit, memberLimit := g.getLimitsLocked()
	// When the limits fall, one runaway wallet's backlog must not shut out the others while it drains.
	excess := max(int(g.members[g.heaviestMember])-memberLimit, 0)
	businessRoom := shareFactor*(limit-g.inFlight+excess) - int(g.businesses[f.business])
	if memberCount >= min(shareFactor*businessRoom, memberLimit) {
		return ticket{}, false
	}
	g.inFlight++
	g.businesses[f.business]++
	if g.members[f.member]++; g.members[f.member] > g.members[g.heaviestMember] && !g.isLimitingRunawayLocked() {
		g.heaviestMember = f.member
	}
	return ticket{gate: g, flow: f, admittedAt: now}, true
}

func (g *gate) isLimitingRunawayLocked() bool {
	return g.controller != nil && g.controller.runaway.limit > 0
}

func (g *gate) getLimitsLocked() (limit, memberLimit int) {
	if g.controller == nil || !g.controller.isOverloaded {
		return g.limit, maxMemberLimit
	}
	limit, memberLimit = g.controller.computeLimits()
	return min(limit, g.limit), memberLimit
}

// release ends the call. isCompleted is false for a timeout or a rejection, whose duration says
// nothing about capacity.
func (t ticket) release(isCompleted bool, now time.Time) {
	g := t.gate
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.controller != nil && isCompleted {
		g.controller.recordCompletion(now, g.inFlight, now.Sub(t.admittedAt))
	}
	g.inFlight--
	g.businesses[t.flow.business]--
	g.members[t.flow.member]--
}

func (g *gate) describe() (inFlight, limit int, isOverloaded bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.controller.advance(time.Now(), g.inFlight)
	limit, _ = g.getLimitsLocked()
	return g.inFlight, limit, g.controller.isOverloaded
}
