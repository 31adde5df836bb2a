package receipt

import (
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/secrets"
	"github.com/cuvane/cuvane/internal/crypto/merkle"
)

const (
	// minRetryTimeout and maxRetryTimeout bound the wait before a request is repeated at api.LevelCleared.
	minRetryTimeout = 50 * time.Millisecond
	maxRetryTimeout = 600 * time.Millisecond
	// collectionTimeout is how long a batch is kept after its latest verdict.
	collectionTimeout = 2 * time.Second
	// maxWaitingVerdicts bounds the verdicts that a Collector keeps.
	maxWaitingVerdicts = 1 << 15
)

// ErrUnavailable means that no quorum of operators confirmed a verdict in time. The client must treat
// the outcome as unknown.
var ErrUnavailable = errors.New("no quorum of operators confirmed the verdict")

// Host is a node's replica of one shard, as its Collector sees it.
type Host interface {
	GetAppliedIndex() uint64
	// GetVoters returns each operator's node that holds a replica, or zero.
	GetVoters() [cluster.OperatorCount]cluster.NodeID
	// HasFastQuorum reports whether enough operators seem able to sign at api.LevelApplied.
	HasFastQuorum() bool
	// GetQuorumRoundTrip returns the time in which this node can hear from two other operators.
	GetQuorumRoundTrip() time.Duration
	// HastenRecord returns nil unless the payment that key names is undecided in a direct round. It then has the leader propose
	// its records at once, and returns a function that reports whether the replica still lacks that one.
	HastenRecord(key *peerproto.VerdictKey) (isPending func() bool)
	// Post schedules a call on the shard's event loop. It is safe for concurrent use.
	Post(func())
}

// Collector obtains the receipts of one shard. It runs on the shard's event loop. It holds no
// authority, so it also finishes its work after the node has lost the leadership.
type Collector struct {
	service *Service
	shard   cluster.Shard
	host    Host

	// unbatched holds the verdicts since the last Process.
	unbatched []*waiter
	// unrecorded holds the signed payments that have no receipt before their Record, as of the applied index checkedIndex.
	unrecorded   []unrecordedWaiter
	checkedIndex uint64
	// batches holds the batches in order of creation, and byRoot the same ones.
	batches []*batch
	byRoot  map[api.Hash]*batch
	// waiterCount is the number of waiters in unbatched, unrecorded and batches.
	waiterCount int
	unasked     unaskedBatches
	// latency is the moving average of the time from a batch's first request to a quorum of replies.
	latency time.Duration
}

type unrecordedWaiter struct {
	*waiter
	isPending func() bool
	expiresAt time.Duration
}

// NewCollector returns the Collector of a replica.
func (s *Service) NewCollector(shard cluster.Shard, host Host) *Collector {
	return &Collector{service: s, shard: shard, host: host, byRoot: make(map[api.Hash]*batch), unasked: unaskedBatches{byLeaf: make(map[api.Hash]expectedVerdict)}}
}

// AddVerdict queues a verdict for the next call to Process. done is called exactly once, from any goroutine,
// with a valid receipt or with ErrUnavailable. It must neither block nor modify the receipt.
func (c *Collector) AddVerdict(verdict VerdictLeaf, done func(*api.Receipt, error)) {
	if c.waiterCount >= maxWaitingVerdicts {
		done(nil, ErrUnavailable)
		return
	}
	if w := (&waiter{VerdictLeaf: verdict, done: done}); !c.joinUnaskedBatch(w) {
		c.waiterCount, c.unbatched = c.waiterCount+1, append(c.unbatched, w)
	}
}

// Process requests signatures for the verdicts since the last call.
func (c *Collector) Process(now time.Duration) {
	//guard:effect I7 sim.TestReceiptOfADirectRoundFollowsItsRecordAtOnce
	c.awaitRecords(now)
	slices.SortStableFunc(c.unbatched, func(a, b *waiter) int { return strings.Compare(a.group, b.group) })
	for start, end := 0, 1; start < len(c.unbatched); end++ {
		if end == len(c.unbatched) || end-start == peerproto.MaxReceiptKeys || c.unbatched[end].group != c.unbatched[start].group {
			c.startBatch(now, c.unbatched[start:end:end])
			start = end
		}
	}
	c.unbatched = nil
}

// awaitRecords holds back the verdicts that no witness would find yet. A direct round returns its signature before its Record.
func (c *Collector) awaitRecords(now time.Duration) {
	c.unbatched = slices.DeleteFunc(c.unbatched, func(w *waiter) bool {
		isPending := c.host.HastenRecord(&w.Key)
		if isPending != nil {
			c.unrecorded = append(c.unrecorded, unrecordedWaiter{w, isPending, now + collectionTimeout})
		}
		return isPending != nil
	})
	if index := c.host.GetAppliedIndex(); index != c.checkedIndex {
		c.checkedIndex, c.unrecorded = index, slices.DeleteFunc(c.unrecorded, func(w unrecordedWaiter) bool {
			isRecorded := !w.isPending()
			if isRecorded {
				c.unbatched = append(c.unbatched, w.waiter)
			}
			return isRecorded
		})
	}
}

// failUnrecorded fails the elements of unrecorded that have expired at now.
func (c *Collector) failUnrecorded(now time.Duration) {
	count := 0
	for ; count < len(c.unrecorded) && now >= c.unrecorded[count].expiresAt; count++ {
		finishWaiters([]*waiter{c.unrecorded[count].waiter}, nil)
	}
	c.unrecorded, c.waiterCount = slices.Delete(c.unrecorded, 0, count), c.waiterCount-count
}

// startBatch retains waiters. They join a batch that has the same verdicts, as a hedged call's does.
func (c *Collector) startBatch(now time.Duration, waiters []*waiter) {
	keys, leaves := make([]peerproto.VerdictKey, len(waiters)), make([]api.Hash, len(waiters))
	for i, w := range waiters {
		keys[i], leaves[i] = w.Key, w.Leaf
	}
	tree := merkle.NewTree(leaves)
	for i, w := range waiters {
		w.path = tree.MakePath(i)
	}
	if b := c.byRoot[tree.GetRoot()]; b != nil {
		b.waiters, b.expiresAt = append(b.waiters, waiters...), now+collectionTimeout
		return
	}
	b := c.addBatch(now, tree.GetRoot(), keys)
	if b.waiters = waiters; !c.host.HasFastQuorum() {
		b.firstLevel = api.LevelCleared
	}
	c.sendRequests(now, b, b.firstLevel)
}

func (c *Collector) addBatch(now time.Duration, root api.Hash, keys []peerproto.VerdictKey) *batch {
	b := &batch{root: root, keys: keys, index: c.host.GetAppliedIndex(), firstLevel: api.LevelApplied, startedAt: now, expiresAt: now + collectionTimeout}
	c.batches, c.byRoot[root] = append(c.batches, b), b
	return b
}

// sendRequests asks the operators that have not replied at level, and starts the timeout.
func (c *Collector) sendRequests(now time.Duration, b *batch, level api.ReceiptLevel) {
	request := &peerproto.ReceiptRequest{Index: b.index, Level: level, Keys: b.keys}
	for _, node := range c.host.GetVoters() {
		if node.IsValid() && !b.getTally(level).received.Contains(node.Operator()) {
			c.service.config.Network.Send(node, c.shard, request)
		}
	}
	c.startTimeout(now, b)
}

func (c *Collector) startTimeout(now time.Duration, b *batch) {
	b.attemptCount++
	timeout := minRetryTimeout + 3*c.latency + c.host.GetQuorumRoundTrip()
	b.retryAt = now + min(timeout*time.Duration(b.attemptCount), maxRetryTimeout)
}

// Tick ends the batches that have expired, and repeats the requests whose timeout has passed. Late
// replies at api.LevelApplied still count.
func (c *Collector) Tick(now time.Duration) {
	c.batches = slices.DeleteFunc(c.batches, func(b *batch) bool {
		switch c.followKeyEpoch(b); {
		case b.isEnded:
		case now >= b.expiresAt:
			c.endBatch(b, nil)
		case now >= b.retryAt && len(b.waiters) > 0:
			c.sendRequests(now, b, api.LevelCleared)
			c.verifyQuorum(b, api.LevelCleared) // in case the queue was full
		}
		return b.isEnded
	})
	c.unasked.expire(now)
	c.failUnrecorded(now)
}

// followKeyEpoch drops b's signatures once the node has moved to a later key epoch. It returns nil while a worker still has them.
func (c *Collector) followKeyEpoch(b *batch) *secrets.Credentials {
	credentials := c.service.config.GetCredentials()
	if epoch := credentials.Manifest.Epoch; epoch != b.epoch {
		if b.isVerifying {
			return nil
		}
		b.epoch = epoch
		//guard:effect K3 TestCollectionContinuesInTheNextKeyEpoch
		b.applied, b.cleared = tally{}, tally{}
	}
	return credentials
}

// HandleReply takes a witness's signature. Only an operator's first one at each level counts.
func (c *Collector) HandleReply(now time.Duration, from cluster.NodeID, reply *peerproto.ReceiptReply) {
	b, operator := c.byRoot[reply.Root], from.Operator()
	if b == nil {
		c.unasked.keepReply(from, reply)
		return
	}
	//guard:reject K3 TestCollectionContinuesInTheNextKeyEpoch only=reply.Epoch
	if c.followKeyEpoch(b) == nil || reply.Epoch != b.epoch || b.getTally(reply.Level).received.Contains(operator) {
		return
	}
	t := b.getTally(reply.Level)
	t.received, t.signatures[operator-1] = t.received.With(operator), reply.Signature
	if from == c.service.config.Self {
		t.valid = t.valid.With(operator)
	}
	if reply.Level == b.firstLevel && t.received.Len() == reply.Level.GetQuorum() {
		c.latency += (now - b.startedAt - c.latency) / 8
	}
	c.verifyQuorum(b, reply.Level)
}

// verifyQuorum has a worker verify just enough signatures for a receipt, once there are that many. If
// they are valid, the worker answers the waiters itself, which saves them a pass of the event loop.
func (c *Collector) verifyQuorum(b *batch, level api.ReceiptLevel) {
	t, credentials := b.getTally(level), c.followKeyEpoch(b)
	signers, hasQuorum := t.chooseSigners(level.GetQuorum())
	if b.isVerifying || !hasQuorum {
		return
	}
	job := &verification{
		manifest: credentials.Manifest, statement: makeStatement(credentials, c.shard, b.root, level, b.keys[0].IsAddress()),
		operators: signers &^ t.valid, signatures: t.signatures,
	}
	waiters := b.waiters
	job.finish = func(invalid cluster.OperatorSet) {
		if invalid == 0 {
			signed := &api.Receipt{Epoch: job.manifest.Epoch, Level: level, Signatures: job.signatures.selectSignatures(signers)}
			finishWaiters(waiters, signed)
			c.host.Post(func() { c.endBatch(b, signed) })
			return
		}
		c.host.Post(func() {
			b.isVerifying, t.valid, t.invalid = false, t.valid|signers&^invalid, t.invalid|invalid
			c.verifyQuorum(b, api.LevelApplied)
			c.verifyQuorum(b, api.LevelCleared)
		})
	}
	b.isVerifying = c.service.Verifications.Push(job)
}

// endBatch calls finishWaiters for a batch, and forgets it.
func (c *Collector) endBatch(b *batch, signed *api.Receipt) {
	if !b.isEnded {
		finishWaiters(b.waiters, signed)
		b.isEnded, b.signed, c.waiterCount = true, signed, c.waiterCount-len(b.waiters)
		delete(c.byRoot, b.root)
	}
}

// Stop fails every waiting verdict. The Collector must not be used afterwards.
func (c *Collector) Stop() {
	finishWaiters(c.unbatched, nil)
	c.failUnrecorded(math.MaxInt64)
	for _, b := range c.batches {
		c.endBatch(b, nil)
	}
}
