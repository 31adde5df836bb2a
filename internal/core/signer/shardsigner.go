package signer

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/scheme"
	"github.com/cuvane/cuvane/internal/lib/hashtable"
	"github.com/cuvane/cuvane/internal/lib/prefetch"
)

const (
	// maxWaitingRounds and applyTimeout bound each operator's requests that wait for the replica to apply their index.
	maxWaitingRounds = 1 << 14
	applyTimeout     = time.Second
)

type waitingRound struct {
	round *Round
	// index is round.Request.Index, copied so that a scan of the waiting rounds follows no pointer.
	index    uint64
	deadline time.Duration
}

// ShardSigner answers the signing and opening requests of one shard from that shard's own replica.
// It runs on the shard's event loop.
type ShardSigner struct {
	signer  *Signer
	shard   cluster.Shard
	ledger  *ledger.Ledger
	waiting []waitingRound
	// waitingCounts holds the number of waiting rounds that each operator coordinates.
	waitingCounts [cluster.OperatorCount]int
	// early holds the waiting rounds that name their payment by its request's tag.
	early      hashtable.Table[earlyRound]
	objections objectionStore
}

// An earlyRound repeats the tag and the index of its request, so that a lookup follows no pointer.
type earlyRound struct {
	tag   peerproto.RequestTag
	index uint64
	round *Round
}

func hashTag(tag peerproto.RequestTag) hashtable.Hash {
	return hashtable.HashWords(binary.LittleEndian.Uint64(tag[:]), 0)
}

// findEarlyRound returns nil if no waiting round has tag.
func (s *ShardSigner) findEarlyRound(tag peerproto.RequestTag) *earlyRound {
	return s.early.Find(hashTag(tag), func(early earlyRound) bool { return early.tag == tag })
}

// removeEarlyRound does nothing unless s.early holds round.
func (s *ShardSigner) removeEarlyRound(round *Round) {
	s.early.Remove(hashTag(round.Request.Tag), func(early earlyRound) bool { return early.round == round })
}

// NewShardSigner returns the ShardSigner for a replica's ledger.
func (s *Signer) NewShardSigner(shard cluster.Shard, state *ledger.Ledger) *ShardSigner {
	return &ShardSigner{signer: s, shard: shard, ledger: state, objections: objectionStore{byPayment: make(map[logformat.PaymentID]*peerproto.Objection)}}
}

// HandleSignRequest queues a request for the next call to Process. It abstains from a round that a
// banned operator coordinates or signs in.
func (s *ShardSigner) HandleSignRequest(now time.Duration, link peers.Link, request *peerproto.SignRequest) {
	round := &Round{Link: link, Shard: s.shard, Request: request, payment: request.Payment}
	waitingCount := &s.waitingCounts[link.Peer.Operator()-1]
	involvesBanned := request.Signers.With(link.Peer.Operator())&s.signer.config.Bans.Get() != 0
	//guard:reject I1 sim.TestSignerAbstainsFromRoundsWithBannedOperators only=involvesBanned
	//guard:reject I1 TestShardSignerAbstainsFromARoundOfOtherSigners only=Contains
	//guard:reject I7 TestShardSignerBoundsWaitingRounds only=maxWaitingRounds
	if *waitingCount >= maxWaitingRounds || involvesBanned || !request.Signers.Contains(s.signer.config.Self.Operator()) {
		s.signer.abstain(round)
		return
	}
	*waitingCount++
	s.waiting = append(s.waiting, waitingRound{round: round, index: request.Index, deadline: now + applyTimeout})
	if request.Payment != 0 {
		return
	}
	early := earlyRound{request.Tag, request.Index, round}
	if previous := s.findEarlyRound(request.Tag); previous != nil {
		*previous = early
	} else {
		s.early.Insert(hashTag(request.Tag), early)
	}
}

// HandlePayment takes a payment that the ledger has changed, and gives its ID to a round that was
// requested ahead of its log entry.
func (s *ShardSigner) HandlePayment(payment *ledger.Payment) {
	s.updateObjection(payment)
	if s.early.Len() == 0 || payment.Phase != record.PhaseSigning {
		return
	}
	switch early := s.findEarlyRound(peerproto.GetRequestTag(payment.Evaluation.Request)); {
	case early == nil || early.index != payment.Evaluation.Index:
	case early.round.payment == 0:
		early.round.payment = payment.ID
		prefetch.Value(early.round.Request)
	case early.round.payment != payment.ID:
		// The tag is ambiguous, so the round abstains. A share for the wrong payment would abort the right one.
		early.round.payment = 0
		s.removeEarlyRound(early.round)
	}
}

// Process decides the requests whose evaluation the replica has applied. It abstains from all
// unless isTrusted, which says that the replica has caught up (I8) and has not diverged (I10).
func (s *ShardSigner) Process(now time.Duration, isTrusted bool) (err error) {
	s.processWaitingObjections(now)
	if len(s.waiting) == 0 {
		return nil
	}
	applied, wallTime := s.ledger.GetHead().Index, s.signer.config.Clock.GetWallTime()
	s.waiting = slices.DeleteFunc(s.waiting, func(waiting waitingRound) bool {
		switch {
		case err != nil:
			return false
		//guard:require I8 sim.TestReplicaThatHasNotCaughtUpServesNothing only=isTrusted
		case isTrusted && waiting.index <= applied:
			err = s.decide(waiting.round, wallTime)
		case isTrusted && now < waiting.deadline:
			return false
		default:
			s.signer.abstain(waiting.round)
		}
		s.waitingCounts[waiting.round.Link.Peer.Operator()-1]--
		s.removeEarlyRound(waiting.round)
		return true
	})
	return err
}

// decide passes a round to the Signer only for a reservation that this replica holds (I1).
func (s *ShardSigner) decide(round *Round, wallTime int64) (err error) {
	payment := s.ledger.GetOpenPayment(round.payment)
	//guard:reject I1 sim.TestSignerApprovesOnlyItsOwnReservation sim.TestSignerAbstainsIfItsClockIsFarFromTheEvaluation
	if payment == nil || payment.Phase != record.PhaseSigning || payment.Evaluation.Index != round.Request.Index ||
		!peers.IsClockNear(payment.Evaluation.Time, wallTime) {
		s.signer.abstain(round)
		return nil
	}
	evaluation := payment.Evaluation
	round.Evaluation = evaluation
	//guard:reject I1 sim.TestSignerSendsNoShareAgainstItsDenyRule
	if objection := s.applyRules(payment); objection != nil {
		s.signer.object(round, objection.Message)
		return nil
	}
	if round.Keys, err = s.ledger.GetKeySummary(evaluation); err != nil {
		return err
	}
	if round.shares = s.signer.Keyring.GetCachedShares(round.Keys); round.shares == nil {
		if round.Keys, err = s.ledger.GetKeyBatch(evaluation.Key.Batch); err != nil {
			return err
		}
	}
	if !s.signer.Rounds.Push(round.Link.Peer.Operator(), round) {
		s.signer.abstain(round)
	}
	return nil
}

// DeriveMaskShare returns this operator's plain mask share for a payment whose one valid seal the replica
// has applied (I3), and nil for any other.
func (s *ShardSigner) DeriveMaskShare(payment *ledger.Payment) *peerproto.MaskShare {
	//guard:reject I3 sim.TestLeaderOpensOnlyTheSealedRound
	if payment == nil || payment.Phase != record.PhaseSealed {
		return nil
	}
	id := scheme.GetByChain(payment.Evaluation.Chain)
	share := s.signer.config.Secrets.Seeds.DeriveShare(id.GetGroup(), payment.Seal.Digest, id.GetNoncePoint(payment.Seal.R))
	return &peerproto.MaskShare{Payment: payment.ID, Share: share}
}

// DeriveFastShare is DeriveMaskShare for the fast share. head is the hash after the seal's entry.
func (s *ShardSigner) DeriveFastShare(payment *ledger.Payment, head *[32]byte) *peerproto.MaskShare {
	//guard:reject I3 TestFastShareNeedsTheSealedPhase
	if payment.Phase != record.PhaseSealed {
		return nil
	}
	id := scheme.GetByChain(payment.Evaluation.Chain)
	share := s.signer.config.Secrets.Seeds.DeriveFastShare(id.GetGroup(), payment.Seal.Digest, id.GetNoncePoint(payment.Seal.R), head)
	return &peerproto.MaskShare{Payment: payment.ID, Share: share, IsFast: true}
}
