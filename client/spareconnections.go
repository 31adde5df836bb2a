package client

import (
	"maps"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// A refresh or a hedge connects to several nodes, and an agent needs only its shard's leader. So every closeDelay after a new
// connection, the router closes its idle ones to each other node that has had no signed call for recentCallAge.
const (
	closeDelay = 500 * time.Millisecond
	// firstCallDelay lets the first call after Connect reuse its connection.
	firstCallDelay = 2 * time.Second
	recentCallAge  = 10 * time.Second
)

// recordLeader keeps the connections to leader until an answer about shard names another one.
func (r *router) recordLeader(shard cluster.Shard, leader *node) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.calledLeaders[shard] != leader {
		r.calledLeaders[shard] = leader
		r.scheduleClose()
	}
}

func (r *router) scheduleClose() {
	if r.isCloseScheduled.CompareAndSwap(false, true) {
		time.AfterFunc(closeDelay, r.closeSpareConnections)
	}
}

// postponeClose keeps all connections until firstCallDelay after resume. It must precede the first connection.
func (r *router) postponeClose() (resume func()) {
	r.isCloseScheduled.Store(true)
	return func() { time.AfterFunc(firstCallDelay, r.closeSpareConnections) }
}

func (r *router) closeSpareConnections() {
	r.isCloseScheduled.Store(false)
	r.mutex.Lock()
	leaders := slices.Collect(maps.Values(r.calledLeaders))
	r.mutex.Unlock()
	for _, target := range r.listNodes() {
		if slices.Contains(leaders, target) {
			continue
		}
		if time.Since(time.Unix(target.calledAt.Load(), 0)) > recentCallAge {
			target.closeIdle()
		}
		if target.connections.CountConnections()+target.uploadConnections.CountConnections() > 0 {
			r.scheduleClose()
		}
	}
}
