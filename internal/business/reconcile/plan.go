package reconcile

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/cuvane/cuvane/api"
)

// maxLinesPerRequest bounds the distinct lines of one request ID, which are compared in pairs and sent in one part.
const maxLinesPerRequest = 256

// Options are the admins' statements about all lines.
type Options struct {
	// CountsOnlyListed waives the payments that were open or reported, unless the given lines have them.
	CountsOnlyListed bool
	// HasKnownGroups says that a lost payment's wallet was in a group that it has had since the recovery.
	HasKnownGroups bool
}

// Plan is a complete list.
type Plan struct {
	// Parts has at least one item. The sender sets Previous in each later one.
	Parts []api.Reconciliation
	// Lines has the lines of all parts.
	Lines []api.LostPayment
	// GivenCount is the number of the admins' lines.
	GivenCount int
	// IsInEffect says that earlier lists have the same lines for each request ID.
	IsInEffect bool
	// These count the lines that do not state their groups or their payee's class, where a cap depends on the assumption.
	AssumedGroupCount, AssumedUnlistedCount int
	// KeptLines has the lines of an earlier release that Lines lowers, without effect.
	KeptLines []api.LostPayment
}

type planner struct {
	*Business
	Options
	Plan
	groups  []string
	isGiven map[requestName]bool
	// walletPayees and listPayees cache the results of intersect.
	walletPayees, listPayees map[string]map[api.Address]bool
}

// requestLines holds the new lines of one request ID.
type requestLines struct{ given, reported []api.LostPayment }

// PlanList computes the list for the admins' lines. It also has the payments that were open or reported, and the earlier lines whose
// offsets have changed. The result does not depend on the order of lines, so admins with the same lines vote for the same parts.
func (b *Business) PlanList(lines []api.LostPayment, options Options) (*Plan, error) {
	p := &planner{
		Business: b, Options: options, Plan: Plan{GivenCount: len(lines), IsInEffect: true}, groups: b.listGroups(), isGiven: make(map[requestName]bool),
		walletPayees: make(map[string]map[api.Address]bool), listPayees: make(map[string]map[api.Address]bool),
	}
	requests := make(map[requestName]requestLines)
	for given := range api.GroupByRequest(lines) {
		requests[getName(&given[0])], p.isGiven[getName(&given[0])] = requestLines{given: given}, true
		if err := b.checkWallets(given); err != nil {
			return nil, err
		}
	}
	if !options.CountsOnlyListed {
		for reported := range api.GroupByRequest(b.unreconciled) {
			//guard:effect I4 ledger.TestDroppedSealIsConsumedAndChargedWhateverTheAdminsSend
			requests[getName(&reported[0])] = requestLines{requests[getName(&reported[0])].given, reported}
		}
	}
	for name, listed := range b.listed {
		if p.mayBeOutdated(listed) || p.isWaivable(listed) && slices.ContainsFunc(listed.lines, func(line api.LostPayment) bool { return line.IsDropped }) {
			//guard:effect I4 ledger.TestEditAfterAListNeedsAnotherList
			requests[name] = requestLines{requests[name].given, requests[name].reported}
		}
	}
	p.Parts = []api.Reconciliation{b.newPart()}
	offsetCount := 0
	for _, name := range slices.SortedFunc(maps.Keys(requests), compareNames) {
		planned, err := p.planRequest(name, requests[name])
		if err != nil {
			return nil, err
		}
		isChanged := !areEqual(planned, b.listed[name].lines)
		if p.IsInEffect = p.IsInEffect && !isChanged; isChanged || len(requests[name].given)+len(requests[name].reported) > 0 {
			offsetCount = p.addToParts(planned, offsetCount)
		}
	}
	p.Parts[len(p.Parts)-1].UnreconciledHash = b.unreconciledHash
	return &p.Plan, nil
}

func (b *Business) newPart() api.Reconciliation {
	return api.Reconciliation{PolicyVersion: b.policies[0].Version, WalletEditCount: b.walletEditCount, Payments: []api.LostPayment{}}
}

func compareNames(a, b requestName) int {
	return cmp.Or(cmp.Compare(a.wallet, b.wallet), cmp.Compare(a.requestID, b.requestID))
}

// checkWallets fails before any part of a list takes effect. The nodes check only one part at a time.
func (b *Business) checkWallets(lines []api.LostPayment) error {
	for _, line := range lines {
		switch w := b.wallets[line.Wallet]; {
		case w == nil:
			return fmt.Errorf("the business has no wallet %q, which the line of request ID %q names: correct the ID, or create the lost wallet again", line.Wallet, line.RequestID)
		case w.Chain != line.Payee.Chain:
			return fmt.Errorf("payee %s of request ID %q is a %s address, but wallet %q is on %s", line.Payee, line.RequestID, line.Payee.Chain, w.ID, w.Chain)
		}
	}
	return nil
}

// mayBeOutdated reports whether the admins may have repeated a lost edit, or created a lost wallet, after the list of listed.
func (p *planner) mayBeOutdated(listed listedRequest) bool {
	return listed.policyVersion >= p.freezeVersion || slices.ContainsFunc(listed.lines, func(line api.LostPayment) bool {
		isShared := !slices.ContainsFunc(line.Offsets, func(offset api.Offset) bool { return !offset.Counter.IsShared() })
		return line.IsDropped && len(line.Offsets) > 0 && isShared && p.findWallet(&line) != nil
	})
}

func (p *planner) isWaivable(listed listedRequest) bool {
	return p.CountsOnlyListed && listed.policyVersion >= p.getRecoveryVersion()
}

// planRequest returns all lines of a request ID, with their offsets.
func (p *planner) planRequest(name requestName, request requestLines) ([]api.LostPayment, error) {
	listed := p.listed[name]
	earlier := slices.Clone(listed.lines)
	for i := range earlier {
		if earlier[i].IsDropped && p.isWaivable(listed) {
			earlier[i].Amount, earlier[i].Fee = 0, 0
		}
	}
	isEqual := func(a, b api.LostPayment) bool { return api.CompareLostPayments(a, b) == 0 }
	given, reported := slices.CompactFunc(request.given, isEqual), slices.CompactFunc(request.reported, isEqual)
	if count := len(given) + len(reported); count > maxLinesPerRequest {
		return nil, fmt.Errorf("request ID %q has %d different lines, of which operators reported %d: expected at most %d; --count-only-listed leaves out the reported ones",
			name.requestID, count, len(reported), maxLinesPerRequest)
	}
	if err := checkUnambiguous(given, earlier); err != nil {
		return nil, err
	}
	lines := mergeLines(given, earlier, reported)
	slices.SortFunc(lines, compareEvidence)
	if len(listed.lines) > 0 && !p.mayBeOutdated(listed) && areEqual(lines, removeOffsets(listed.lines)) {
		return listed.lines, nil // The edits since their freeze repeat no lost one.
	}
	charged := slices.Clone(p.charged[name])
	for i := range lines {
		line := &lines[i]
		if line.Offsets = []api.Offset{}; isCovered(lines, i) {
			continue
		}
		//guard:reject I4 ledger.TestLostPaymentsCountInScopedCaps
		if w := p.findWallet(line); w != nil && len(w.Policy.AgentLimits) > 0 && line.Agent == (api.Key{}) && line.Amount > 0 && (!line.IsDropped || len(given) > 0) {
			return nil, fmt.Errorf("the line of request ID %q lacks agent, and wallet %q has agent_limits: give the key that made the payment, or an admin's to charge no agent", line.RequestID, w.ID)
		}
		var err error
		if line.Offsets, err = p.computeOffsets(line); err != nil {
			return nil, err
		}
		p.countAssumptions(line)
		if other := findOverlappingLine(lines, i); other != nil {
			subtractOffsets(line, other, other.Offsets)
		}
		//guard:require I4 ledger.TestLineWithOtherBytesCountsBesideALineOfVersion4
		if index := slices.IndexFunc(charged, func(other api.LostPayment) bool { return haveSameID(line, &other) || haveSamePayload(line, &other) }); index >= 0 {
			if p.subtractCharged(line, &charged[index]); line.Amount < charged[index].Amount {
				p.KeptLines = append(p.KeptLines, charged[index])
			}
			charged = slices.Delete(charged, index, index+1)
		}
	}
	return lines, nil
}

// checkUnambiguous rejects a line that could replace several earlier ones.
func checkUnambiguous(given, earlier []api.LostPayment) error {
	for _, line := range given {
		matches := slices.DeleteFunc(slices.Clone(earlier), func(other api.LostPayment) bool { return !haveSameID(&line, &other) })
		//guard:reject I4 ledger.TestLineThatCouldReplaceSeveralTransactionsIsRejected
		if len(matches) > 1 {
			return fmt.Errorf("request ID %q has several listed transactions without transaction_id: give the bytes of the one that this line replaces", line.RequestID)
		}
	}
	return nil
}

func removeOffsets(lines []api.LostPayment) []api.LostPayment {
	lines = slices.Clone(lines)
	for i := range lines {
		lines[i].Offsets = nil
	}
	return lines
}

func areEqual(a, b []api.LostPayment) bool {
	sortLines := func(lines []api.LostPayment) []api.LostPayment {
		return slices.SortedFunc(slices.Values(lines), api.CompareLostPayments)
	}
	return len(a) == len(b) && slices.CompareFunc(sortLines(a), sortLines(b), api.CompareLostPayments) == 0
}

// addToParts keeps the lines of a request ID in one part, because a later part would replace them. It takes and returns the
// number of offsets in the last part.
func (p *planner) addToParts(lines []api.LostPayment, offsetCount int) int {
	addedCount, part := 0, &p.Parts[len(p.Parts)-1]
	for _, line := range lines {
		addedCount += len(line.Offsets)
	}
	if len(part.Payments)+len(lines) > api.MaxLostPayments || offsetCount+addedCount > api.MaxOffsets {
		part.HasMore, offsetCount = true, 0
		p.Parts = append(p.Parts, p.newPart())
		part = &p.Parts[len(p.Parts)-1]
	}
	part.Payments, p.Lines = append(part.Payments, lines...), append(p.Lines, lines...)
	return offsetCount + addedCount
}
