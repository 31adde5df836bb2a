package main

// This file indexes the calls of one business by policy, wallet and payment. The rules run only on
// the complete index, because a later call can explain an earlier answer.

import (
	"cmp"
	"encoding/json"
	"math"
	"net/http"
	"slices"
	"time"
)

// never is the time of something that the record does not show.
const never = time.Duration(math.MaxInt64 / 2)

// A view is what one attempt's answer showed.
type view[T any] struct {
	*attempt
	call  *call
	value T
}

type history struct {
	*checker
	business string
	calls    []*call                   // In the order of their send time.
	policies map[string]*policyHistory // By wallet ID, and the business's under "".
	wallets  map[string]*walletHistory
	payments []*paymentHistory // Those that an answer showed, in the order of their send time.
	budgets  []view[budget]    // Of the business.
	events   []view[eventPage]

	restrictions []*call // The platform's changes among calls.
}

type policyHistory struct {
	versions map[int]*policyVersion
	views    []view[policy]
}

type policyVersion struct {
	content   policy
	proposals []*call
	earliest  time.Duration // When a quorum of admins had sent it. It cannot be in force before.
	replaced  time.Duration // When an answer first showed a later version. It cannot be in force afterwards.
}

type walletHistory struct {
	chain, address string
	views          []view[wallet]
	payments       map[string]*paymentHistory
	reserving      []*paymentHistory // The payments that may have held a reservation.
}

type submission struct {
	*call
	paymentRequest
}

type paymentHistory struct {
	payment     // The first final view or, without one, the latest view.
	wallet      *walletHistory
	submissions []submission
	approvals   []*call
	retractions []*call
	views       []view[payment] // In the order of their end.
	sent        time.Duration   // When the first PUT started.
	confirmed   time.Duration   // When an answer first showed it as final, or never.

	businessPolicy, walletPolicy *policy // The versions that it names.
}

func (p *paymentHistory) String() string { return p.submissions[0].String() }

// mayBeOpen reports whether the payment can have been open at some time from start to end.
func (p *paymentHistory) mayBeOpen(start, end time.Duration) bool {
	return p.sent <= end && p.confirmed >= start
}

func newHistory(c *checker, business string, calls []*call) *history {
	slices.SortFunc(calls, func(a, b *call) int { return cmp.Compare(a.getSendTime(), b.getSendTime()) })
	h := &history{
		checker: c, business: business, calls: calls, wallets: map[string]*walletHistory{},
		policies: map[string]*policyHistory{},
	}
	for _, request := range calls {
		h.addRequest(request)
	}
	for _, request := range calls {
		for _, answer := range request.Attempts {
			h.addAnswer(request, answer)
		}
	}
	h.payments = slices.DeleteFunc(h.payments, func(p *paymentHistory) bool { return !h.resolvePayment(p) })
	h.boundVersions()
	for _, p := range h.payments {
		if h.mayHaveReserved(p) {
			p.wallet.reserving = append(p.wallet.reserving, p)
		}
	}
	return h
}

func decodeBody[T any](h *history, request *call, body []byte) (value T) {
	if err := json.Unmarshal(body, &value); err != nil {
		h.addViolation("API.body", request, "%v", err)
	}
	return value
}

func decodeView[T any](h *history, request *call, answer *attempt) view[T] {
	return view[T]{answer, request, decodeBody[T](h, request, answer.Body)}
}

func (h *history) addRequest(request *call) {
	if h.isFromReader(request) {
		return // It must have no effect.
	}
	switch request.Kind {
	case suspendBusiness, resumeBusiness, putDeniedPayees:
		h.restrictions = append(h.restrictions, request)
	case putPolicy:
		h.addProposal(request.Wallet, decodeBody[policy](h, request, request.Body), request)
	case freezePolicy:
		frozen := h.policies[request.Wallet].versions[request.Version-1].content
		frozen.Version, frozen.Frozen = request.Version, true
		h.addProposal(request.Wallet, frozen, request)
	case rotateAgent:
		rotated, key := h.policies[request.Wallet].versions[request.Version-1].content, decodeBody[rotationRequest](h, request, request.Body).NewKey
		limits := rotated.getAgentLimits()
		rotated.Version, rotated.Agents, rotated.AgentLimits = request.Version, []string{key}, map[string]agentLimits{key: limits}
		h.addProposal(request.Wallet, rotated, request)
	case createWallets:
		for _, w := range decodeBody[walletList](h, request, request.Body).Wallets {
			if h.wallets[w.ID] == nil {
				h.wallets[w.ID] = &walletHistory{chain: w.Chain, payments: map[string]*paymentHistory{}}
			}
			h.addProposal(w.ID, w.Policy, request)
		}
	case putPayment:
		p := h.getPayment(request)
		if len(p.submissions) == 0 {
			p.sent = request.getSendTime()
			h.payments = append(h.payments, p)
		}
		p.submissions = append(p.submissions, submission{request, decodeBody[paymentRequest](h, request, request.Body)})
	case decidePayment:
		switch p := h.getPayment(request); decodeBody[decisionRequest](h, request, request.Body).Decision {
		case "approve":
			p.approvals = append(p.approvals, request)
		case "retract":
			p.retractions = append(p.retractions, request)
		}
	}
}

func (h *history) getPayment(request *call) *paymentHistory {
	w := h.wallets[request.Wallet]
	if w.payments[request.RequestID] == nil {
		w.payments[request.RequestID] = &paymentHistory{wallet: w, confirmed: never}
	}
	return w.payments[request.RequestID]
}

func (h *history) addProposal(walletID string, content policy, request *call) {
	if h.policies[walletID] == nil {
		h.policies[walletID] = &policyHistory{versions: map[int]*policyVersion{}}
	}
	versions := h.policies[walletID].versions
	if versions[content.Version] == nil {
		versions[content.Version] = &policyVersion{content: content, earliest: never, replaced: never}
	}
	versions[content.Version].proposals = append(versions[content.Version].proposals, request)
}

func (h *history) addAnswer(request *call, answer *attempt) {
	showsPayment := request.Kind == putPayment && (answer.Status == http.StatusAccepted || answer.Status == http.StatusUnprocessableEntity)
	if answer.Status != http.StatusOK && !showsPayment {
		return
	}
	switch request.Kind {
	case putPolicy, freezePolicy, getBusiness:
		target := h.policies[request.Wallet]
		target.views = append(target.views, decodeView[policy](h, request, answer))
	case createWallets:
		for _, w := range decodeBody[walletList](h, request, answer.Body).Wallets {
			h.addWalletView(view[wallet]{answer, request, w})
		}
	case getWallet:
		h.addWalletView(decodeView[wallet](h, request, answer))
	case rotateAgent:
		h.policies[request.Wallet].markSeen(request.Version, answer.End)
	case getSuspension, suspendBusiness, resumeBusiness, getDeniedPayees, putDeniedPayees:
	case getBudget:
		h.budgets = append(h.budgets, decodeView[budget](h, request, answer))
	case getEvents:
		if len(h.events) == 0 || h.events[len(h.events)-1].call != request { // A hedged call can get its page twice.
			h.events = append(h.events, decodeView[eventPage](h, request, answer))
		}
	default:
		p, seen := h.getPayment(request), decodeView[payment](h, request, answer)
		if seen.value.Wallet != request.Wallet || seen.value.RequestID != request.RequestID {
			h.addViolation("API.other_payment", request, "the answer is about %s/%s", seen.value.Wallet, seen.value.RequestID)
			return
		}
		p.views = append(p.views, seen)
	}
}

func (h *history) addWalletView(seen view[wallet]) {
	id := seen.value.ID
	w := h.wallets[id]
	if w == nil || seen.call.Kind == getWallet && id != seen.call.Wallet {
		h.addViolation("API.other_wallet", seen.call, "the answer is about wallet %q", id)
		return
	}
	w.address = cmp.Or(w.address, seen.value.Address)
	w.views = append(w.views, seen)
	h.policies[id].views = append(h.policies[id].views, view[policy]{seen.attempt, seen.call, seen.value.Policy})
}

// resolvePayment sets the payment's outcome from its views. It reports whether the other rules can judge it.
func (h *history) resolvePayment(p *paymentHistory) bool {
	if len(p.views) == 0 {
		return false
	}
	slices.SortFunc(p.views, func(a, b view[payment]) int { return cmp.Compare(a.End, b.End) })
	var transaction []byte // The answer to a PUT omits it, so it comes from the last read.
	for _, seen := range p.views {
		if !p.isFinal() {
			p.payment = seen.value
		}
		if seen.value.isFinal() {
			p.confirmed = min(p.confirmed, seen.End)
		}
		if seen.call.Kind == getPayment {
			transaction = seen.value.Transaction
		} else if seen.call.Kind == putPayment && transaction == nil && seen.value.isFinal() {
			transaction = decodeBody[paymentRequest](h, seen.call, seen.call.Body).Transaction
		}
	}
	p.Transaction = transaction
	businessVersion, walletVersion := h.policies[""].versions[p.PolicyVersion.Business], h.policies[p.Wallet].versions[p.PolicyVersion.Wallet]
	if businessVersion == nil || walletVersion == nil {
		h.addViolation("P4.unknown_version", p, "no admin sent the versions %+v", p.PolicyVersion)
		return false
	}
	p.businessPolicy, p.walletPolicy = &businessVersion.content, &walletVersion.content
	return true
}

// mayHaveReserved is false only for a payment that its first evaluation must have refused.
func (h *history) mayHaveReserved(p *paymentHistory) bool {
	if !p.isRefused() || !p.views[0].value.isFinal() || p.Reason.Code == "expired" || p.Reason.Code == "agent_revoked" || p.Reason.Code == "signer_disagreement" ||
		slices.Contains(restrictionCodes, p.Reason.Code) {
		return true
	}
	for walletID, number := range p.listVersions {
		if previous := h.policies[walletID].versions[number-1]; previous != nil && previous.replaced >= p.sent {
			return true
		}
	}
	return false
}

// listVersions yields the two policy versions of the payment, each with its key in history.policies.
func (p *payment) listVersions(yield func(walletID string, number int) bool) {
	_ = yield("", p.PolicyVersion.Business) && yield(p.Wallet, p.PolicyVersion.Wallet)
}
