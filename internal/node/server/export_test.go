package server

import (
	"strings"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/intake"
)

// The names that the external tests need.
var AppendSignedPayment = appendSignedPayment

// IsRaceBuild says that the race detector is on.
var IsRaceBuild bool

const MemoryShare = memoryWindow / intake.BusinessesPerWindow

// ListRoutes returns each route as its method and path.
func ListRoutes() (names []string) {
	for i := range routes {
		names = append(names, routes[i].method+" "+routes[i].path)
	}
	return names
}

// FillReads makes every new read of one object wait until release is called.
func (s *Server) FillReads() (release func()) { return s.fillResource(intake.Reads) }

func (s *Server) fillResource(resource intake.Resource) (release func()) {
	held, _ := s.acquire(new(call), intake.Claim{Resource: resource, Cost: 1 << 40}, time.Now().Add(time.Minute))
	return held.release
}

func (s *Server) getCosts(resource intake.Resource) (costs struct{ waiting, running int }) {
	costs.waiting, costs.running = s.config.Backend.GetIntake().GetClaimCosts(resource)
	return costs
}

func (b *budget[Owner]) getUsedSize() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.usedSize
}

func (s *Server) GetLargeBodyBytes() int { return s.memory.anonymousBodies.getUsedSize() }

// FillBodies uses up the budgets that the connections of host share for large bodies.
func (s *Server) FillBodies(host string) {
	s.memory.bodies.tryReserve(memoryWindow, memoryWindow, 1, host)
	s.memory.anonymousBodies.tryReserve(memoryWindow, memoryWindow, 1, host)
}

func (s *Server) FillPublicResponses() (release func()) {
	return s.fillResource(intake.PublicResponses)
}

func (s *Server) GetUnreadResponseBytes() int { return s.memory.responses.getUsedSize() }

// CountHeldPolls includes the running reads of events.
func (s *Server) CountHeldPolls() int { return s.getCosts(intake.Polls).running }

// ListSeedMessages returns a reply, and a forwarded call for each route.
func ListSeedMessages() [][]byte {
	messages := [][]byte{appendReply(nil, 1, &overloadedResponse), appendRuleQuery(nil, 1, &ruleQuery{business: "acme", wallet: "travel"})}
	for i := range routes {
		target := strings.NewReplacer("{", "", "}", "").Replace(routes[i].path)
		messages = append(messages, appendCall(nil, 1, true, callTimeout, &call{method: routes[i].method, target: target}))
	}
	return messages
}

func (s *Server) FillPages() (release func()) { return s.fillResource(intake.LargeResponses) }

func (s *Server) CountWaitingPages() int { return s.getCosts(intake.LargeResponses).waiting }

func (s *Server) FillLists() (release func()) { return s.fillResource(intake.Lists) }

var KeyBatchShare = intake.KeyBatches.GetShare()

// WatchPayment starts the watch of a poll by key. isWoken reports whether its wait ends before the timeout.
func (s *Server) WatchPayment(key api.Key, business, wallet, requestID string) (isWoken func() bool) {
	watch := s.watchTopics(&call{key: key, business: business, wallet: wallet, requestID: requestID}, new(reader))
	return func() bool {
		holdEnd := time.Now().Add(3 * time.Second)
		awaitChange(s.stopping, watch, holdEnd)
		return time.Now().Before(holdEnd)
	}
}

var RotationShare = intake.Rotations.GetShare()

func (s *Server) FillRotations() (release func()) { return s.fillResource(intake.Rotations) }

func (s *Server) GetWaitingRotationCost() int { return s.getCosts(intake.Rotations).waiting }
