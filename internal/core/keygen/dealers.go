package keygen

import (
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// An operator's penalty is the number of dealings that it has missed in a row, plus these.
const (
	// accusedPenalty is for a dealing that was proven wrong.
	accusedPenalty = 4
	// unconfirmedPenalty is for a source that it has not confirmed. It may only have been absent.
	unconfirmedPenalty = 1
	// newcomerPenalty is for a source from before it joined. It may have its predecessor's key file.
	newcomerPenalty = 2
	maxPenalty      = 7
	// retryDelay doubles with each unit of penalty, to about half a minute.
	retryDelay = 250 * time.Millisecond
)

// sourceHolders holds the operators that have confirmed a batch, and those to which it was dealt.
type sourceHolders struct{ confirmed, recipients cluster.OperatorSet }

var allHolders = sourceHolders{cluster.AllOperators, cluster.AllOperators}

// dealerRecord is what a leader has seen of each operator as a dealer. It excludes nobody, because a faulty operator may
// be one of only three holders.
type dealerRecord struct {
	missCounts [cluster.OperatorCount]int
	accused    cluster.OperatorSet
	// rotation breaks ties, so that equal operators share the work.
	rotation int
}

func (r *dealerRecord) getPenalty(operator cluster.Operator, holders sourceHolders) int {
	penalty := r.missCounts[operator-1]
	if r.accused.Contains(operator) {
		penalty += accusedPenalty
	}
	if !holders.recipients.Contains(operator) {
		penalty += newcomerPenalty
	}
	if !holders.confirmed.Contains(operator) {
		penalty += unconfirmedPenalty
	}
	return penalty
}

// chooseDealers returns the best three of at least three candidates for a source with the given holders, and their total penalty.
func (r *dealerRecord) chooseDealers(candidates cluster.OperatorSet, holders sourceHolders) (dealers cluster.OperatorSet, total int) {
	getRank := func(operator cluster.Operator) int {
		return r.getPenalty(operator, holders)*cluster.OperatorCount + (int(operator)+r.rotation)%cluster.OperatorCount
	}
	ranked := slices.SortedFunc(candidates.All(), func(a, b cluster.Operator) int { return getRank(a) - getRank(b) })
	for _, operator := range ranked[:cluster.Threshold] {
		dealers, total = dealers.With(operator), total+r.getPenalty(operator, holders)
	}
	return dealers, total
}

// getStartDelay returns the least time from the previous batch to one that dealers deal. It keeps a faulty dealer that
// cannot be avoided from filling the log, and a slow one from having each attempt replaced by the next.
func (r *dealerRecord) getStartDelay(dealers cluster.OperatorSet) time.Duration {
	highest := 0
	for operator := range dealers.All() {
		highest = max(highest, r.getPenalty(operator, allHolders))
	}
	return retryDelay * (1<<min(highest, maxPenalty) - 1)
}
