package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// The limits on Log.ForkSeals. They hold until the operators have chosen a source, because the kept side may have run for months.
const (
	maxForkSealsPerLog    = 50_000
	maxForkSealsPerReport = 250_000
	unlimitedSealCount    = math.MaxInt
)

// Seals is what the reports show of a shard's seals. Its fields are those of a logformat.Recovery.
type Seals struct {
	Committed []api.Hash              `json:"committed,omitempty"`
	Dropped   []logformat.DroppedSeal `json:"dropped,omitempty"`
	Votes     []Vote                  `json:"votes,omitempty"`
}

// inspectForkSeals completes described with at most maxCount of the seals after commonIndex.
func (a *appliedLog) inspectForkSeals(described *Log, commonIndex uint64, maxCount int) error {
	payments, err := a.ListSealedPayments(commonIndex, maxCount, a.votes...)
	for _, payment := range payments[:min(len(payments), maxCount)] {
		described.ForkSeals = append(described.ForkSeals, payment.MakeDroppedSeal())
	}
	described.HasMoreForkSeals = len(payments) > maxCount
	if described.HasUnreadForkSeals = errors.Is(err, disk.ErrNotLoaded); described.HasUnreadForkSeals {
		return nil
	}
	return err
}

func checkDroppedSeals(seals []logformat.DroppedSeal) error {
	for _, seal := range seals {
		if err := cmp.Or(api.CheckID("business", seal.Business), api.CheckID("wallet", seal.Wallet), api.CheckID("request_id", seal.RequestID)); err != nil {
			return err
		}
		if seal.Payee.Chain == 0 {
			return fmt.Errorf("the seal of request ID %q has no payee", seal.RequestID)
		}
	}
	return nil
}

// addSeals decides what becomes of the seals of a plan that continues from source.
//
// A committed seal gives a second signature only if a log without it has sealed its request ID too. It opens at once if no
// report shows such a log, or if Seals.Dropped holds all that such logs have opened. A backup may precede any number of them.
func (p *Plan) addSeals(source *Log, logs []Log, previous []PreviousPlan, hasUnknownLog bool) error {
	dropped, missed := p.Fork.selectDroppedLogs(logs), source.selectMissedPlans(previous)
	for _, log := range dropped {
		//guard:reject I3 TestPlanNeedsEverySealOfADroppedLog TestSourceBehindAnotherCopyDropsThatCopy
		if log.HasMoreForkSeals || !log.hasForkSealsBeyond(source) {
			return fmt.Errorf("the plan of shard %d drops the log of node %s, whose report has only %d of its payments: "+
				"run inspect again on that node, with all these reports as its arguments and the same --source", log.Shard, log.getName(), len(log.ForkSeals))
		}
	}
	p.Seals.Committed = collectCommittedSeals(source, logs, missed)
	p.Seals.Dropped = collectDroppedSeals(dropped, source.selectUnappliedPlans(previous))
	//guard:effect I3 TestPlanConsumesTruncatedRequestsThatItsSourceLacks
	p.Seals.Dropped = append(p.Seals.Dropped, collectTruncatedRequests(source, logs, dropped)...)
	if slices.ContainsFunc(dropped, func(log Log) bool { return log.HasUnreadForkSeals }) ||
		p.Fork != nil && slices.ContainsFunc(logs, func(log Log) bool { return log.IsIncomplete }) {
		p.HasUnlistedSeals = true
	}
	reportedIDs := collectCommittedSeals(source, logs, nil)
	hasMissedOtherLog := slices.ContainsFunc(missed, func(plan PreviousPlan) bool { return !plan.hasOpenedAll(reportedIDs) })
	//guard:reject I3 TestSealsAreHeldUnlessEveryOtherSealIsKnown TestLargePlanPutsEverySealIntoSignedEntries
	if hasUnknownLog || hasMissedOtherLog || source.isRestored || p.HasUnlistedSeals || p.Fork != nil && p.Fork.HasUnreportedOpeners || len(p.buildCommands()) > 1 {
		p.HoldsSeals = true
	}
	return nil
}

// collectCommittedSeals returns the IDs of the seals that a log has committed and not recorded. An ID is valid in every
// log, because it names one signing round.
func collectCommittedSeals(source *Log, logs []Log, missed []PreviousPlan) (ids []api.Hash) {
	isListed := make(map[api.Hash]bool)
	addIDs := func(candidates []api.Hash) {
		for _, id := range candidates {
			if !isListed[id] && len(ids) < logformat.MaxCommittedSeals {
				isListed[id], ids = true, append(ids, id)
			}
		}
	}
	for _, log := range append([]Log{*source}, logs...) {
		//guard:require I3 TestUnfinishedRecoveryProvesNoSealCommitted
		if !log.IsRecoveryUnfinished {
			addIDs(log.OpenSeals)
		}
	}
	for _, plan := range missed {
		addIDs(plan.Seals.Committed)
	}
	return ids
}

// collectDroppedSeals returns the distinct seals of the dropped logs and of the missed plans.
func collectDroppedSeals(dropped []Log, missed []PreviousPlan) (seals []logformat.DroppedSeal) {
	isListed := make(map[logformat.DroppedSeal]bool)
	addSeals := func(candidates []logformat.DroppedSeal) {
		for _, seal := range candidates {
			if !isListed[seal] {
				isListed[seal], seals = true, append(seals, seal)
			}
		}
	}
	for _, plan := range missed {
		//guard:effect I3 TestRestartedRecoveryKeepsTheSealsOfTheFirstPlan
		addSeals(plan.Seals.Dropped)
	}
	for _, log := range dropped {
		addSeals(log.ForkSeals)
	}
	return seals
}

// hasForkSealsBeyond reports whether l.ForkSeals starts no later than l's fork from source. Unless Inspect was told the source,
// it lists no seals for a log that l only extends.
func (l *Log) hasForkSealsBeyond(source *Log) bool {
	if l.SourceHead != nil {
		return reflect.DeepEqual(*l.SourceHead, source.getHead())
	}
	return !l.findComparison(source.getHead()).IsOnLog && !source.isAbandonedBy(l)
}

// hasOpenedAll reports whether the log that p recovered had each of the seals ids, and opened it at once.
func (p PreviousPlan) hasOpenedAll(ids []api.Hash) bool {
	isKept := make(map[api.Hash]bool)
	for _, id := range p.Seals.Committed {
		isKept[id] = !p.HoldsSeals
	}
	for _, seal := range p.Seals.Dropped {
		delete(isKept, seal.ID)
	}
	return !slices.ContainsFunc(ids, func(id api.Hash) bool { return !isKept[id] })
}
