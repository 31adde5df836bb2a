package coordinator

import (
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/replica"
)

const (
	// entrySizeTarget is the size at which an entry takes no more commands.
	entrySizeTarget = 128 << 10
	// maxKeyMessageSize is several times the largest valid message. An entry beyond
	// replica.MaxEntryBytes could never be proposed, and would block all later ones.
	maxKeyMessageSize = 128 << 10
	// recordDelay is how long a record waits to share an entry with other commands.
	recordDelay = 250 * time.Millisecond
	// hasteDuration is how long records do not wait after a call of HastenRecords.
	hasteDuration = 50 * time.Millisecond
	// expiryInterval is the least time between entries whose only purpose is to advance log time.
	expiryInterval = 250 * time.Millisecond
	// maxBacklogEntries is the number of unproposed entries at which peers' proposals are dropped.
	maxBacklogEntries = 64
)

// proposedPayment is a payment request in a pendingEntry.
type proposedPayment struct {
	*SubmittedRequest
	// ordinal is that of logformat.RoundMember.
	ordinal uint32
	// isInDoubt says that signers will probably wait for the apply. Such payments get rounds of their own, so that they delay no other.
	isInDoubt bool
}

// pendingEntry is the content of an entry that has not been proposed.
type pendingEntry struct {
	commands []byte
	encoder  logformat.PaymentEncoder
	// payments holds the payment requests among commands, in order.
	payments []proposedPayment
	// upload is the one that the first command executes, or nil.
	upload *upload
}

// proposer collects commands into entries. Batches form from load: whatever one Process produces
// becomes one entry, and nothing on a payment's critical path waits for more.
type proposer struct {
	// full holds the command lists that have reached the size of an entry. They are proposed before commands.
	full []pendingEntry
	pendingEntry
	// isUrgent says that commands holds more than records, which may wait until recordDeadline.
	isUrgent       bool
	recordDeadline time.Duration
	// hasteEnd is set by HastenRecords.
	hasteEnd time.Duration
	// isRejected says that the log has not taken the latest entry. A direct round in the next one would only waste its nonces.
	isRejected bool
	nextExpiry time.Duration
	dealings   dealingQueue
	// previewed holds the records that wait for the followers to verify them, oldest first.
	previewed []previewedRecords
	// hasLargeDealing says that full or commands holds one.
	hasLargeDealing bool
}

// add takes the result of appending a command to p.commands.
func (p *proposer) add(commands []byte) {
	p.commands, p.isUrgent = commands, true
	if len(commands) >= entrySizeTarget {
		p.full, p.pendingEntry, p.isUrgent = append(p.full, p.pendingEntry), pendingEntry{}, false
	}
}

func (p *proposer) addRecords(now time.Duration, records logformat.RecordBlock) {
	if len(p.commands) == 0 {
		p.recordDeadline = now + recordDelay
	}
	if p.commands = logformat.AppendRecordBlock(p.commands, records); len(p.commands) >= entrySizeTarget {
		p.add(p.commands)
	}
}

// HastenRecords says that something waits for the records of the payments that are being opened.
func (c *Coordinator) HastenRecords() { c.proposer.hasteEnd = c.now + hasteDuration }

// areRecordsAwaited reports whether a read, log time, a key epoch or a caller of HastenRecords waits for the next record.
func (c *Coordinator) areRecordsAwaited(timestamp int64) bool {
	if c.barriers.awaitsRecords() || c.now < c.proposer.hasteEnd {
		return true
	}
	roundTime, hasRound := c.findOldestRoundTime()
	return hasRound && (timestamp+timeLimitMargin > ledger.ComputeTimestampLimit(roundTime) || !c.config.Ledger.AllowsDirectRounds())
}

// propose appends the collected commands to the log. While the operators' clocks have no quorum
// (I9), or leadership is being transferred, the commands stay for a later call.
func (c *Coordinator) propose() {
	p := &c.proposer
	timestamp := c.getEntryTimestamp()
	//guard:reject I9 sim.TestNothingIsAppendedWithoutThreeAgreeingClocks
	if !c.entryClock.hasQuorum {
		return
	}
	c.releasePreviewedRecords(timestamp)
	for command := p.dealings.take(c.now); command != nil; command = p.dealings.take(c.now) {
		p.add(append(p.commands, command...))
		// One creation has up to 48 dealings in a row.
		p.hasLargeDealing = p.hasLargeDealing || len(command) >= replica.MinBulkProposalBytes
	}
	for ; len(p.full) > 0; p.full = p.full[1:] {
		if !c.proposeEntry(timestamp, &p.full[0]) {
			return
		}
		p.full[0] = pendingEntry{}
	}
	expiry := c.config.Ledger.GetNextExpiry()
	isExpiryDue := expiry != 0 && timestamp > expiry && c.now >= p.nextExpiry
	isRecordDue := len(p.commands) > 0 && (c.now >= p.recordDeadline || c.areRecordsAwaited(timestamp))
	if (p.isUrgent || isRecordDue || isExpiryDue) && c.proposeEntry(timestamp, &p.pendingEntry) {
		p.isUrgent, p.nextExpiry = false, c.now+expiryInterval
	}
	if p.hasLargeDealing && !p.isUrgent {
		p.hasLargeDealing = false
		c.config.Replica.MarkProposalsAsBulk()
	}
	c.proposeChunks(timestamp)
}

// proposeEntry reports whether the log has taken entry.
func (c *Coordinator) proposeEntry(timestamp int64, entry *pendingEntry) bool {
	logTime, commands := max(timestamp, c.getProposedLogTime()), entry.commands
	rounds, payments := c.prepareDirectRounds(c.status.LastIndex+1, logTime, entry.payments, &commands)
	if c.proposer.isRejected = c.config.Replica.Propose(logformat.EncodeEntry(timestamp, commands)) != nil; c.proposer.isRejected {
		return false
	}
	c.entryClock.proposedTime = logTime
	if c.status.LastIndex++; entry.upload != nil {
		entry.upload.lastIndex, entry.upload.hasProposedHash, entry.upload = c.status.LastIndex, true, nil
	}
	for _, early := range rounds {
		c.sendEarlyRound(early)
	}
	c.startEarlyRounds(c.status.LastIndex, payments)
	entry.encoder.Reset()
	entry.commands, entry.payments = commands[:0], slices.Delete(entry.payments, 0, len(entry.payments))
	return true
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
