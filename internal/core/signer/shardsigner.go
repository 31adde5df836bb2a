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
	// awaitsApply says that the round has been considered for early shares.
	awaitsApply bool
	// hasNotice says that the coordinator has been sent a peerproto.ObjectionNotice.
	hasNotice bool
}

// ShardSigner answers the signing and opening requests of one shard from that shard's own replica.
// It runs on the shard's event loop.
type ShardSigner struct {
	signer  *Signer
	shard   cluster.Shard
	ledger  *ledger.Ledger
	host    Host
	waiting []waitingRequest
	// waitingCounts holds the number of members of the waiting rounds that each operator coordinates.
	waitingCounts [cluster.OperatorCount]int
	// reserved holds the payments that were reserved since the last Process, while a request was waiting.
	reserved   Reservations[ledger.Payment]
	predicted  predictedEntry
	objections objectionStore
}

// NewShardSigner returns the ShardSigner for a replica's ledger.
func (s *Signer) NewShardSigner(shard cluster.Shard, state *ledger.Ledger, host Host) *ShardSigner {
	return &ShardSigner{signer: s, shard: shard, ledger: state, host: host, objections: objectionStore{byPayment: make(map[logformat.PaymentID]*peerproto.Objection)}}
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
	s.waiting = append(s.waiting, waitingRequest{SignRequest: request, link: link, deadline: now + applyTimeout})
}

// HandlePayment takes a payment that the ledger has changed.
func (s *ShardSigner) HandlePayment(payment *ledger.Payment) {
	s.updateObjection(payment)
	if len(s.waiting) > 0 && payment.Phase == record.PhaseSigning {
		s.reserved.Add(payment.Evaluation, payment)
	}
}

// Process decides the requests whose evaluations the replica has applied or can predict. It abstains from all
// unless isTrusted, which says that the replica has caught up (I8) and has not diverged (I10).
func (s *ShardSigner) Process(now time.Duration, isTrusted bool) (err error) {
	s.refreshObjections()
	s.processWaitingObjections(now)
	isTrusted = isTrusted && s.findKeyFile() != nil
	remaining := s.waiting[:0]
	for i := range s.waiting {
		waiting, isDecided := &s.waiting[i], false
		if err == nil {
			isDecided, err = s.decideRequest(waiting, now, isTrusted)
		}
		if isDecided {
			s.waitingCounts[waiting.link.Peer.Operator()-1] -= len(waiting.Members)
		} else {
			remaining = append(remaining, *waiting)
		}
	}
	s.waiting = slices.Delete(s.waiting, len(remaining), len(s.waiting))
	s.reserved.Reset()
	s.predicted.reset()
	return err
}

// decideRequest reports false if the request must wait.
func (s *ShardSigner) decideRequest(waiting *waitingRequest, now time.Duration, isTrusted bool) (isDecided bool, err error) {
	//guard:require I8 sim.TestReplicaThatHasNotCaughtUpServesNothing
	//guard:require I8 sim.TestUntrustedReplicaSendsNoEarlyShare
	if isTrusted {
		if waiting.Index <= s.ledger.GetHead().Index {
			if now < waiting.deadline && s.awaitsPins(waiting) {
				return false, nil
			}
			return true, s.decideRound(s.newCheckedRound(waiting))
		}
		if isDecided, err = s.tryEarlyRound(waiting); isDecided || err != nil || now < waiting.deadline {
			return isDecided, err
		}
	}
	s.signer.sendReply(newRound(waiting.link, s.shard, waiting.SignRequest))
	return true, nil
}

// findKeyFile returns the key file of the manifest in force, or nil.
func (s *ShardSigner) findKeyFile() *secrets.KeyFile {
	return s.signer.config.KeyFiles.FindKeyFile(s.ledger.GetManifest())
}

// newCheckedRound returns a round with all that approveMember needs.
func (s *ShardSigner) newCheckedRound(waiting *waitingRequest) *Round {
	round, config := newRound(waiting.link, s.shard, waiting.SignRequest), &s.signer.config
	round.manifest, round.approved = s.ledger.GetManifest(), make([]approvedMember, 0, len(waiting.Members))
	round.wallTime, round.confirmedTime = config.Clock.GetWallTime(), config.GetConfirmedTime()
	if waiting.IsDirect {
		round.id, round.voters = ComputeRoundID(waiting.SignRequest), s.host.GetVoters()
	}
	return round
}

// decideRound takes a round whose entry is applied. It passes to the Signer only the members for which this replica holds a
// reservation (I1).
func (s *ShardSigner) decideRound(round *Round) error {
	request := round.Request
	tagged := s.reserved.MatchTags(request)
	s.ledger.PrefetchKeyBatches(tagged[:len(request.Members)])
	for position, member := range request.Members {
		payment := tagged[position]
		if member.Payment != 0 {
			payment = s.ledger.GetOpenPayment(member.Payment)
		}
		//guard:reject I1 sim.TestSignerApprovesOnlyItsOwnReservation
		if payment == nil || payment.Phase != record.PhaseSigning || payment.Evaluation.Index != request.Index {
			continue
		}
		if payment.Pin.HoldsReservation() && !s.isAllowedByPin(round, position, payment) {
			continue
		}
		logTime := payment.Evaluation.Time
		if payment.Pin.GetState() == record.PinVoided {
			//guard:effect I7 sim.TestPinnedPaymentWithoutVotesOutlastsAnOutage
			logTime = s.ledger.GetHead().Time // Rule 8 of package vote.
		}
		_, denyRule, err := s.approveMember(round, position, payment.Evaluation, logTime, ledger.HasExpiredAgent(payment, round.confirmedTime))
		if err != nil {
			return err
		}
		if denyRule != "" {
			round.replies[position] = s.signer.makeObjectingReply(round.manifest, payment.Evaluation, s.MakeObjection(payment, "its local rule "+denyRule+" denies the payment").Message)
		}
	}
	if s.findSeeds(round) {
		s.startRound(round)
	} else {
		s.signer.sendReply(round)
	}
	return nil
}

// findSeeds reports whether this operator can mask the shares of the approved members.
func (s *ShardSigner) findSeeds(round *Round) bool {
	if len(round.approved) == 0 {
		return true
	}
	round.seeds = s.signer.Keyring.FindSeeds(s.ledger, round.Request.Seeds)
	return round.seeds != nil && round.Request.Seeds.Epoch <= s.signer.getEpoch()
}

// startRound passes round to the Signer, or answers it if it has no approved member or the queue is full.
func (s *ShardSigner) startRound(round *Round) {
	if len(round.approved) == 0 || !s.signer.Rounds.Push(round.Link.Peer.Operator(), round) {
		s.signer.sendReply(round)
	}
}

// isEvaluationNear reports whether wallTime is near any time at which a payment that was evaluated at evaluationTime is signing.
func isEvaluationNear(evaluationTime, wallTime int64) bool {
	return peers.IsClockNear(min(max(wallTime, evaluationTime), evaluationTime+ledger.SigningTimeout), wallTime)
}

// approveMember adds an evaluation to round.approved if it passes this operator's own checks, and the request names usable
// keys. logTime is the one that this node's clock must be near. denyRule is the name of a local rule that denies it, or "".
func (s *ShardSigner) approveMember(round *Round, position int, evaluation *ledger.Evaluation, logTime int64, hasExpiredAgent bool) (isApproved bool, denyRule string, err error) {
	// Log time follows the leader, and the slowest clock of three operators, so an agent can have expired before it.
	//guard:reject I5 sim.TestSignerAbstainsIfTheAgentHasExpiredByItsClock sim.TestSignerAbstainsIfTheAgentHasExpiredByTheConfirmedTime only=hasExpiredAgent
	//guard:reject I1 sim.TestSignerAbstainsIfItsClockIsFarFromTheEvaluation only=isEvaluationNear
	if hasExpiredAgent || !isEvaluationNear(logTime, round.wallTime) {
		return false, "", nil
	}
	//guard:reject I1 sim.TestSignerSendsNoShareAgainstItsDenyRule
	if denyRule = s.signer.config.Rules.FindMatch(evaluation.Request.Business, evaluation.Request.Wallet, &evaluation.Intent); denyRule != "" {
		return false, denyRule, nil
	}
	key, isUsable := s.ledger.LocateKey(evaluation, round.Request.GetKeys(position))
	//guard:reject K4 sim.TestSignerUsesOnlyTheNamedKeysAndScheme
	if !isUsable || scheme.GetByChain(evaluation.Chain) != round.Request.GetScheme() {
		return false, "", nil
	}
	member := approvedMember{position: position, evaluation: evaluation, keyIndex: key.Index}
	if member.keys, err = s.ledger.GetKeySummary(key.Batch); err != nil {
		return false, "", err
	}
	if member.shares = s.signer.Keyring.GetCachedShares(member.keys); member.shares == nil {
		if member.keys, err = s.ledger.GetKeyBatch(key.Batch); err != nil {
			return false, "", err
		}
	}
	round.approved = append(round.approved, member)
	return true, "", nil
}
