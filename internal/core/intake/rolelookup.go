package intake

import (
	"time"

	"github.com/cuvane/cuvane/internal/core/ledger"
)

// maxRoleLookupCount bounds the wait for a lookup. Further commands count against their connection.
const maxRoleLookupCount = 4096

// roleLookup is a command that is admitted or shed once Config.HasRole has answered.
type roleLookup struct {
	command   Command
	caller    Caller
	arrivedAt time.Duration
}

// needsRoleLookup reports whether an unknown caller's command with path would be shed, or wait behind many others. Only
// the ledger can tell a first call from a flood under ever new IDs, with which it shares its flows.
func (c *class) needsRoleLookup(path Path) bool {
	return c.queue.getGroupCost(path[0]) >= minWindow || c.shouldShed(&arrival{path: path}, 1)
}

func (in *Intake) lookUpRoles(lookups []roleLookup) {
	for i := range lookups {
		lookup, command := &lookups[i], &lookups[i].command
		if in.config.HasRole(command.Shard, command.Request) {
			in.roles.Update(lookup.caller, true)
		}
		path, isKnown := in.selectPath(command, lookup.caller)
		now := in.config.GetMonotonicTime()
		in.mutex.Lock()
		err := in.admitCommand(command, lookup.caller, path, isKnown, lookup.arrivedAt, now)
		if in.unlockAndSchedule(); err != nil {
			command.Receiver.HandleResult(ledger.Outcome{}, err)
		}
	}
}
