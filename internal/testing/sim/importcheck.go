package sim

import (
	"encoding/binary"
	"errors"

	"github.com/cuvane/cuvane/internal/business/audit"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
)

// Any state can be the last copy of its shard, so a recovery must accept each one. The checks take time in proportion to the
// index, so they become rarer with it. They draw nothing from the world's generator, and so change no seed's run.
const importCheckSpacing = 6

func isImportCheckDue(index, randomValue uint64) bool {
	return randomValue%(8+index/importCheckSpacing) == 0
}

// checkImport requires that a recovery would accept the reference's current state.
func (r *reference) checkImport() {
	if err := errors.Join(r.ledger.Flush(), audit.VerifyState(r.world.credentials.manifest, r.shard, r.state)); err != nil {
		r.world.fail("a recovery would refuse a copy of shard %d at index %d: %v", r.shard, len(r.entries), err)
	}
}

func (r *reference) sampleImport() {
	if head := r.ledger.GetHead(); isImportCheckDue(head.Index, binary.BigEndian.Uint64(head.Hash[:])) {
		r.checkImport()
	}
}

// sampleStoredImports is sampleImport for a run without references. It checks the stored states of p's replicas.
func (p *process) sampleStoredImports() {
	for id, stored := range p.storage.disks {
		applied := p.set.GetShards()[id].GetStatus().Applied
		isDue := applied > p.appliedIndexes[id] && isImportCheckDue(cluster.OperatorCount*applied, uint64(p.world.now.Microseconds()))
		if p.appliedIndexes[id] = applied; !isDue || stored == nil {
			continue
		}
		err := audit.VerifyState(p.world.credentials.manifest, cluster.Shard(id), p.storage.openHistory(cluster.Shard(id)))
		if err != nil && !errors.Is(err, disk.ErrNotLoaded) {
			p.world.fail("a recovery would refuse node %v's copy of shard %d: %v", p.id, id, err)
		}
	}
}
