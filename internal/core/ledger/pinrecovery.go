package ledger

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/scheme"
)

// This file has rule 12 of package vote. All voters are new after a recovery, so none could void a round.
//
// After a loss of data, the survivors' disks do not show whether the lost log has opened a round or voided it. Its seal is
// therefore held, and opens only if the admins list its signature. Otherwise it ends as an uncommitted seal does.

// decideRounds takes the approved Recovery that follows a FreezeAll or a Renumbering. It leaves no payment undecided.
func (l *Ledger) decideRounds(recovery *logformat.Recovery) {
	for _, votes := range recovery.Votes {
		round := l.FindRound(votes.Round)
		for _, member := range votes.Members {
			if round.GetUndecided().Contains(member.Position) {
				l.sealReportedVotes(round.GetPin(member.Position).GetPayment(), member.Sums)
			}
		}
	}
	for _, p := range l.ListOpenPayments() {
		switch {
		case !p.Pin.IsUndecided():
		//guard:reject I3 TestRecoveryEndsAPinWithoutAVote
		case l.hasAppliedFreezeAll:
			l.endReservation(p)
		default:
			//guard:effect I7 TestRecoveryWithoutAFreezeDecidesEveryRound
			l.movePin(p, record.PinVoided)
		}
	}
}

// findLossTime lowers the plan's lossTime to the oldest round whose signature only the admins' list can show. It was returned before its Record.
func (l *Ledger) findLossTime(lossTime uint64) uint64 {
	for _, p := range l.ListOpenPayments() {
		//guard:reject I3 TestLossStartsAtTheOldestRoundThatMayHaveOpened
		if p.Pin.IsUndecided() || opensOnlyIfListed(p) {
			lossTime = min(lossTime, uint64(p.Pin.GetRound().Time))
		}
	}
	return lossTime
}

func (l *Ledger) sealReportedVotes(p *Payment, sums []logformat.Sum) {
	phase := record.PhaseSealed
	//guard:reject I3 TestRecoveredVoteOpensOnlyIfItsSignatureIsListed
	if l.hasAppliedFreezeAll {
		phase, p.Pin.OpensOnlyIfListed = record.PhaseHeld, true
	}
	if l.sealWithSums(p, sums, phase); opensOnlyIfListed(p) {
		l.queueHeldSeal(p)
	}
}

// holdUntilListed takes a direct seal that is not known to be committed. Its signature may have been returned before the seal.
func (l *Ledger) holdUntilListed(p *Payment) {
	l.releasePayment(p)
	p.Pin.OpensOnlyIfListed = true
	l.enterPhase(p, record.PhaseHeld)
	l.queueHeldSeal(p)
}

func opensOnlyIfListed(p *Payment) bool { return p.Pin != nil && p.Pin.OpensOnlyIfListed }

// endUnlistedSeals follows b's complete list.
func (l *Ledger) endUnlistedSeals(b *state.Business) {
	for _, p := range l.ListOpenPayments() {
		//guard:require I3 TestListEndsOnlyTheUnlistedSealsOfItsBusiness only=Number
		if opensOnlyIfListed(p) && p.Business.Number == b.Number {
			walletID, requestID := p.Record.Wallet, p.Record.RequestID
			l.endDoubtfulPayment(p)
			l.replaceOffsets(l.loadLostRequest(b, walletID, requestID, api.Address{}, api.Key{}), nil) // Any other line would have ended p.
		}
	}
}

// listSumIDs returns the result of getSealID and, for a direct seal, the IDs of its other sums.
func listSumIDs(p *Payment) []api.Hash {
	ids := []api.Hash{getSealID(p)}
	if p.Seal != nil && p.Seal.Direct != nil {
		for _, sum := range p.Seal.Direct.OtherSums {
			//guard:effect I3 TestRecoveredVoteOpensOnlyIfItsSignatureIsListed
			ids = append(ids, deriveSealID(scheme.GetByChain(p.Wallet.ChainID), sum.R))
		}
	}
	return ids
}

// findVotedSealIDs returns the ID that each payment with a pin and one of votes has if that vote opens.
func (l *Ledger) findVotedSealIDs(votes []logformat.Vote) map[*Payment]api.Hash {
	ids := make(map[*Payment]api.Hash)
	for _, vote := range votes {
		if pin := l.FindRound(vote.Round).GetPin(vote.Position); pin != nil {
			ids[pin.GetPayment()] = deriveSealID(scheme.GetByChain(pin.GetEvaluation().Chain), vote.Sum.R)
		}
	}
	return ids
}

func hasCommittedSeal(p *Payment, isCommitted map[api.Hash]bool) bool {
	return slices.ContainsFunc(listSumIDs(p), func(id api.Hash) bool { return isCommitted[id] })
}
