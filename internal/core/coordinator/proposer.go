package coordinator

import (
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/replica"
)

const (
	// entrySizeTarget is the size at which an entry takes no more commands.
	entrySizeTarget = 128 << 10
	// largeCommandSize exceeds the size of any payment's command.
	largeCommandSize = 20 << 10
	// maxKeyMessageSize is several times the largest valid message. An entry beyond
	// replica.MaxEntryBytes could never be proposed, and would block all later ones.
	maxKeyMessageSize = 128 << 10
	// recordDelay is how long a record waits to share an entry with other commands.
	recordDelay = 250 * time.Millisecond
	// expiryInterval is the least time between entries whose only purpose is to advance log time.
	expiryInterval = 250 * time.Millisecond
	// maxBacklogEntries is the number of unproposed entries at which peers' proposals are dropped.
	maxBacklogEntries = 64
)

// proposer collects commands into entries. Batches form from load: whatever one Process produces
// becomes one entry, and nothing on a payment's critical path waits for more.
type proposer struct {
	// full holds the command lists that have reached the size of an entry. They are proposed before commands.
	full     [][]byte
	commands []byte
	// isUrgent says that commands holds more than records, which may wait until recordDeadline.
	isUrgent       bool
	recordDeadline time.Duration
	nextExpiry     time.Duration
	dealings       dealingQueue
	// hasLargeCommand says that full or commands holds a large admin change or a large dealing.
	hasLargeCommand bool
}

// add takes the result of appending a command to p.commands.
func (p *proposer) add(commands []byte) {
	p.hasLargeCommand = p.hasLargeCommand || len(commands)-len(p.commands) >= largeCommandSize
	p.commands, p.isUrgent = commands, true
	if len(commands) >= entrySizeTarget {
		p.full, p.commands, p.isUrgent = append(p.full, commands), nil, false
	}
}

func (p *proposer) addRecord(now time.Duration, record logformat.Record) {
	if len(p.commands) == 0 {
		p.recordDeadline = now + recordDelay
	}
	if p.commands = logformat.AppendRecord(p.commands, record); len(p.commands) >= entrySizeTarget {
		p.add(p.commands)
	}
}

// propose appends the collected commands to the log. While the operators' clocks have no quorum
// (I9), or leadership is being transferred, the commands stay for a later call. If they all went
// into one entry it returns that entry's index, and otherwise zero.
func (c *Coordinator) propose() (index uint64) {
	p := &c.proposer
	stamp := c.getStamp()
	//guard:reject I9 sim.TestNothingIsAppendedWithoutThreeAgreeingClocks
	if !c.stampClock.hasQuorum {
		return 0
	}
	for command := p.dealings.take(c.now); command != nil; command = p.dealings.take(c.now) {
		p.add(append(p.commands, command...))
		// One creation has up to 48 dealings in a row.
		p.hasLargeCommand = p.hasLargeCommand || len(command) >= replica.MinBulkProposalBytes
	}
	isSingleEntry := len(p.full) == 0
	for ; len(p.full) > 0; p.full = p.full[1:] {
		if c.config.Replica.Propose(logformat.EncodeEntry(stamp, p.full[0])) != nil {
			return 0
		}
		p.full[0] = nil
	}
	expiry := c.config.Ledger.GetNextExpiry()
	isExpiryDue := expiry != 0 && stamp > expiry && c.now >= p.nextExpiry
	isRecordDue := len(p.commands) > 0 && (c.now >= p.recordDeadline || c.barriers.awaitsRecords())
	if (p.isUrgent || isRecordDue || isExpiryDue) && c.config.Replica.Propose(logformat.EncodeEntry(stamp, p.commands)) == nil {
		p.commands, p.isUrgent, p.nextExpiry = p.commands[:0], false, c.now+expiryInterval
		if isSingleEntry {
			index = c.status.LastIndex + 1
		}
	}
	if p.hasLargeCommand && !p.isUrgent {
		p.hasLargeCommand = false
		c.config.Replica.MarkProposalsAsBulk()
	}
	return index
}

// ProposeCommands appends commands that no client waits for, such as a checkpoint.
func (c *Coordinator) ProposeCommands(commands []byte) {
	c.proposer.add(append(c.proposer.commands, commands...))
}

// HandleKeyProposal appends an operator's key message, unless it is a dealing that is not needed.
// The operator repeats a message that has no effect.
func (c *Coordinator) HandleKeyProposal(from cluster.Operator, message logformat.KeyMessage) {
	isSenderAllowed := message.Operator == from || message.Kind == logformat.KeyComplaint
	//guard:reject I7 TestKeyProposalsAreDroppedAtTheBacklogLimit only=maxBacklogEntries
	if !isSenderAllowed || len(message.Data) > maxKeyMessageSize || len(c.proposer.full) >= maxBacklogEntries {
		return
	}
	if message.Kind != logformat.KeyDealing {
		c.proposer.add(logformat.AppendKeyMessage(c.proposer.commands, message))
	} else if batch := c.config.Ledger.FindKeySummary(message.Batch); batch != nil && batch.AwaitsDealing(from) {
		c.queueDealing(message)
	}
}
