package sim

import (
	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/shard"
)

// checkForDefect fails the run at a runtime error, which a node survives and forgets at its next start.
func (p *process) checkForDefect(ran *shard.Shard) {
	if p.expectsDefect || p.isDishonest || ran.GetStatus().ID != 0 {
		return
	}
	for _, raised := range p.set.Alarms.GetAll() {
		if raised.Kind == alarm.ReplicaFailed {
			p.world.fail("node %v raised alarm %s: %s", p.id, raised.Kind, raised.Message)
		}
	}
}
