package coordinator

import (
	"cmp"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/scheme"
	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/mask"
)

// opening is the job of removing the masks from a block's seals and verifying the results. A worker owns it from
// the push until it posts the job back to the coordinator.
type opening struct {
	coordinator *Coordinator
	scheme      scheme.ID
	members     []openingMember
	// records are those of the members that have opened, or nil.
	records logformat.RecordBlock
}

type openingMember struct {
	payment *payment        // only for the coordinator's own use
	open    *ledger.Payment // only for DescribeSigned
	// seal is nil if the payment is undecided, and pin is then set.
	seal *logformat.Seal
	pin  *ledger.Pin
	// sum is the candidate that is being tried, and otherSums follow it.
	sum       logformat.Sum
	otherSums []logformat.Sum
	sealed    roundPosition
	// waiter is the first of the payment's waiters, or nil.
	waiter *SubmittedRequest
	// Only the shares of holders may be read.
	shares  *[cluster.OperatorCount]group.Scalar
	holders cluster.OperatorSet
	// usesVotes says that the fast shares are those of votes.
	isFast, usesVotes bool
	// nextSubset is the lowest set of operators that has not been tried as the openers.
	nextSubset cluster.OperatorSet
	// diagnosis is set if an earlier opening has failed, and this one is to find the cause.
	diagnosis *diagnosis
	candidate ledger.OpenedSeal
	result    *api.Payment
}

// selectUntriedShares returns the mask shares with which to open p now, or nil.
func (c *Coordinator) selectUntriedShares(p *payment) *shareSet {
	switch votes, fast, plain := p.pin.voteShares, &p.fastShares, p.plainShares; {
	case p.phase != phaseSealed:
	case votes != nil && votes.holders.Len() >= cluster.FastThreshold && votes.holders != votes.triedHolders:
		return votes
	case p.open.Seal == nil:
	case fast.holders.Len() >= cluster.FastThreshold && fast.holders != fast.triedHolders:
		return fast
	case plain == nil || plain.holders.Len() < cluster.Threshold:
	case plain.holders != plain.triedHolders || p.stall.mayDiagnose(c.now) && !p.stall.isDiagnosed:
		return plain
	}
	return nil
}

// advanceOpening queues one opening for the members of b that have untried mask shares. At the deadline it asks
// for the plain shares of the others.
func (c *Coordinator) advanceOpening(b *block) error {
	if b.phaseCounts[phaseSealed] > 0 && c.service.Openings.Len() < maxQueuedOpenings {
		if err := c.startOpening(b); err != nil {
			return err
		}
	}
	if b.phaseCounts[phaseSealed] == 0 {
		b.shareTimer = stoppedTimer
	} else if c.now >= b.shareTimer.deadline {
		c.requestMissingShares(b)
	}
	return nil
}

func (c *Coordinator) startOpening(b *block) (err error) {
	var members []openingMember
	for _, p := range b.members {
		set := c.selectUntriedShares(p)
		if set == nil {
			continue
		}
		if members == nil {
			members = make([]openingMember, 0, b.phaseCounts[phaseSealed])
		}
		members = append(members, openingMember{
			payment: p, open: p.open, seal: p.open.Seal, pin: p.open.Pin, sealed: p.sealed,
			shares: &set.shares, holders: set.holders, isFast: set != p.plainShares, usesVotes: set == p.pin.voteShares,
		})
		member := &members[len(members)-1]
		member.sum, member.otherSums = p.listSums()
		if len(p.waiters) > 0 && p.stall == nil { // Otherwise finishOpening answers, once reads wait for the record again.
			member.waiter = p.waiters[0]
		}
		member.candidate.Evaluation = p.evaluation
		if member.candidate.PublicKey, err = c.service.protocols[b.scheme].getPublicKey(c.config.Ledger, p.evaluation); err != nil {
			return err
		}
		if !member.isFast && p.stall.mayDiagnose(c.now) {
			if member.diagnosis, err = c.prepareDiagnosis(p); err != nil {
				return err
			}
			member.sealed, p.stall.isDiagnosed = p.sealed, true
		}
		set.triedHolders = set.holders
		c.setPhase(p, phaseOpening)
	}
	if members != nil {
		c.service.Openings.Push(0, &opening{coordinator: c, scheme: b.scheme, members: members})
	}
	return nil
}

// listSums returns the candidates for the sum of p. Only a direct seal has several (rule 9).
func (p *payment) listSums() (first logformat.Sum, others []logformat.Sum) {
	seal := p.open.Seal
	if seal == nil {
		return p.pin.sum, nil
	}
	if seal.Direct != nil {
		if others = slices.Clone(seal.Direct.OtherSums); p.stall != nil {
			others = append(others, p.stall.signedShares.ListVotes()...)
		}
	}
	return logformat.Sum{R: seal.R, Masked: seal.Masked}, others
}

// openNextCandidate is openNextSubset for one sum after another.
func (m *openingMember) openNextCandidate(id group.ID) bool {
	for !m.openNextSubset(id) {
		if len(m.otherSums) == 0 {
			return false
		}
		m.sum, m.otherSums, m.nextSubset = m.otherSums[0], m.otherSums[1:], 0
	}
	return true
}

// describeResult requires a member with a signature.
func (m *openingMember) describeResult() (*api.Payment, logformat.Record) {
	signature := m.candidate.Signature
	if m.seal == nil {
		return m.pin.DescribeSigned(signature), logformat.Record{Payment: m.open.ID, Signature: signature}
	}
	return m.open.DescribeSigned(signature), logformat.NewRecord(m.seal, signature)
}

// openNextSubset opens m.sum with the next untried set of three plain mask shares or four fast ones. It
// reports false when all sets have been tried.
func (m *openingMember) openNextSubset(id group.ID) bool {
	openerCount, open := cluster.Threshold, mask.Open
	if m.isFast {
		openerCount, open = cluster.FastThreshold, mask.OpenFast
	}
	for ; m.nextSubset <= m.holders; m.nextSubset++ {
		if m.nextSubset&^m.holders != 0 || m.nextSubset.Len() != openerCount {
			continue
		}
		if opened, err := open(id, m.sum.Masked, m.nextSubset, m.shares); err == nil {
			m.candidate.R, m.candidate.Opened = m.sum.R, opened
			m.nextSubset++
			return true
		}
	}
	return false
}

// openSeals runs on a worker. It answers the waiting clients itself, which saves them a pass of the event loop.
func (s *Service) openSeals(jobs []*opening) {
	for _, job := range jobs {
		job.prefetchMembers()
	}
	for id := range scheme.Count {
		assembleSignatures(id, jobs)
	}
	for _, job := range jobs {
		s.reportResults(job)
		job.coordinator.config.Post(job.finish)
	}
}

// assembleSignatures opens the members of the jobs of one scheme together. A wrong mask share gives an invalid
// signature, so it tries one set of mask shares after another.
func assembleSignatures(id scheme.ID, jobs []*opening) {
	for candidates := []*ledger.OpenedSeal(nil); ; candidates = candidates[:0] {
		for _, job := range jobs {
			for i := 0; job.scheme == id && i < len(job.members); i++ {
				if member := &job.members[i]; member.candidate.Signature == nil && member.openNextCandidate(id.GetGroup()) {
					candidates = append(candidates, &member.candidate)
				}
			}
		}
		if len(candidates) == 0 {
			return
		}
		ledger.AssembleSignatures(id, candidates)
	}
}

// reportResults answers and records the members of job that have a signature, and diagnoses the others if asked to.
func (s *Service) reportResults(job *opening) {
	records := make(logformat.RecordBlock, 0, len(job.members))
	for i := range job.members {
		if member := &job.members[i]; member.candidate.Signature != nil {
			result, record := member.describeResult()
			member.result, records = result, append(records, record)
		} else if member.diagnosis != nil {
			s.diagnose(job, member)
		}
	}
	if len(records) == 0 {
		return
	}
	s.Counters.Signatures.Add(uint64(len(records)))
	job.records = records
	for i := range job.members {
		if member := &job.members[i]; member.result != nil && member.waiter != nil {
			member.waiter.finish(ledger.Outcome{Payment: member.result}, nil)
		}
	}
}

// finish runs on the event loop and appends the records of the opening.
func (o *opening) finish() {
	c := o.coordinator
	c.recordIfSlow(o.members)
	for i := range o.members {
		c.finishOpening(&o.members[i])
	}
	if o.records != nil {
		c.queueRecords(o.records)
	}
}

func (c *Coordinator) finishOpening(member *openingMember) {
	p, isDiagnosed := member.payment, member.diagnosis != nil && member.result == nil
	if isDiagnosed {
		//guard:effect I7 sim.TestSignerThatStallsOpeningsIsAvoidedAmongFour
		c.recordSuspects(member)
	}
	switch {
	case p.phase != phaseOpening:
	case member.result != nil:
		if p.result = member.result; member.usesVotes {
			c.direct.votePause, c.direct.votePauseEnd = 0, 0
		}
		if p.hasFailedToOpen() {
			p.stall.hasFailed = false
			c.barriers.addSeal(c.now, p)
		}
		p.finishWaiters(ledger.Outcome{Payment: p.result})
		c.setPhase(p, phaseRecording)
	case isDiagnosed && member.diagnosis.isSealBad && c.proposeFailure(member):
	default: // Only plain shares can show whether a share or the seal is wrong.
		if !member.isFast {
			p.stall = cmp.Or(p.stall, &openingStall{diagnosisAt: c.now + diagnosisDelay})
			if isDiagnosed {
				p.stall.hasFailed = true
			}
		}
		c.setPhase(p, phaseSealed)
		p.block.shareTimer.deadline = c.now
	}
}
