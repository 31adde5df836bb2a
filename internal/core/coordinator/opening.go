package coordinator

import (
	"bytes"
	"cmp"
	"fmt"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/scheme"
	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/mask"
	"github.com/cuvane/cuvane/internal/lib/prefetch"
)

// diagnosisDelay is how long a seal that does not open waits for missing mask shares.
const diagnosisDelay = 500 * time.Millisecond

// opening is the job of removing a seal's mask and verifying the result. A worker owns it from
// the push until it posts the job back to the coordinator.
type opening struct {
	coordinator *Coordinator
	payment     *payment        // only for the coordinator's own use
	open        *ledger.Payment // only for DescribeSigned
	seal        *logformat.Seal
	keys        *ledger.KeyBatch
	// sealedRound is the round whose seal this coordinator proposed, if any. Another seal may have preceded that.
	sealedRound *round
	shares      [cluster.OperatorCount]group.Scalar
	holders     cluster.OperatorSet
	// signedHolders have signed that their share belongs to seal.
	signedHolders cluster.OperatorSet
	isFast        bool
	// nextSubset is the lowest set of operators that has not been tried as the openers.
	nextSubset cluster.OperatorSet
	candidate  ledger.OpenedSeal
	waiters    []*SubmittedRequest
	result     *api.Payment
	// firstWaiter backs waiters if there is only one.
	firstWaiter [1]*SubmittedRequest
	// next is the following job of the same coordinator in a worker's batch.
	next *opening
	// isRetry says that an earlier opening failed, and that keys holds its dealings.
	isRetry bool

	// isSealBad says that the seal opens to an invalid signature. A signer is then faulty if its own messages
	// prove its share wrong, and a suspect if its share is wrong only according to the other operators' mask
	// shares.
	isSealBad        bool
	faulty, suspects cluster.OperatorSet
}

// shareSet holds a payment's mask shares of one kind.
type shareSet struct {
	shares [cluster.OperatorCount]group.Scalar
	// triedHolders is holders as of the latest opening.
	holders, triedHolders cluster.OperatorSet
}

// noShares is never modified.
var noShares shareSet

// HandleMaskShare takes an operator's mask share, which may arrive before this replica applies the seal.
func (c *Coordinator) HandleMaskShare(from cluster.Operator, message *peerproto.MaskShare) {
	if message.IsFast {
		c.answerProbe(from, message.Payment)
	}
	p := c.payments.get(message.Payment)
	if p == nil {
		return
	}
	set := &p.fastShares
	if !message.IsFast {
		if p.plainShares == nil {
			p.plainShares = new(shareSet)
		}
		set = p.plainShares
	}
	if !set.holders.Contains(from) {
		set.shares[from-1], set.holders = message.Share, set.holders.With(from)
		if p.phase == phaseSealed && set.holders.Len() >= cluster.Threshold {
			c.markChanged(p)
		}
	}
	if message.Signature != nil && !message.IsFast && p.isOpeningStalled {
		c.addSignedShare(p, from, *message.Signature)
	}
}

// advanceOpening queues an opening if there are untried mask shares. At the deadline it asks for plain
// shares, of which three suffice, but which each replica must first clear.
func (c *Coordinator) advanceOpening(p *payment) {
	fast, plain := &p.fastShares, cmp.Or(p.plainShares, &noShares)
	if fast.holders.Len() >= cluster.FastThreshold && fast.holders != fast.triedHolders && c.startOpening(p, fast, false) {
		return
	}
	// Two dishonest operators can make four mask shares agree on a wrong mask, so a seal is judged only
	// once all five are signed or overdue.
	mayDiagnose := p.isOpeningStalled && (p.signedShares.Holders == cluster.AllOperators || c.now >= p.diagnosisAt)
	isUntried := plain.holders != plain.triedHolders || mayDiagnose && !p.isDiagnosed
	if plain.holders.Len() >= cluster.Threshold && isUntried && c.startOpening(p, plain, mayDiagnose) {
		p.isDiagnosed = mayDiagnose
		return
	}
	if c.now < p.deadline {
		return
	}
	answered := plain.holders
	if p.isOpeningStalled {
		answered = p.signedShares.Holders
	}
	for operator := range (cluster.AllOperators &^ answered).All() {
		c.service.config.Network.Send(c.status.Voters[operator-1], c.config.Shard, &peerproto.OpenRequest{Payment: p.open.ID, NeedsSignature: p.isOpeningStalled})
	}
	p.attemptCount++
	p.deadline = c.now + c.computeTimeout(p)
}

// startOpening reports false if the queue of openings is full.
func (c *Coordinator) startOpening(p *payment, set *shareSet, mayDiagnose bool) bool {
	job := &opening{
		coordinator: c, payment: p, open: p.open, seal: p.seal, keys: p.keys, shares: set.shares, holders: set.holders,
		isFast: set == &p.fastShares, candidate: ledger.OpenedSeal{Evaluation: p.evaluation}, isRetry: mayDiagnose,
	}
	job.waiters = append(job.firstWaiter[:0], p.waiters...)
	if mayDiagnose {
		job.signedHolders = p.signedShares.Holders
	}
	if len(p.rounds) == 1 {
		job.sealedRound = p.rounds[0]
	}
	if !c.service.Openings.Push(job) {
		return false
	}
	set.triedHolders = set.holders
	c.setPhase(p, phaseOpening)
	return true
}

// openNextSubset opens the seal with the next untried set of three plain mask shares or four fast ones. It
// reports false when all sets have been tried.
func (o *opening) openNextSubset() bool {
	openerCount, open := cluster.Threshold, mask.Open
	if o.isFast {
		openerCount, open = cluster.FastThreshold, mask.OpenFast
	}
	for ; o.nextSubset <= o.holders; o.nextSubset++ {
		if o.nextSubset&^o.holders != 0 || o.nextSubset.Len() != openerCount {
			continue
		}
		if opened, err := open(o.keys.Batch.Group, o.seal.Masked, o.nextSubset, &o.shares); err == nil {
			o.candidate.Opened = opened
			o.nextSubset++
			return true
		}
	}
	return false
}

// openSeals runs on a worker. A wrong mask share gives an invalid signature, so it tries one set of mask shares
// after another. It answers the waiting clients itself, which saves them a pass of the event loop.
func (s *Service) openSeals(jobs []*opening) {
	prefetchOpenings(jobs)
	for _, job := range jobs {
		job.candidate.PublicKey, job.candidate.R = job.keys.PublicKeys[job.candidate.Evaluation.Key.Index], job.seal.R
		if job.sealedRound != nil && job.sealedRound.requests[0].Signers != job.seal.Signers {
			job.sealedRound = nil
		}
	}
	for {
		var candidates [scheme.Count][]*ledger.OpenedSeal
		isFinished := true
		for _, job := range jobs {
			if job.candidate.Signature == nil && job.openNextSubset() {
				id := scheme.GetByChain(job.candidate.Evaluation.Chain)
				candidates[id] = append(candidates[id], &job.candidate)
				isFinished = false
			}
		}
		if isFinished {
			break
		}
		for id, batch := range candidates {
			if len(batch) > 0 {
				ledger.AssembleSignatures(scheme.ID(id), batch)
			}
		}
	}
	for _, job := range jobs {
		if job.candidate.Signature != nil {
			s.Counters.Signatures.Add(1)
			job.result = job.open.DescribeSigned(job.candidate.Signature)
			for _, waiter := range job.waiters {
				waiter.finish(ledger.Outcome{Payment: job.result}, nil)
			}
		} else if job.isRetry {
			s.diagnose(job)
		}
	}
	postOpenings(jobs)
}

// postOpenings returns each run of consecutive jobs of one coordinator to its event loop in one call.
func postOpenings(jobs []*opening) {
	first := jobs[0]
	for i, job := range jobs {
		if i+1 < len(jobs) && jobs[i+1].coordinator == job.coordinator {
			job.next = jobs[i+1]
			continue
		}
		first.coordinator.config.Post(first.finishAll)
		if i+1 < len(jobs) {
			first = jobs[i+1]
		}
	}
}

// finishAll calls finish for o and for the jobs that follow it.
func (o *opening) finishAll() {
	for job := o; job != nil; job = job.next {
		prefetch.Value(job)
		prefetch.Value(job.payment)
	}
	for job := o; job != nil; job = job.next {
		job.finish()
	}
}

// diagnose decides whether the seal itself is bad, which takes four mask shares that agree, and finds the
// signers whose shares were wrong. Without those four it finds only suspects.
//
// Two dishonest operators can shift their mask shares so that they agree with two honest ones on a wrong
// polynomial. A signer is therefore banned only if its own mask share is among those that agree. It must also
// have signed that share, which could otherwise belong to a seal of another fork.
func (s *Service) diagnose(job *opening) {
	id := job.keys.Batch.Group
	var agreeing, openers, decodable cluster.OperatorSet
	for holder := range job.holders.All() {
		if _, err := id.DecodeScalar(job.shares[holder-1]); err == nil {
			decodable = decodable.With(holder)
		}
	}
	for excluded := range cluster.AllOperators.All() {
		if subset := job.holders.Without(excluded); mask.AreConsistent(id, subset, &job.shares) {
			agreeing, job.isSealBad = agreeing|subset, true
			openers = subset & (subset - 1) // all but the lowest
		}
	}
	sealed := job.sealedRound
	if sealed == nil {
		return
	}
	for rank, reply := range sealed.replies {
		// An earlier leader may have sealed another round of the same signers, which has another mask.
		if reply == nil || !bytes.Equal(reply.R, job.seal.R) {
			continue
		}
		operator := sealed.signers[rank].Operator()
		if !job.isSealBad {
			openers = selectOpeners(decodable, operator)
		}
		share, err := mask.Remove(id, operator, job.seal.Signers, reply.Masked, openers, &job.shares)
		if err == nil && s.protocols[scheme.GetByChain(job.candidate.Evaluation.Chain)].isShareInvalid(sealed, rank, share, job.keys) {
			job.suspects = job.suspects.With(operator)
		}
	}
	//guard:effect I7 TestDiagnosisBansOnlyWithProof
	agreeing &= job.signedHolders
	job.faulty, job.suspects = job.suspects&agreeing, job.suspects&^agreeing
	for operator := range job.faulty.All() {
		s.config.Bans.Add(operator)
		s.config.Alarms.Raise(alarm.FaultySigner, job.coordinator.config.Shard, fmt.Sprintf("operator %d sent an invalid signature share", operator))
	}
}

// selectOpeners returns three of holders. They include signer if possible, so that its share is judged by its own
// mask share alone.
func selectOpeners(holders cluster.OperatorSet, signer cluster.Operator) cluster.OperatorSet {
	for operator := range holders.Without(signer).All() {
		if holders.Len() > cluster.Threshold {
			holders = holders.Without(operator)
		}
	}
	return holders
}

// finish runs on the event loop and appends the record of the opening.
func (o *opening) finish() {
	c, p := o.coordinator, o.payment
	if o.isRetry && o.candidate.Signature == nil {
		//guard:effect I7 sim.TestSignerThatStallsOpeningsIsAvoidedAmongFour
		c.recordSuspects(o)
	}
	switch {
	case p.phase != phaseOpening:
	case o.candidate.Signature != nil:
		p.result = o.result
		p.finishWaiters(ledger.Outcome{Payment: p.result})
		c.setPhase(p, phaseRecording)
		c.proposer.addRecord(c.now, logformat.NewRecord(o.seal, o.candidate.Signature))
	case o.isFast: // Only plain shares can show whether a share or the seal is wrong.
		c.setPhase(p, phaseSealed)
		p.deadline = c.now
		c.markChanged(p)
	case o.isSealBad && c.proposeFailure(o):
	default:
		c.setPhase(p, phaseSealed)
		if !p.isOpeningStalled {
			p.diagnosisAt, p.signedShares = c.now+diagnosisDelay, new(logformat.SignedMaskShares)
		}
		p.isOpeningStalled, p.deadline = true, c.now
		c.markChanged(p)
	}
}
