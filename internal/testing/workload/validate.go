package workload

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

const (
	maxWalletCount      = 10_000_000
	maxPayeeCount       = 10_000
	maxNodesPerOperator = 16
	maxZipfExponent     = 10
	maxRate             = 10_000_000
	maxLoad             = 10
	maxEditRate         = 10_000
	maxSeconds          = 7 * 24 * 60 * 60
	maxDelayMS          = 60_000
	maxBurstMS          = 1000
	maxStolenShare      = 0.9
	maxSkewMS           = 366 * 24 * 60 * 60 * 1000
	// maxArrivalCount keeps payment numbers within 32 bits.
	maxArrivalCount = 4_000_000_000
	// maxAmount keeps sums of amounts within 64 bits.
	maxAmount = 1_000_000_000 * api.Dollar
)

var (
	actions = []Action{
		ActionKill, ActionStop, ActionRestart, ActionWaitReady, ActionPause, ActionResume, ActionPartition,
		ActionHeal, ActionWipe, ActionDeleteHistory, ActionSnapshotDisk, ActionRestoreDisk, ActionSkewClock, ActionDelay,
		ActionStealCPU, ActionSlowSync, ActionPowerLoss, ActionDrain, ActionReplace,
	}
	editKinds = []EditKind{
		EditPayee, EditPerPaymentLimit, EditDailyCap, EditFreeze, EditAgentExpiry,
		EditPayeeList, EditBusinessCap, EditBusinessFreeze,
	}
)

func checkRange[T cmp.Ordered](key string, value, low, high T) error {
	if value >= low && value <= high {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", key, value, low, high)
}

// Validate returns an error that names each key with an invalid value.
func (w *Workload) Validate() error {
	problems := []error{
		checkRange("nodes_per_operator", w.NodesPerOperator, 1, maxNodesPerOperator),
		checkRange("base_share", w.BaseShare, 0, 1),
		checkRange("businesses", w.Businesses, 1, maxWalletCount),
		checkRange("wallets", w.Wallets, max(w.Businesses, 1), maxWalletCount),
		checkRange("business_size_zipf", w.BusinessSizeZipf, 0, maxZipfExponent),
		checkRange("wallet_zipf", w.WalletZipf, 0, maxZipfExponent),
		checkRange("payees_per_wallet", w.PayeesPerWallet, 1, maxPayeeCount),
		checkRange("rules.shared_payees", w.Rules.SharedPayees, 0, maxPayeeCount),
		checkRange("per_payment_limit", w.PerPaymentLimit, 2, maxAmount),
		checkRange("approval_delay_seconds", w.ApprovalDelaySeconds, 0, 3600),
		checkRange("policy_edits_per_second", w.PolicyEditsPerSecond, 0, maxEditRate),
		checkRange("resend_count", w.ResendCount, 1, 1e9),
		w.Amount.validate("amount"),
		w.Mix.validate(),
		w.Network.validate(w.CountNodes()),
		w.validateEditKinds(),
		w.validateRates(),
		w.validateFaults(),
		w.validateTargets(),
		checkRange("load", w.Load, 0, maxLoad),
	}
	if unlisted := w.Rules.UnlistedPayees; unlisted != nil {
		problems = append(problems, checkRange("rules.unlisted_payees.required_approvals", unlisted.RequiredApprovals, 0, 1))
	}
	if limits := w.Rules.AgentLimits; limits != nil && *limits == (api.AgentLimits{}) {
		problems = append(problems, errors.New("rules.agent_limits is empty, expected daily_cap, total_cap or both"))
	}
	if w.BaseShare > 0 && w.Chain != api.ChainSolana {
		problems = append(problems, fmt.Errorf("base_share is %g and chain is %q, expected only one of them", w.BaseShare, w.Chain))
	}
	if w.Name == "" {
		problems = append(problems, errors.New("name is empty"))
	}
	return errors.Join(problems...)
}

func (r AmountRange) validate(key string) error {
	return cmp.Or(checkRange(key+".min", r.Min, 1, maxAmount), checkRange(key+".max", r.Max, r.Min, maxAmount))
}

func (m Mix) validate() error {
	var sum float64
	for kind, fraction := range m.listFractions() {
		if err := checkRange("mix."+Kind(kind).String(), fraction, 0, 1); err != nil {
			return err
		}
		sum += fraction
	}
	const roundingError = 1e-9
	if sum > 1+roundingError {
		return fmt.Errorf("the fractions in mix add up to %g, expected at most 1", sum)
	}
	return nil
}

func (w *Workload) validateEditKinds() error {
	if len(w.EditKinds) == 0 {
		return fmt.Errorf("edit_kinds is empty, expected some of %q", editKinds)
	}
	for i, kind := range w.EditKinds {
		switch {
		case !slices.Contains(editKinds, kind):
			return fmt.Errorf("edit_kinds[%d] is %.80q, expected one of %q", i, kind, editKinds)
		case kind == EditPayeeList && w.Rules.SharedPayees == 0:
			return fmt.Errorf("edit_kinds[%d] is %q, which needs rules.shared_payees", i, kind)
		case kind == EditBusinessCap && w.Rules.BusinessDailyCap == nil:
			return fmt.Errorf("edit_kinds[%d] is %q, which needs rules.business_daily_cap", i, kind)
		}
	}
	return nil
}

func (w *Workload) validateRates() error {
	var problems []error
	var hotRate, arrivalCount float64
	for i, hot := range w.HotWallets {
		key := fmt.Sprintf("hot_wallets[%d]", i)
		problems = append(problems,
			checkRange(key+".rate", hot.Rate, 0, maxRate),
			checkRange(key+".policy_edits_per_second", hot.PolicyEditsPerSecond, 0, maxEditRate),
			cmp.Or(hot.Amount, &w.Amount).validate(key+".amount"))
		hotRate += hot.Rate
	}
	if len(w.Phases) == 0 {
		problems = append(problems, errors.New("phases is empty, expected at least one phase"))
	}
	if w.Load > 0 && len(w.Phases) > 0 && w.Phases[0].Rate == 0 {
		problems = append(problems, errors.New("phases[0].rate is 0, expected a rate that load can scale"))
	}
	var totalSeconds Seconds
	for i, phase := range w.Phases {
		key := fmt.Sprintf("phases[%d]", i)
		problems = append(problems, checkRange(key+".seconds", phase.Seconds, 0.001, maxSeconds), checkRange(key+".rate", phase.Rate, 0, maxRate))
		totalSeconds += phase.Seconds
		arrivalCount += float64(phase.Seconds) * (phase.Rate + hotRate)
	}
	return cmp.Or(errors.Join(problems...),
		checkRange("the sum of the phases' seconds", totalSeconds, 0, maxSeconds),
		checkRange("the number of payments", arrivalCount, 0, maxArrivalCount))
}

func (w *Workload) validateFaults() error {
	hasSnapshot := map[int]bool{}
	for _, i := range w.OrderFaults() {
		fault, key := w.Faults[i], fmt.Sprintf("faults[%d]", i)
		if err := fault.validate(key, w.CountNodes()); err != nil {
			return err
		}
		for _, node := range fault.Nodes {
			if fault.Action == ActionRestoreDisk && !hasSnapshot[node] {
				return fmt.Errorf("%s restores the disk of node %d, which has no earlier snapshot_disk", key, node)
			}
			hasSnapshot[node] = hasSnapshot[node] || fault.Action == ActionSnapshotDisk
		}
	}
	return nil
}

// OrderFaults returns the indexes of the faults by time. Faults with equal times keep their order.
func (w *Workload) OrderFaults() []int {
	indexes := make([]int, len(w.Faults))
	for i := range indexes {
		indexes[i] = i
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(w.Faults[a].AtSeconds, w.Faults[b].AtSeconds) })
	return indexes
}

func (f Fault) validate(key string, nodeCount int) error {
	needsValue := f.Action == ActionDelay || f.Action == ActionSkewClock || f.Action == ActionSlowSync || f.GetShare() != 0
	switch {
	case !slices.Contains(actions, f.Action):
		return fmt.Errorf("%s.action is %.80q, expected one of %q", key, f.Action, actions)
	case len(f.Nodes) == 0 && f.Action != ActionHeal:
		return fmt.Errorf("%s.nodes is empty, expected at least one node", key)
	case (f.Action == ActionStealCPU) != (f.Share != nil):
		return fmt.Errorf("%s.share is required for action %q, and only for that", key, ActionStealCPU)
	case f.Action == ActionDrain && nodeCount == cluster.OperatorCount:
		return fmt.Errorf("%s.action is %q, which needs nodes_per_operator above 1", key, f.Action)
	case f.Action == ActionReplace && (nodeCount != cluster.OperatorCount || len(f.Nodes) != 1):
		return fmt.Errorf("%s.action is %q, which needs one node, and nodes_per_operator 1", key, f.Action)
	case needsValue && f.ValueMS == nil:
		return fmt.Errorf("%s.value_ms is required for action %q", key, f.Action)
	case !needsValue && f.Action != ActionStealCPU && f.GetValue() != 0:
		return fmt.Errorf("%s.value_ms is %v, but action %q takes no value", key, *f.ValueMS, f.Action)
	}
	problems := []error{checkRange(key+".at_seconds", f.AtSeconds, 0, maxSeconds)}
	for i, node := range f.Nodes {
		problems = append(problems, checkRange(fmt.Sprintf("%s.nodes[%d]", key, i), node, 1, nodeCount))
	}
	switch f.Action {
	case ActionStealCPU:
		if needsValue {
			problems = append(problems, checkRange(key+".share", *f.Share, 0.01, maxStolenShare), checkRange(key+".value_ms", *f.ValueMS, 1, maxBurstMS))
		}
	case ActionDelay, ActionSlowSync:
		problems = append(problems, checkRange(key+".value_ms", *f.ValueMS, 0, maxDelayMS))
	case ActionSkewClock:
		problems = append(problems, checkRange(key+".value_ms", *f.ValueMS, -maxSkewMS, maxSkewMS))
	}
	return errors.Join(problems...)
}

// Rescale changes the phases in proportion, so that the first phase has the given rate and all
// phases together last the given seconds. Faults and targets keep their share of the run, and a rate replaces Load. A zero argument
// changes nothing.
func (w *Workload) Rescale(rate float64, seconds Seconds) error {
	if err := cmp.Or(checkRange("rate", rate, 0, maxRate), checkRange("seconds", seconds, 0, maxSeconds)); err != nil {
		return err
	}
	w.Phases, w.Faults, w.Targets = slices.Clone(w.Phases), slices.Clone(w.Faults), slices.Clone(w.Targets)
	if firstRate := w.Phases[0].Rate; rate > 0 {
		if firstRate == 0 {
			return fmt.Errorf("cannot scale to rate %g, because phases[0].rate is 0", rate)
		}
		w.Load = 0
		for i := range w.Phases {
			w.Phases[i].Rate = w.Phases[i].Rate / firstRate * rate
		}
	}
	if seconds > 0 {
		total := Seconds(w.GetDuration().Seconds())
		for i := range w.Phases {
			w.Phases[i].Seconds = w.Phases[i].Seconds / total * seconds
		}
		for i := range w.Faults {
			w.Faults[i].AtSeconds = w.Faults[i].AtSeconds / total * seconds
		}
		for i, target := range w.Targets {
			w.Targets[i].Seconds, w.Targets[i].BaselineSeconds = target.Seconds.scale(seconds/total), target.BaselineSeconds.scale(seconds/total)
		}
	}
	return w.Validate()
}
