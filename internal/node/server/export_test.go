package server

import (
	"strings"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/node/admission"
)

// The names that the external tests need.
var AppendSignedPayment = appendSignedPayment

// IsRaceBuild says that the race detector is on.
var IsRaceBuild bool

const MemoryShare = memoryWindow / admission.TenantsPerWindow

// ListRoutes returns each route as its method and path.
func ListRoutes() (names []string) {
	for i := range routes {
		names = append(names, routes[i].method+" "+routes[i].path)
	}
	return names
}

// FillWindow makes every new call wait until release is called.
func (s *Server) FillWindow() (release func()) { return fillQueue(s.queues.calls) }

func (s *Server) FillBasePayments() (release func()) { return fillQueue(s.queues.basePayments) }

func (s *Server) GetBasePaymentLimit() int {
	return s.queues.basePayments.GetStatus().Window / basePaymentCost
}

func fillQueue(queue *admission.Queue) (release func()) {
	ticket, _ := queue.Admit(admission.Request{Tenant: 1, Cost: 1 << 40}, time.Now().Add(time.Minute))
	return ticket.Release
}

func (s *Server) GetLargeBodyBytes() int { return s.memory.anonymousBodies.GetStatus().RunningCost }

func (s *Server) GetUnreadResponseBytes() int { return s.memory.responses.GetStatus().RunningCost }

func (s *Server) GetCallWindow() int { return s.queues.calls.GetStatus().Window }

func (s *Server) CountHeldPolls() int { return s.queues.heldPolls.GetStatus().RunningCost }

// ListSeedMessages returns a reply, and a forwarded call for each route.
func ListSeedMessages() [][]byte {
	messages := [][]byte{appendReply(nil, 1, &overloadedResponse), appendRuleQuery(nil, 1, &ruleQuery{business: "acme", wallet: "travel"})}
	for i := range routes {
		target := strings.NewReplacer("{", "", "}", "").Replace(routes[i].path)
		messages = append(messages, appendCall(nil, 1, true, callTimeout, &call{method: routes[i].method, target: target}))
	}
	return messages
}

func (s *Server) CountWaitingCalls() int { return s.queues.calls.GetStatus().WaitingCost / callCost }

func (s *Server) FillPages() (release func()) { return fillQueue(s.queues.pages) }

func (s *Server) FillEdits() (release func()) { return fillQueue(s.queues.edits) }

func (s *Server) CountWaitingPages() int { return s.queues.pages.GetStatus().WaitingCost }

func (s *Server) FillLists() (release func()) { return fillQueue(s.queues.lists) }

const KeyBatchShare = maxRunningKeyBatches / admission.TenantsPerWindow

// WatchPayment starts the watch of a poll by key. isWoken reports whether its wait ends before the timeout.
func (s *Server) WatchPayment(key api.Key, business, wallet, requestID string) (isWoken func() bool) {
	watch := s.watchTopics(&call{key: key, business: business, wallet: wallet, requestID: requestID}, new(reader))
	return func() bool {
		holdEnd := time.Now().Add(3 * time.Second)
		s.awaitChange(watch, holdEnd)
		return time.Now().Before(holdEnd)
	}
}

const RoleLifetime = roleLifetime

const RotationShare = rotationShare

func (s *Server) FillRotations() (release func()) { return fillQueue(s.queues.rotations) }

func (s *Server) GetWaitingRotationCost() int { return s.queues.rotations.GetStatus().WaitingCost }
