package signer

import (
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// Host is what a ShardSigner knows of its replica beyond the ledger.
type Host interface {
	// GetVoters returns the recipients of the replies in a direct round.
	GetVoters() [cluster.OperatorCount]cluster.NodeID
	// FindVote returns the sum that the replica has stored for a payment with a pin, or nil.
	FindVote(*ledger.Payment) *logformat.Sum
	// ListUnapplied returns the argument of ledger.Ledger.PredictReservations for the entry at index. It returns nil
	// unless leader has appended that entry in the current term, and all entries are prepared. Process follows a preparation
	// that it has found incomplete. The result is valid until the next call.
	ListUnapplied(leader cluster.NodeID, index uint64) []*ledger.PreparedEntry
}

// predictedEntry holds the predictions for one entry, during one Process.
type predictedEntry struct {
	// index is zero if there are none.
	index         uint64
	isPredictable bool
	reserved      Reservations[ledger.Prediction]
}

func (e *predictedEntry) reset() {
	e.index = 0
	e.reserved.Reset()
}

// tryEarlyRound starts the round of a request whose entry is not applied, and reports whether it has (rule 3).
func (s *ShardSigner) tryEarlyRound(waiting *waitingRequest) (isStarted bool, err error) {
	if waiting.awaitsApply {
		return false, nil
	}
	entries, predicted := s.host.ListUnapplied(waiting.link.Peer, waiting.Index), &s.predicted
	if entries == nil {
		return false, nil
	}
	if predicted.index != waiting.Index {
		predicted.reset()
		predictions, isPredictable := s.ledger.PredictReservations(entries)
		predicted.index, predicted.isPredictable = waiting.Index, isPredictable
		for i := range predictions {
			predicted.reserved.Add(&predictions[i].Evaluation, &predictions[i])
		}
	}
	if waiting.awaitsApply = true; !predicted.isPredictable {
		return false, nil
	}
	round, matches := s.newCheckedRound(waiting), predicted.reserved.MatchTags(waiting.SignRequest)
	predictions := matches[:len(waiting.Members)]
	if round.isEarly, err = s.approvePredictions(round, predictions); round.isEarly {
		s.startRound(round)
	} else if slices.ContainsFunc(predictions, s.isDenied) {
		//guard:effect I1 sim.TestSlowObjectorIsNotHedged
		s.sendNotice(waiting)
	}
	return round.isEarly, err
}

func (s *ShardSigner) sendNotice(waiting *waitingRequest) {
	if !waiting.hasNotice {
		waiting.hasNotice = true
		s.signer.config.Network.Send(waiting.link.Peer, s.shard, &peerproto.ObjectionNotice{Round: waiting.Round})
	}
}

// approvePredictions reports whether each member of round is approved, or will not be reserved.
func (s *ShardSigner) approvePredictions(round *Round, predictions []*ledger.Prediction) (isDecided bool, err error) {
	for position, prediction := range predictions {
		if prediction == nil && round.Request.Members[position].Payment == 0 {
			continue
		}
		if prediction != nil && prediction.IsRepeated && round.Request.IsDirect {
			continue // If the entry reserves it again, it gets an ordinary round.
		}
		if prediction == nil || prediction.IsInDoubt || round.isTooLate(&prediction.Evaluation, prediction.ValidUntil) {
			return false, nil
		}
		isApproved, _, err := s.approveMember(round, position, &prediction.Evaluation, prediction.Evaluation.Time, prediction.HasExpiredAgent(round.confirmedTime))
		//guard:reject I1 sim.TestObjectorWaitsForTheApply only=isApproved
		if !isApproved || err != nil {
			return false, err
		}
	}
	return s.findSeeds(round), nil
}

// isDenied accepts a nil prediction, and one in doubt.
func (s *ShardSigner) isDenied(prediction *ledger.Prediction) bool {
	if prediction == nil {
		return false
	}
	request := prediction.Evaluation.Request
	return s.signer.config.Rules.FindMatch(request.Business, request.Wallet, &request.Intent) != ""
}
