package ledger

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// A changeCheck is the result of checking an admin request against the current state.
type changeCheck struct {
	problem *api.Problem
	// business is nil if the request creates it, or if the caller has no role in it.
	business *business
	// isInEffect means that the request repeats what is already the case.
	isInEffect bool
}

// checkChange checks the caller's role and the content of an admin request against the current state,
// which it does not change.
func (l *Ledger) checkChange(request *logformat.Request) changeCheck {
	check := l.checkChangeByKind(request)
	if check.problem == nil && !check.isInEffect && l.hasRule(rule.LockoutProtection) {
		check.problem = newInvalidRequest(l.checkNewKeys(check.business, request))
	}
	return check
}

func (l *Ledger) checkChangeByKind(request *logformat.Request) changeCheck {
	switch request.Kind {
	case logformat.PutBusiness:
		return l.checkBusinessPolicy(request)
	case logformat.PutWalletPolicy:
		return l.checkWalletPolicy(request)
	case logformat.CreateWallets:
		return l.checkCreation(request)
	case logformat.FreezeWallet:
		b, w, problem := l.authorizeWallet(request.Key, roleAdmin, request.Business, request.Wallet, l.head.Time)
		return changeCheck{problem, b, problem == nil && w.policy.Frozen}
	case logformat.PutWithdrawal:
		return l.checkWithdrawal(request)
	case logformat.CloseWallet:
		return l.checkClosure(request)
	case logformat.RotateAgent:
		return l.checkRotation(request)
	default:
		//guard:require I1 TestPlatformOnlyFreezes TestVersion1KnowsNoWithdrawalRotationOrPlatformFreeze only=l.
		if b := l.loadBusiness(request.Business); b != nil && l.hasRule(rule.PlatformFreeze) && l.isPlatformKey(request.Key) {
			return changeCheck{business: b, isInEffect: b.policy.Frozen}
		}
		b, problem := l.authorizeBusiness(request.Key, roleAdmin, request.Business)
		return changeCheck{problem, b, problem == nil && b.policy.Frozen}
	}
}

func newInvalidRequest(err error) *api.Problem {
	if err == nil {
		return nil
	}
	return api.NewProblem(api.ProblemInvalidRequest, "%v", err)
}

func checkVersion(version, currentVersion uint64) *api.Problem {
	//guard:require I5 TestPolicyVersionsAreConsecutive
	if version == currentVersion+1 {
		return nil
	}
	return api.NewProblem(api.ProblemVersionConflict, "version is %d: expected %d, the current version plus one",
		version, currentVersion+1)
}

func (l *Ledger) checkBusinessPolicy(request *logformat.Request) changeCheck {
	b, document, caller := l.loadBusiness(request.Business), request.BusinessPolicy, request.Key
	invalid := newInvalidRequest(policy.ValidateBusiness(document))
	isAdmin, isPlatform := b.hasRole(caller, roleAdmin), l.isPlatformKey(caller)
	isCreation := isPlatform && (b == nil || document.Version == 1)
	// The lengths are compared first, so that a small request does not hash a large policy.
	isCurrent := b != nil && invalid == nil && document.Version == b.policy.Version &&
		maps.EqualFunc(document.PayeeLists, b.policy.PayeeLists, func(sent, stored []api.Address) bool { return len(sent) == len(stored) }) &&
		policy.HashBusiness(document) == policy.HashBusiness(b.policy.BusinessPolicy)
	switch {
	case isCurrent && (isAdmin || isCreation || slices.Contains(b.senders, caller)):
		// An admin who removed their own key can still retry.
		return changeCheck{business: b, isInEffect: true}
	//guard:reject I1 TestPlatformOnlyCreatesBusinesses TestBusinessMustBelongToTheShard
	case !isAdmin && !isCreation || b == nil && l.manifest.LocateShard(request.Business) != l.shard:
		return changeCheck{problem: newForbidden(caller, request.Business)}
	case invalid != nil:
		return changeCheck{problem: invalid}
	case b == nil:
		return changeCheck{problem: checkVersion(document.Version, 0)}
	case !isAdmin:
		return changeCheck{problem: api.NewProblem(api.ProblemVersionConflict,
			"version is 1, but business %q already exists with another policy", request.Business)}
	}
	//guard:reject I5 TestPolicyVersionsAreConsecutive
	if problem := checkVersion(document.Version, b.policy.Version); problem != nil {
		return changeCheck{problem: problem, business: b}
	}
	// Pending refusals are not charged yet, and have no payload keys. They exist only from logformat.EntryVersion3 on.
	//guard:reject I4 TestRefusalsAreSupersededInBoundedSteps
	if problem := l.checkNoPendingRefusals(b); problem != nil && !document.Frozen {
		return changeCheck{problem: problem, business: b}
	}
	return changeCheck{problem: cmp.Or(b.checkDependencies(document), l.checkFreezeOrder(b, request, b.policy.Version, b.policy.Frozen)), business: b}
}

func (l *Ledger) checkWalletPolicy(request *logformat.Request) changeCheck {
	b, w, problem := l.authorizeWallet(request.Key, roleAdmin, request.Business, request.Wallet, l.head.Time)
	document := request.WalletPolicy
	if problem == nil {
		problem = newInvalidRequest(policy.ValidateWallet(document, w.chainID))
	}
	if problem != nil {
		return changeCheck{problem: problem}
	}
	if document.Version == w.policy.Version && len(document.Payees) == len(w.policy.Payees) &&
		policy.HashWallet(document) == policy.HashWallet(&w.policy.WalletPolicy) {
		return changeCheck{business: b, isInEffect: true}
	}
	//guard:reject I5 TestClosedWalletOnlyWithdraws
	if w.isClosed {
		return changeCheck{problem: api.NewProblem(api.ProblemInvalidRequest, "wallet %q is closed, and its policy cannot change", w.id)}
	}
	if problem = checkVersion(document.Version, w.policy.Version); problem == nil {
		problem = cmp.Or(newInvalidRequest(b.policy.CheckWallet(document)), l.checkPolicySchema(w, request), l.checkFreezeOrder(b, request, w.policy.Version, w.policy.Frozen))
	}
	return changeCheck{problem: problem, business: b}
}

// checkPolicySchema returns a problem if request removes a key of w's policy that its client cannot know. Such
// a client drops the key when it reads the policy, and sends the rest back.
func (l *Ledger) checkPolicySchema(w *wallet, request *logformat.Request) *api.Problem {
	key, schema := policy.FindRemovedKey(&w.policy.WalletPolicy, request.WalletPolicy)
	//guard:reject I4 TestEarlierClientCannotRemoveAFeeCap
	if l.hasRule(rule.PolicySchema) && request.GetPolicySchema() < schema {
		return api.NewProblem(api.ProblemInvalidRequest,
			"this edit would remove %s, which the client may not know: upgrade the client, or remove the key on purpose with the query %s=%d",
			key, api.PolicySchemaParameter, schema)
	}
	return nil
}

func (l *Ledger) precheckChange(request *logformat.Request) (answer, bool) {
	if request.IsUnparsed() {
		return answer{problem: l.rejectUnparsed(request)}, true
	}
	check := l.checkChange(request)
	a := answer{problem: check.problem, business: check.business}
	isDone := check.problem != nil && check.problem.Code != api.ProblemVersionConflict
	if request.Kind == logformat.CreateWallets {
		isDone = check.problem != nil || check.isInEffect
	}
	if _, isLarge := measureRequest(request); isLarge && check.isInEffect && !isDone {
		isDone = l.hasAcknowledgement(api.HashAcknowledgementLeaf(request.Key, request.Signature))
	}
	if !isDone {
		if problem := l.checkChangeQuota(request, check); problem != nil {
			return answer{problem: problem}, true
		}
	}
	return a, isDone
}
