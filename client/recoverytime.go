package client

import (
	"fmt"
	"maps"
	"net/http"
	"sync"

	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

// recoveryTimes holds the api.HeaderRecoveryTime of each recovered shard. A time only rises.
type recoveryTimes struct {
	mutex   sync.RWMutex
	byShard map[int]uint64
	// adoptionMutex is held while onRecovery, which is Config.OnRecovery, runs.
	adoptionMutex sync.Mutex
	onRecovery    func(map[int]uint64)
}

func (r *recoveryTimes) getTime(shard cluster.Shard) uint64 {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.byShard[int(shard)]
}

func (r *recoveryTimes) raiseTime(shard int, recoveryTime uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byShard == nil {
		r.byShard = make(map[int]uint64)
	}
	r.byShard[shard] = max(r.byShard[shard], recoveryTime)
}

// adoptTime is raiseTime for a verified recovery. It calls onRecovery first, so that no call names a time that is not stored.
func (r *recoveryTimes) adoptTime(shard cluster.Shard, recoveryTime uint64) {
	r.adoptionMutex.Lock()
	defer r.adoptionMutex.Unlock()
	if r.onRecovery != nil && recoveryTime > r.getTime(shard) {
		times := make(map[int]uint64)
		maps.Copy(times, r.cloneTimes())
		times[int(shard)] = recoveryTime
		r.onRecovery(times)
	}
	r.raiseTime(int(shard), recoveryTime)
}

func (r *recoveryTimes) cloneTimes() map[int]uint64 {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return maps.Clone(r.byShard)
}

// GetRecoveryTimes returns the time of the latest recovery that c has verified, for each shard that has had one. Store it, and
// pass it to the next [Connect] as Config.RecoveryTimes. c accepts no answer from a log that lacks those recoveries.
func (c *Client) GetRecoveryTimes() map[int]uint64 { return c.recoveryTimes.cloneTimes() }

// hasShard reports whether the caller knows which shard answers the call.
func (request *call) hasShard() bool { return len(request.ids) > 0 || request.hasShardCursor }

// adoptRecovery verifies the api.RecoveryProof in the answer to request, if it has one. isOutdated says that the
// session now knows a later recovery than request names, so the answer may be from an earlier log.
func (c *Client) adoptRecovery(request *requestCopy, answer *response) (isOutdated bool, err error) {
	if !request.hasShard() {
		return false, nil
	}
	var problem api.Problem
	if answer.status == http.StatusServiceUnavailable && json.Unmarshal(answer.body, &problem) == nil &&
		problem.Recovery != nil && problem.Recovery.Time > c.recoveryTimes.getTime(request.shard) {
		proof := problem.Recovery
		err := c.manifests.chain.Load().VerifyReceipt(request.shard, api.HashRecoveryLeaf(proof.Time), &proof.Receipt)
		//guard:reject I3 TestNodeCannotInventARecoveryTime
		if err != nil {
			c.followEpoch(answer.node, err)
			return false, fmt.Errorf("%s: the proof of recovery time %d is invalid: %w", answer.node.url, proof.Time, err)
		}
		c.recoveryTimes.adoptTime(request.shard, proof.Time)
	}
	return c.recoveryTimes.getTime(request.shard) > request.recoveryTime, nil
}
