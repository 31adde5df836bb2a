package intake

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/replica"
)

// Resource is something other than a command's run for which calls take turns. Its window is fixed.
type Resource int

// The resources. Each read starts with one of the first three.
const (
	Reads Resource = iota
	// Lists counts the calls that hold a snapshot.
	Lists
	Polls
	// LargeBodies counts those that are being parsed, and LargeResponses those that are being built.
	LargeBodies
	LargeResponses
	// KeyBatches counts those of running wallet creations. A share is what one shard generates in about 1 s at a round trip of 70 ms.
	KeyBatches
	// Rotations has the unit of ledger.ChangeCost.
	Rotations
	// LargeFreezes counts the policies that running freezes may store, in units of about 16 KiB.
	LargeFreezes
	// PublicResponses counts the answers that are being built for callers without a key.
	PublicResponses
)

// BusinessesPerWindow is the number of businesses that it takes to use all of a resource.
const BusinessesPerWindow = 3

const (
	maxClaimWait = 1500 * time.Millisecond
	// A key whose claim was shed keeps its turn for savedTurnLifetime, which covers a client's retry.
	savedTurnLifetime = 10 * time.Second
)

var resourceWindows = [...]int{
	Reads: 3072, Lists: 256, Polls: 32768, LargeBodies: 3, LargeResponses: 3, KeyBatches: 192, Rotations: 768, LargeFreezes: 768, PublicResponses: 48,
}

// GetShare returns the running cost from which a business's next Claim waits.
func (r Resource) GetShare() int { return resourceWindows[r] / BusinessesPerWindow }

// A Claim is an authentic call's part of a Resource. A business's claims take turns by key, so that an agent cannot delay its admin.
type Claim struct {
	Resource Resource
	// Cost and Order are those of an Item.
	Cost     int
	Order    int64
	Key      api.Key
	Business string
	// Source is zero if Key is known to have a role. Otherwise the claim counts against it until Intake.RecordRole.
	Source  Source
	Timeout time.Duration
	// HandleTurn is called once, and must neither block nor call the Intake. A claim that has started needs Intake.Release.
	HandleTurn func(hasStarted bool)

	item     Item[*Claim]
	deadline time.Duration
}

type penalty struct {
	end    time.Duration
	remove func()
}

type claimant struct {
	resource Resource
	path     Path
}

// savedTurns holds the Item.Turn of the keys whose claims were shed. Without it, a key would start at the end of the
// round robin with each retry, and never get a turn if one round takes longer than maxClaimWait.
type savedTurns struct {
	// current becomes previous at rotateAt.
	current, previous map[claimant]uint64
	rotateAt          time.Duration
}

func (t *savedTurns) takeTurn(key claimant) uint64 {
	turn := cmp.Or(t.current[key], t.previous[key])
	delete(t.current, key)
	delete(t.previous, key)
	return turn
}

func (t *savedTurns) expireTurns(now time.Duration) {
	if now >= t.rotateAt {
		t.current, t.previous, t.rotateAt = make(map[claimant]uint64), t.current, now+savedTurnLifetime
	}
}

// Acquire queues claim.
func (in *Intake) Acquire(claim *Claim) {
	caller := in.roles.HashCaller(claim.Key, claim.Business, "")
	claim.item = Item[*Claim]{Value: claim, Path: Path{1: caller.Business, 2: caller.Role}, Cost: claim.Cost, Order: claim.Order}
	if claim.Source != (Source{}) && !in.roles.Contains(caller) {
		claim.item.Path = Path{2: claim.Source.GetID()}
	}
	claim.deadline = in.config.GetMonotonicTime() + min(claim.Timeout, maxClaimWait)
	in.mutex.Lock()
	defer in.mutex.Unlock()
	claim.item.Turn = in.savedTurns.takeTurn(claimant{claim.Resource, claim.item.Path})
	in.claims[claim.Resource].Push(&claim.item, 0)
	in.startClaims(claim.Resource)
}

// RecordRole takes the ledger's answer to a read.
func (in *Intake) RecordRole(key api.Key, business string, isAccepted bool) {
	in.roles.Update(in.roles.HashCaller(key, business, ""), isAccepted)
}

// Release frees the window for other businesses at once, but leaves the cost in its own business's share for
// penaltyTime. That limits the rate of work that outlasts the call, such as bytes to send.
func (in *Intake) Release(claim *Claim, penaltyTime time.Duration) {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	queue := &in.claims[claim.Resource]
	if penaltyTime -= replica.TickInterval / 2; penaltyTime > 0 { // It ends at the nearest tick.
		in.penalties = append(in.penalties, penalty{in.config.GetMonotonicTime() + penaltyTime, queue.AddPenalty(&claim.item)})
	}
	queue.Release(&claim.item)
	in.startClaims(claim.Resource)
}

// GetClaimCosts returns the total costs of the waiting claims on resource, and of the running ones.
func (in *Intake) GetClaimCosts(resource Resource) (waitingCost, runningCost int) {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	return in.claims[resource].GetCosts()
}

func (in *Intake) startClaims(resource Resource) {
	queue, window, shares := &in.claims[resource], resourceWindows[resource], Shares{math.MaxInt, 1.0 / (BusinessesPerWindow - 1), math.MaxInt}
	for item := queue.Take(window, shares); item != nil; item = queue.Take(window, shares) {
		item.Value.HandleTurn(true)
	}
}

func (in *Intake) tickClaims(now time.Duration) {
	in.penalties = slices.DeleteFunc(in.penalties, func(p penalty) bool {
		if now >= p.end {
			p.remove()
		}
		return now >= p.end
	})
	in.savedTurns.expireTurns(now)
	for resource := range Resource(len(in.claims)) {
		in.startClaims(resource)
		for _, item := range in.claims[resource].RemoveWaiting(func(claim *Claim) bool { return now >= claim.deadline }) {
			in.savedTurns.current[claimant{resource, item.Path}] = item.Turn
			item.Value.HandleTurn(false)
		}
	}
}
