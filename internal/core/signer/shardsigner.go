package signer

import (
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/scheme"
	"github.com/cuvane/cuvane/internal/core/secrets"
)

const (
	// maxWaitingPayments and applyTimeout bound each operator's requests that wait for the replica to apply their index.
	maxWaitingPayments = 1 << 14
	applyTimeout       = time.Second
)

type waitingRequest struct {
	*peerproto.SignRequest
	link     peers.Link
	deadline time.Duration
}

// ShardSigner answers the signing and opening requests of one shard from that shard's own replica.
// It runs on the shard's event loop.
type ShardSigner struct {
	signer  *Signer
	shard   cluster.Shard
	ledger  *ledger.Ledger
	waiting []waitingRequest
	// waitingCounts holds the number of members of the waiting rounds that each operator coordinates.
	waitingCounts [cluster.OperatorCount]int
	// reserved holds the payments that were reserved since the last Process, while a request was waiting.
	reserved   Reservations
	objections objectionStore
}

// NewShardSigner returns the ShardSigner for a replica's ledger.
func (s *Signer) NewShardSigner(shard cluster.Shard, state *ledger.Ledger) *ShardSigner {
	return &ShardSigner{signer: s, shard: shard, ledger: state, objections: objectionStore{byPayment: make(map[logformat.PaymentID]*peerproto.Objection)}}
}

// HandleSignRequest queues a request for the next call to Process. It abstains from a round that a
// banned operator coordinates or signs in.
func (s *ShardSigner) HandleSignRequest(now time.Duration, link peers.Link, request *peerproto.SignRequest) {
	waitingCount := &s.waitingCounts[link.Peer.Operator()-1]
	involvesBanned := request.Signers.With(link.Peer.Operator())&s.signer.config.Bans.Get() != 0
	//guard:reject I1 sim.TestSignerAbstainsFromRoundsWithBannedOperators only=involvesBanned
	//guard:reject I1 TestShardSignerAbstainsFromARoundOfOtherSigners only=Contains
	//guard:reject I7 TestShardSignerBoundsWaitingRounds only=maxWaitingPayments
	if *waitingCount >= maxWaitingPayments || involvesBanned || !request.Signers.Contains(s.signer.config.Self.Operator()) {
		s.signer.sendReply(newRound(link, s.shard, request))
		return
	}
	*waitingCount += len(request.Members)
	s.waiting = append(s.waiting, waitingRequest{request, link, now + applyTimeout})
}

// HandlePayment takes a payment that the ledger has changed.
func (s *ShardSigner) HandlePayment(payment *ledger.Payment) {
	s.updateObjection(payment)
	if len(s.waiting) > 0 && payment.Phase == record.PhaseSigning {
		s.reserved.Add(payment)
	}
}

// Process decides the requests whose evaluations the replica has applied. It abstains from all
// unless isTrusted, which says that the replica has caught up (I8) and has not diverged (I10).
func (s *ShardSigner) Process(now time.Duration, isTrusted bool) (err error) {
	s.refreshObjections()
	s.processWaitingObjections(now)
	applied := s.ledger.GetHead().Index
	isTrusted = isTrusted && s.findKeyFile() != nil
	s.waiting = slices.DeleteFunc(s.waiting, func(waiting waitingRequest) bool {
		switch {
		case err != nil:
			return false
		//guard:require I8 sim.TestReplicaThatHasNotCaughtUpServesNothing only=isTrusted
		case isTrusted && waiting.Index <= applied:
			err = s.decideRound(newRound(waiting.link, s.shard, waiting.SignRequest))
		case isTrusted && now < waiting.deadline:
			return false
		default:
			s.signer.sendReply(newRound(waiting.link, s.shard, waiting.SignRequest))
		}
		s.waitingCounts[waiting.link.Peer.Operator()-1] -= len(waiting.Members)
		return true
	})
	s.reserved.Reset()
	return err
}

// findKeyFile returns the key file of the manifest in force, or nil.
func (s *ShardSigner) findKeyFile() *secrets.KeyFile {
	return s.signer.config.KeyFiles.FindKeyFile(s.ledger.GetManifest())
}

// decideRound passes to the Signer only the members for which this replica holds a reservation (I1).
func (s *ShardSigner) decideRound(round *Round) error {
	request, wallTime, confirmedTime := round.Request, s.signer.config.Clock.GetWallTime(), s.signer.config.GetConfirmedTime()
	round.manifest, round.approved = s.ledger.GetManifest(), make([]approvedMember, 0, len(request.Members))
	tagged := s.reserved.MatchTags(request)
	s.ledger.PrefetchKeyBatches(tagged[:len(request.Members)])
	for position, member := range request.Members {
		payment := tagged[position]
		if member.Payment != 0 {
			payment = s.ledger.GetOpenPayment(member.Payment)
		}
		//guard:reject I1 sim.TestSignerApprovesOnlyItsOwnReservation sim.TestSignerAbstainsIfItsClockIsFarFromTheEvaluation
		if payment == nil || payment.Phase != record.PhaseSigning || payment.Evaluation.Index != request.Index ||
			!isEvaluationNear(payment.Evaluation.Time, wallTime) {
			continue
		}
		// Log time follows the leader, and the slowest clock of three operators, so an agent can have expired before it.
		//guard:reject I5 sim.TestSignerAbstainsIfTheAgentHasExpiredByItsClock sim.TestSignerAbstainsIfTheAgentHasExpiredByTheConfirmedTime
		if ledger.HasExpiredAgent(payment, confirmedTime) {
			continue
		}
		if err := s.decideMember(round, position, payment); err != nil {
			return err
		}
	}
	if len(round.approved) > 0 {
		round.seeds = s.signer.Keyring.FindSeeds(s.ledger, request.Seeds)
	}
	if round.seeds == nil || request.Seeds.Epoch > s.signer.getEpoch() || !s.signer.Rounds.Push(round.Link.Peer.Operator(), round) {
		s.signer.sendReply(round)
	}
	return nil
}

// isEvaluationNear reports whether wallTime is near any time at which a payment that was evaluated at evaluationTime is signing.
func isEvaluationNear(evaluationTime, wallTime int64) bool {
	return peers.IsClockNear(min(max(wallTime, evaluationTime), evaluationTime+ledger.SigningTimeout), wallTime)
}

// decideMember approves a reserved payment, unless a local rule denies it or the request names unusable keys.
func (s *ShardSigner) decideMember(round *Round, position int, payment *ledger.Payment) (err error) {
	evaluation := payment.Evaluation
	//guard:reject I1 sim.TestSignerSendsNoShareAgainstItsDenyRule
	if objection := s.applyRules(payment); objection != nil {
		round.replies[position] = s.signer.makeObjectingReply(round.manifest, evaluation, objection.Message)
		return nil
	}
	key, isUsable := s.ledger.LocateKey(evaluation, round.Request.GetKeys(position))
	//guard:reject K4 sim.TestSignerUsesOnlyTheNamedKeysAndScheme
	if !isUsable || scheme.GetByChain(evaluation.Chain) != round.Request.GetScheme() {
		return nil
	}
	member := approvedMember{position: position, evaluation: evaluation, keyIndex: key.Index}
	if member.keys, err = s.ledger.GetKeySummary(key.Batch); err != nil {
		return err
	}
	if member.shares = s.signer.Keyring.GetCachedShares(member.keys); member.shares == nil {
		if member.keys, err = s.ledger.GetKeyBatch(key.Batch); err != nil {
			return err
		}
	}
	round.approved = append(round.approved, member)
	return nil
}
