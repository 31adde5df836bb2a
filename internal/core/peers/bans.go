package peers

import (
	"sync"
	"sync/atomic"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

// Ban names the operator that held a slot in a key epoch. It outlasts rotations, and a newcomer does not inherit it.
type Ban struct {
	Operator cluster.Operator
	Epoch    api.KeyEpoch
}

// Bans holds the operators that this node no longer signs with, because a node of its operator has
// caught them cheating. It is safe for concurrent use.
type Bans struct {
	save    func([]Ban)
	current atomic.Pointer[bannedSlots]

	mutex sync.Mutex
	list  []Ban
	// manifests is nil before SetManifests.
	manifests *cluster.ManifestChain
}

// bannedSlots holds the slots whose holders in epoch are banned.
type bannedSlots struct {
	operators cluster.OperatorSet
	epoch     api.KeyEpoch
}

// NewBans returns the bans that save last stored, in the first key epoch. save must make its argument durable before it returns.
func NewBans(stored []Ban, save func([]Ban)) *Bans {
	bans := &Bans{save: save, list: stored}
	bans.publishSlots()
	return bans
}

// SetManifests moves to the newest epoch of manifests.
func (b *Bans) SetManifests(manifests *cluster.ManifestChain) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.manifests = manifests
	b.publishSlots()
}

func (b *Bans) isInForce(ban Ban) bool {
	return b.manifests == nil || b.manifests.GetContinuingOperators(ban.Epoch).Contains(ban.Operator)
}

func (b *Bans) publishSlots() {
	slots := new(bannedSlots)
	if b.manifests != nil {
		slots.epoch = b.manifests.GetNewest().Epoch
	}
	for _, ban := range b.list {
		//guard:require K3 TestBanFollowsTheOperatorAndNotItsSlot
		if b.isInForce(ban) {
			slots.operators = slots.operators.With(ban.Operator)
		}
	}
	b.current.Store(slots)
}

// Get returns the banned operators of the newest epoch.
func (b *Bans) Get() cluster.OperatorSet { return b.current.Load().operators }

// GetWithEpoch returns the result of Get, and that epoch.
func (b *Bans) GetWithEpoch() (cluster.OperatorSet, api.KeyEpoch) {
	slots := b.current.Load()
	return slots.operators, slots.epoch
}

// Add bans, at once, the operator that held a slot in epoch, and returns when the ban is durable.
func (b *Bans) Add(operator cluster.Operator, epoch api.KeyEpoch) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if ban := (Ban{operator, epoch}); !b.Get().Contains(operator) && b.isInForce(ban) {
		b.list = append(b.list, ban)
		b.publishSlots()
		b.save(b.list)
	}
}

// AddAll calls Add for each valid operator that is not banned yet. If there is none, it does not block.
func (b *Bans) AddAll(operators cluster.OperatorSet, epoch api.KeyEpoch) {
	for operator := range (operators & cluster.AllOperators &^ b.Get()).All() {
		b.Add(operator, epoch)
	}
}
