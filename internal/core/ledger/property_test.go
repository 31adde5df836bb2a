package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

var modelWallets = []string{"w", "v"}

// A simulation sends random entries to a fixture and to the model.
type simulation struct {
	*fixture
	model    model
	random   *rand.Rand
	commands []byte
	// steps apply the commands to the model, after the ledger has applied the entry.
	steps []func()
	// nextVersion counts the edits in commands too.
	nextVersion map[string]uint64
	// isFrozen holds the flag of each policy's latest edit.
	isFrozen                                      map[string]bool
	hasScopedCaps, hasDirectRounds, hasSharedCaps bool
	// putCount is the number of payment requests in commands.
	putCount uint32
}

func pick[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func (s *simulation) drawCap(maxAmount int) *api.Amount {
	return pick(s.random, nil, nil, new(api.Amount(100*s.random.IntN(maxAmount/100))))
}

func (s *simulation) addRequest(request *logformat.Request, applyToModel func(*logformat.Request) string) {
	s.commands = s.AppendRequest(s.commands, request)
	s.steps = append(s.steps, func() { s.expect(s.outcomes[request.Signature], applyToModel(request)) })
}

// drawFreeze returns the fields of the next version of a wallet's policy, or of the business's if walletID is empty. A freeze has
// an ID only once it is in force, so an edit of the same entry keeps it.
func (s *simulation) drawFreeze(walletID string) (isFrozen bool, freezeID *api.Hash) {
	business := must(s.GetBusiness(admin1.key, "acme", s.now))
	version, freezeID := business.Version, business.FreezeID
	if walletID != "" {
		wallet := s.getWallet(walletID).Policy
		version, freezeID = wallet.Version, wallet.FreezeID
	}
	s.isFrozen[walletID] = s.random.IntN(15) == 0 || s.isFrozen[walletID] && s.nextVersion[walletID] != version+1
	return s.isFrozen[walletID], freezeID
}

func (s *simulation) addWalletEdit(walletID string) {
	document := newWalletPolicy()
	document.Version = s.nextVersion[walletID]
	document.Frozen, document.FreezeID = s.drawFreeze(walletID)
	s.nextVersion[walletID]++
	document.Agents = pick(s.random, document.Agents, document.Agents, document.Agents[1:])
	document.DailyCap = pick[api.Amount](s.random, 600, 2000, 5000)
	document.PayeeDailyCap, document.MonthlyCap, document.Rolling24HourCap = s.drawCap(1500), s.drawCap(8000), s.drawCap(3000)
	document.PaymentsPerMinute = pick(s.random, nil, nil, new(uint32(2)))
	document.Approvals = []api.ApprovalTier{{Above: pick[api.Amount](s.random, 100, 300), Required: 1 + s.random.IntN(2)}}
	document.ApprovalTimeoutSeconds = new(pick[uint32](s.random, 60, 86400))
	path := "/wallets/" + walletID + "/policy"
	if s.hasScopedCaps {
		path += "?policy_schema=3"
		s.drawScopedCaps(&document)
	}
	if s.hasSharedCaps {
		path = "/wallets/" + walletID + "/policy?policy_schema=4"
		document.Group = pick(s.random, "", "a", "a", "a", "b")
	}
	s.addRequest(s.sign(admin1, "PUT", path, document), func(*logformat.Request) string {
		if s.model.setWalletPolicy(walletID, document); s.model.business.Frozen {
			s.model.walletEditCount++
		}
		return "ok"
	})
}

func (s *simulation) drawScopedCaps(document *api.WalletPolicy) {
	document.Payees = document.Payees[s.random.IntN(3):]
	if s.random.IntN(5) > 0 {
		document.UnlistedPayees = &api.UnlistedPayees{
			PerPaymentLimit: pick[api.Amount](s.random, 100, 300), DailyCap: pick[api.Amount](s.random, 300, 700), RequiredApprovals: s.random.IntN(3),
		}
	}
	document.AgentLimits = make(map[api.Key]api.AgentLimits)
	for _, agent := range document.Agents {
		if limits := (api.AgentLimits{DailyCap: s.drawCap(1000), TotalCap: s.drawCap(2000)}); limits != (api.AgentLimits{}) {
			document.AgentLimits[agent] = limits
		}
	}
}

func (s *simulation) addBusinessEdit() {
	document := newBusinessPolicy()
	document.Frozen, document.FreezeID = s.drawFreeze("")
	document.Version, document.DailyCap = s.nextVersion[""], s.drawCap(4000)
	s.nextVersion[""]++
	document.Approvers = listKeys(approver1, pick(s.random, approver2, approver2, unauthorized))
	var query string
	if s.hasSharedCaps {
		query = "?policy_schema=4"
		s.drawSharedCaps(&document)
	}
	s.addRequest(s.sign(admin1, "PUT", query, document), func(*logformat.Request) string {
		if s.model.business = document; !document.Frozen {
			s.model.walletEditCount = 0
		}
		s.model.recountApprovals()
		return "ok"
	})
}

func (s *simulation) addPut(walletID, requestID string, body api.PaymentRequest) {
	validUntil := fmt.Sprint("?valid_until=", s.now+20_000*(s.timestamp%3))
	path := "/wallets/" + walletID + "/payments/" + requestID + pick(s.random, "", "", validUntil, "?not=canonical")
	ordinal := s.putCount
	s.putCount++
	s.addRequest(s.sign(pick(s.random, agent1, agent2), "PUT", path, body), func(r *logformat.Request) string {
		isNew, summary := s.model.findPayment(walletID, requestID) == nil, s.model.applyPut(r)
		if isNew {
			s.model.created[ordinal] = s.model.findPayment(walletID, requestID)
		}
		return summary
	})
}

// addFollowUp adds a command about an earlier payment.
func (s *simulation) addFollowUp(p *modelPayment) {
	r := p.request
	path, body := "/wallets/"+r.Wallet+"/payments/"+r.RequestID, api.PaymentRequest{Intent: r.Intent, Transaction: r.Transaction}
	open := s.index.getByKey(state.MakeWalletIndexKey(state.PrefixRequestID, state.WalletKey{BusinessNumber: 1, ID: r.Wallet}, r.RequestID))
	switch choice := s.random.IntN(12); {
	case choice == 0:
		s.addPut(r.Wallet, fmt.Sprint("copy", s.timestamp), body)
	case choice == 1:
		s.addRequest(s.sign(admin1, "DELETE", path, nil), s.model.applyDecision)
	case choice == 2 || p.state == "approved" || open == nil:
		renewed := s.newPayment(r.Wallet, fmt.Sprint(s.timestamp), slices.Index(newWalletPolicy().Payees, r.Intent.Payee), r.Intent.Amount)
		s.addPut(r.Wallet, r.RequestID, pick(s.random, body, renewed))
	case choice == 3 || p.state == "pending_approval":
		decision := api.DecisionRequest{Decision: api.DecisionApprove, Intent: r.Intent}
		if choice == 3 {
			decision.Decision = api.DecisionReject
		}
		approver := pick(s.random, approver1, approver2)
		s.addRequest(s.sign(approver, "POST", path+"/approvals?previous="+p.decisionIDs[approver.key].String(), decision), s.model.applyDecision)
	case p.pin != record.PinNone:
		s.addRoundCommand(p, open)
	case p.state == "sealed":
		s.commands = logformat.AppendRecord(s.commands, newRecord(*open.Seal))
		s.steps = append(s.steps, func() { p.state = "signed" })
	default:
		evaluationCount := p.evaluationCount
		s.commands = logformat.AppendSeal(s.commands, newSeal(open))
		s.steps = append(s.steps, func() { s.model.applySeal(p, evaluationCount) })
	}
}

func (s *simulation) addCommand() {
	open := slices.DeleteFunc(slices.Clone(s.model.payments), func(p *modelPayment) bool { return !p.isReserved() && p.state != "sealed" })
	switch choice := s.random.IntN(40); {
	case choice < 3:
		s.addWalletEdit(pick(s.random, modelWallets...))
	case choice == 3:
		s.addBusinessEdit()
	case choice == 4 && len(s.model.payments) > 0:
		s.addFollowUp(pick(s.random, s.model.payments...))
	case choice < 30 && len(open) > 0:
		s.addFollowUp(pick(s.random, open...))
	default:
		walletID, requestID := pick(s.random, modelWallets...), fmt.Sprint(s.timestamp)
		amount := pick[api.Amount](s.random, 1, 100, 100, 100, 200, 300, 500, 501)
		s.addPut(walletID, requestID, s.newPayment(walletID, requestID, pick(s.random, 0, 0, 0, 1, 1, 2, -1), amount))
	}
}

func (s *simulation) applyCommands() {
	s.apply(s.commands)
	s.model.setTime(s.now)
	s.model.created, s.model.roundHashes, s.putCount = make(map[uint32]*modelPayment), make(map[byte]bool), 0
	for _, step := range s.steps {
		step()
	}
	s.commands, s.steps = nil, nil
	total := s.model.computeBusinessBudget()
	for _, id := range modelWallets {
		budget := s.getWallet(id).Budget
		expectEqual(s.t, "signed", budget.Signed, s.model.sumAmounts(func(p *modelPayment) bool {
			return p.request.Wallet == id && s.model.isSealedToday(p)
		}))
		expectEqual(s.t, "reserved", budget.Reserved, s.model.sumAmounts(func(p *modelPayment) bool {
			return p.request.Wallet == id && p.isReserved()
		}))
	}
	expectEqual(s.t, "business budget", *must(s.mirror.GetBusinessBudget(admin1.key, "acme", s.now)), total)
}

func newSimulation(t testing.TB, seed uint64) *simulation {
	s := &simulation{
		fixture: newEmptyFixture(t, seed), random: rand.New(rand.NewPCG(seed, 1)),
		model:       model{business: newBusinessPolicy(), wallets: make(map[string]api.WalletPolicy)},
		nextVersion: map[string]uint64{"": 2, "w": 2, "v": 2}, isFrozen: map[string]bool{},
	}
	s.now -= int64(s.random.IntN(3)) * 24 * time.Hour.Milliseconds()
	s.call(platform, "PUT", "", s.model.business)
	s.createWallets(newWalletPolicy(), modelWallets...)
	for _, id := range modelWallets {
		s.addWalletEdit(id)
	}
	s.applyCommands()
	return s
}

func (s *simulation) run(entryCount int) {
	for range entryCount {
		// These steps keep clear of the margins in which the ledger's windows count too much.
		switch choice := s.random.IntN(40); {
		case choice == 0:
			s.now += 7 * time.Hour.Milliseconds()
		case choice < 8:
			s.now += 15_000
		}
		for range 1 + s.random.IntN(4) {
			if s.addCommand(); s.hasDirectRounds && s.random.IntN(3) > 0 {
				s.addOpenRound()
			}
		}
		s.applyCommands()
	}
}

// checkLists compares ListPayments under random filters with point reads of the model's payments.
func (s *simulation) checkLists() {
	var all []api.Payment
	for _, p := range s.model.payments {
		payment := must(s.mirror.GetPayment(admin1.key, "acme", p.request.Wallet, p.request.RequestID, s.now))
		expected := p.summarize()
		if s.model.readsAsApproved(p) {
			expected = "approved"
		}
		s.expect(Outcome{Payment: payment}, expected)
		payment.LatestTimestamp = 0 // Lists omit it.
		all = append(all, *payment)
	}
	lister := s.openLister(approver1.key)
	finalTimes := make(map[string]time.Time)
	for _, event := range must(lister.ListEvents(0, api.MaxPageSize)).Items {
		if event.Payment.Status.IsFinal() {
			finalTimes[event.Payment.RequestID] = event.Time
		}
	}
	getOrderTime := func(p api.Payment) time.Time { return cmp.Or(finalTimes[p.RequestID], p.CreatedAt) }
	getTime := func(p api.Payment) time.Time {
		if p.Status.IsFinal() {
			return p.DecidedAt
		}
		return p.CreatedAt
	}
	for range 20 {
		filter := api.PaymentFilter{
			Wallet: pick(s.random, "", "w"), Payee: pick(s.random, api.Address{}, newPayee(0)),
			Status: pick(s.random, "", "", api.StatusSigned, api.StatusRefused, pick(s.random, all...).Status),
			Since:  pick(s.random, time.Time{}, getTime(pick(s.random, all...))),
			Until:  pick(s.random, time.Time{}, getTime(pick(s.random, all...))),
		}
		expected := slices.DeleteFunc(slices.Clone(all), func(p api.Payment) bool {
			return cmp.Or(filter.Wallet, p.Wallet) != p.Wallet || cmp.Or(filter.Status, p.Status) != p.Status ||
				cmp.Or(filter.Payee, p.Intent.Payee) != p.Intent.Payee ||
				getTime(p).Before(filter.Since) || !filter.Until.IsZero() && !getTime(p).Before(filter.Until)
		})
		limit := 1 + s.random.IntN(20)
		listed := collectPages(func(cursor string) (api.Page[api.Payment], error) { return lister.ListPayments(filter, cursor, limit) })
		isOrdered := slices.IsSortedFunc(listed, func(a, b api.Payment) int {
			return cmp.Or(cmp.Compare(fmt.Sprint(a.Status.IsFinal()), fmt.Sprint(b.Status.IsFinal())), getOrderTime(b).Compare(getOrderTime(a)))
		})
		expectEqual(s.t, "open first, then newest first", isOrdered, true)
		compareIDs := func(a, b api.Payment) int { return cmp.Compare(a.RequestID, b.RequestID) }
		expectEqual(s.t, fmt.Sprintf("list for %+v", filter),
			slices.SortedFunc(slices.Values(listed), compareIDs), slices.SortedFunc(slices.Values(expected), compareIDs))
	}
}

func TestLedgerMatchesModel(t *testing.T) {
	slowtest.SkipIfShort(t)
	seenStates := make(map[string]int)
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			s := newSimulation(t, seed)
			s.hasScopedCaps = seed >= 25
			s.run(200)
			s.checkLists()
			for _, p := range s.model.payments {
				seenStates[p.state]++
			}
		})
	}
	for _, state := range []string{
		"signed", "expired", "canceled", "approval_rejected", "business_frozen", "wallet_frozen", "agent_revoked",
		"duplicate_transaction", "payee_not_allowed", "per_payment_limit_exceeded", "daily_cap_exceeded",
		"business_cap_exceeded", "payee_cap_exceeded", "monthly_cap_exceeded", "rolling_cap_exceeded", "rate_limit_exceeded",
		"unlisted_limit_exceeded", "unlisted_cap_exceeded", "agent_daily_cap_exceeded", "agent_total_cap_exceeded",
	} {
		if seenStates[state] == 0 {
			t.Errorf("no payment ended as %s; the seeds reached %v", state, slices.Sorted(maps.Keys(seenStates)))
		}
	}
}
