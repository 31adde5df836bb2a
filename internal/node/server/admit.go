package server

import (
	"math"
	"net/http"
	"sync"
	"time"

	"github.com/cuvane/cuvane/internal/core/intake"
)

// Package intake admits the commands. This file bounds the resources that a call holds outside the core.

const (
	maxRunningReads = 3072
	maxHeldPolls    = 32768
	// maxRunningLists bounds the calls that hold a snapshot or wait for one.
	maxRunningLists = 256
	// businessesPerWindow is the number of businesses that it takes to fill a semaphore.
	businessesPerWindow = 3
	// maxAdmissionDelay is the longest time for which a call waits at one semaphore.
	maxAdmissionDelay = 1500 * time.Millisecond
)

type semaphores struct {
	// Each read starts in one of these three.
	reads, lists, polls semaphore
	// edits counts the large bodies that are being parsed, and pages the large responses being built.
	edits, pages semaphore
	// creations counts the key batches of running wallet creations, and rotations the cost of running agent rotations.
	creations, rotations semaphore
}

func (s *semaphores) initialize() {
	s.reads.window, s.lists.window, s.polls.window = maxRunningReads, maxRunningLists, maxHeldPolls
	s.edits.window, s.pages.window = businessesPerWindow, businessesPerWindow
	s.creations.window, s.rotations.window = businessesPerWindow*keyBatchShare, businessesPerWindow*rotationShare
}

// A semaphore makes goroutines wait in an intake.Queue with a fixed window.
type semaphore struct {
	mutex  sync.Mutex
	window int
	queue  intake.Queue[chan struct{}]
}

type waiter = intake.Item[chan struct{}]

// newWaiter lets a business's calls take turns by key, so that an agent cannot delay its admin. c.key must have a role.
func (s *Server) newWaiter(c *call, cost int) *waiter {
	caller := s.readers.HashCaller(c.key, c.business, "")
	return &waiter{Path: intake.Path{1: caller.Business, 2: caller.Role}, Cost: cost}
}

func (s *semaphore) startWaitersAndUnlock() {
	shares := intake.Shares{math.MaxInt, 1.0 / (businessesPerWindow - 1), math.MaxInt}
	for w := s.queue.Take(s.window, shares); w != nil; w = s.queue.Take(s.window, shares) {
		w.Value <- struct{}{}
	}
	s.mutex.Unlock()
}

// acquire waits for w's turn, at most until deadline.
func (s *semaphore) acquire(w *waiter, deadline time.Time) (_ ticket, isAcquired bool) {
	w.Value = make(chan struct{}, 1)
	s.mutex.Lock()
	s.queue.Push(w, 0)
	s.startWaitersAndUnlock()
	select {
	case <-w.Value:
	case <-time.After(min(time.Until(deadline), maxAdmissionDelay)):
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if len(w.Value) == 0 {
			s.queue.Remove(w)
			return ticket{}, false
		}
	}
	return ticket{s, w}, true
}

// A ticket is a call's part of a semaphore. The zero value holds nothing.
type ticket struct {
	semaphore *semaphore
	waiter    *waiter
}

func (t *ticket) release() { t.releaseWithPenalty(0) }

// releaseWithPenalty frees the window for other businesses at once, but leaves the cost in its own business's share for
// penalty. That limits the rate of work that outlasts the call, such as bytes to replicate.
func (t *ticket) releaseWithPenalty(penalty time.Duration) {
	s := t.semaphore
	if t.semaphore = nil; s == nil {
		return
	}
	s.mutex.Lock()
	defer s.startWaitersAndUnlock()
	if penalty >= time.Millisecond { // A timer would take longer than a smaller one.
		removePenalty := s.queue.AddPenalty(t.waiter)
		time.AfterFunc(penalty, func() {
			s.mutex.Lock()
			defer s.startWaitersAndUnlock()
			removePenalty()
		})
	}
	s.queue.Release(t.waiter)
}

// admitRead runs an authentic read in its turn. The keys whose role is not known yet share one business's part, by connection.
func (s *Server) admitRead(c *call) response {
	resource := &s.semaphores.reads
	if c.hold > 0 || c.getRoute().isFeed {
		resource = &s.semaphores.polls
	} else if c.getRoute().isList {
		resource = &s.semaphores.lists
	}
	w, caller := s.newWaiter(c, 1), s.readers.HashCaller(c.key, c.business, "")
	if !s.readers.Contains(caller) {
		w.Path = intake.Path{2: c.source.GetID()}
	}
	var isAcquired bool
	if c.ticket, isAcquired = resource.acquire(w, c.deadline); !isAcquired {
		return overloadedResponse
	}
	defer c.ticket.release()
	answer := s.read(c)
	if isCompleted(answer.status) || answer.status == http.StatusForbidden {
		s.readers.Update(caller, isCompleted(answer.status))
	}
	return answer
}
