package replica

import "time"

// TickInterval is the period at which the host calls Tick.
const TickInterval = 20 * time.Millisecond

// Timeouts in ticks, which do not elapse while the process is paused.
const (
	heartbeatTicks = 2
	// electionTicks is the minimum election timeout. The actual one is below twice as much.
	electionTicks = 10
	// staggerTicks separates the campaigns of followers whose link to the leader has closed.
	staggerTicks = 3
	// preVoteRetryTicks is the period at which a campaign repeats its pre-vote requests.
	preVoteRetryTicks = 3
	// yieldTicks is how long a replica postpones its campaign for another's: over a round trip.
	yieldTicks = 8
	// campaignDelayTicks postpones the first campaign of a replica that was unstable within stabilityTicks.
	campaignDelayTicks = electionTicks
	stabilityTicks     = 150
	// lastResortTicks is the time without a leader after which a deposed or slow replica may become one.
	lastResortTicks = 50
	// minLeadingTicks is how long a leader lets other operators' moves precede its own.
	minLeadingTicks = 100
	// replacementTicks is how long after its election a leader does not resign in favor of a voter that
	// is being replaced: an election timeout for each of its first entry and the two membership changes.
	replacementTicks = 3 * electionTicks
	// diskStallTicks is the age, 250 ms rounded up, at which a write to a fast disk counts as stalled.
	diskStallTicks = 13
	// maxWriteTicks is the longest write that a replica adapts to: two syncs of 500 ms.
	maxWriteTicks = 50
	// commitSaveTicks is how long a new commit index waits for a write that can carry it.
	commitSaveTicks = 4
	// learnerIdleTicks is the time without a response after which a learner blocks no other move or transfer.
	learnerIdleTicks = 50
	// learnerRetentionTicks is the time without a response after which a leader drops a learner. It outlasts TCP's
	// stalls on a full link, because after a new admission the leader repeats entries that are still queued.
	learnerRetentionTicks = 500
	// trustAnchorTicks is the time without a leader after which a replica whose disk is proven
	// votes by Raft's rules alone.
	trustAnchorTicks = 50
)

// Timeouts on the monotonic clock, which safety depends on.
const (
	pollInterval   = 50 * time.Millisecond
	reportLifetime = 300 * time.Millisecond
	// voteLifetime is how long after a request the vote that answers it counts.
	voteLifetime = 400 * time.Millisecond
	// catchUpLifetime is how far behind the leader a replica may be when it counts as caught up.
	catchUpLifetime = time.Second
)

// slowStartRoundTripCount is about the round trips that TCP needs from its initial window to a backlog of several megabytes.
const slowStartRoundTripCount = 10

// replayPollDelay extends pollInterval while a learner lacks more than maxCatchUpEntries entries.
const replayPollDelay = catchUpLifetime / 2

// maxCandidacyDuration bounds how long a candidate waits for votes that are pending.
const maxCandidacyDuration = 2 * time.Second

// maxVoterRoundTrip bounds how far timeouts adapt to a single voter, which can falsify its round trip.
const maxVoterRoundTrip = 400 * time.Millisecond

// MaxEntryBytes is the size limit of one entry. Before entry version 4, an entry held a whole client request of up to
// 8 MiB, and the commands that preceded it.
const MaxEntryBytes = 9 << 20

// MinBulkProposalBytes is the size from which Replica.MarkProposalsAsBulk affects an append.
const MinBulkProposalBytes = 8 << 10

const (
	maxAppendBytes = 256 << 10
	// maxAppendEntries exceeds what fits maxAppendBytes, where an empty entry takes four bytes.
	maxAppendEntries = maxAppendBytes / 2
	// minBulkBytes is the size from which an append of committed entries is catch-up traffic.
	minBulkBytes = 32 << 10
	// maxCatchUpEntries bounds an append that is read from disk. Small entries cost by their number.
	maxCatchUpEntries = 256
	// maxInflightAppends and maxInflightBytes bound what one follower has not acknowledged.
	maxInflightAppends  = 4096
	maxInflightBytes    = 1 << 20
	maxUncommittedBytes = 16 << 20
	maxApplyBytes       = 256 << 10
	// maxQueuedBytes bounds the entries and responses that wait for the disk. Beyond it, peers'
	// requests are dropped.
	maxQueuedBytes = 32 << 20
	// objectOverheadBytes approximates the memory of an entry or a message without its data.
	objectOverheadBytes = 192
	// The entry cache keeps appliedCacheBytes for followers that lag, and grows to maxCacheBytes
	// while its entries are not applied.
	appliedCacheBytes = 256 << 10
	maxCacheBytes     = 4 << 20
	maxTermRuns       = 64
	// maxTermStep bounds how far one message raises the term, so no peer can exhaust the terms.
	maxTermStep = 1 << 24
	// maxCounter bounds the terms and indexes in a message, so arithmetic on them cannot overflow.
	maxCounter = 1 << 62
)
