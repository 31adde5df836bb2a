package ledger

import (
	"cmp"
	"maps"
	"strings"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// checkChange checks the caller's role and the content of an admin request against the current state,
// which it does not change.
func (l *Ledger) checkChange(request *logformat.Request) state.ChangeCheck {
	check := l.checkChangeByKind(request)
	if check.Problem == nil && !check.IsInEffect && l.hasRule(rule.LockoutProtection) {
		check.Problem = newInvalidRequest(l.checkNewKeys(check.Business, request))
	}
	return check
}

func (l *Ledger) checkChangeByKind(request *logformat.Request) state.ChangeCheck {
	switch request.Kind {
	case logformat.PutBusiness:
		return l.checkBusinessPolicy(request)
	case logformat.PutWalletPolicy:
		return l.checkWalletPolicy(request)
	case logformat.CreateWallets:
		return l.checkCreation(request)
	case logformat.FreezeWallet:
		b, w, problem := l.store.AuthorizeWallet(request.Key, state.RoleAdmin, request.Business, request.Wallet, l.meta.Head.Time)
		return state.ChangeCheck{Problem: problem, Business: b, IsInEffect: problem == nil && w.Policy.Frozen}
	case logformat.PutWithdrawal:
		return l.checkWithdrawal(request)
	case logformat.CloseWallet:
		return l.checkClosure(request)
	case logformat.ReconcileBusiness:
		return l.checkReconciliation(request)
	case logformat.SendWalletBatch:
		return l.checkBatch(request)
	case logformat.RotateAgent:
		return l.checkRotation(request)
	default:
		//guard:require I1 TestPlatformOnlyFreezes TestVersion1KnowsNoWithdrawalRotationOrPlatformFreeze only=l.
		if b := l.store.LoadBusiness(request.Business); b != nil && l.hasRule(rule.PlatformFreeze) && l.store.IsPlatformKey(request.Key) {
			return state.ChangeCheck{Business: b, IsInEffect: b.Policy.Frozen}
		}
		b, problem := l.store.AuthorizeBusiness(request.Key, state.RoleAdmin, request.Business)
		return state.ChangeCheck{Problem: problem, Business: b, IsInEffect: problem == nil && b.Policy.Frozen}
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

func (l *Ledger) checkBusinessPolicy(request *logformat.Request) state.ChangeCheck {
	b, document, caller := l.store.LoadBusiness(request.Business), request.BusinessPolicy, request.Key
	invalid := newInvalidRequest(policy.ValidateBusiness(document))
	isAdmin, isPlatform := b.HasRole(caller, state.RoleAdmin), l.store.IsPlatformKey(caller)
	isCreation := isPlatform && (b == nil || document.Version == 1)
	// The lengths are compared first, so that a small request does not hash a large policy.
	isCurrent := b != nil && invalid == nil && document.Version == b.Policy.Version &&
		maps.EqualFunc(document.PayeeLists, b.Policy.PayeeLists, func(sent, stored []api.Address) bool { return len(sent) == len(stored) }) &&
		policy.HashBusiness(document) == policy.HashBusiness(b.Policy.BusinessPolicy)
	switch {
	case isCurrent && (isAdmin || isCreation || l.isPolicySender(b, caller)):
		// An admin who removed their own key can still retry.
		return state.ChangeCheck{Business: b, IsInEffect: true}
	//guard:reject I1 TestPlatformOnlyCreatesBusinesses TestBusinessMustBelongToTheShard
	case !isAdmin && !isCreation || b == nil && l.store.Manifest.LocateShard(request.Business) != l.store.Shard:
		return state.ChangeCheck{Problem: state.NewForbidden(caller, request.Business)}
	case invalid != nil:
		return state.ChangeCheck{Problem: invalid}
	case b == nil:
		return state.ChangeCheck{Problem: checkVersion(document.Version, 0)}
	case !isAdmin:
		return state.ChangeCheck{Problem: api.NewProblem(api.ProblemVersionConflict,
			"version is 1, but business %q already exists with another policy", request.Business)}
	}
	//guard:reject I5 TestPolicyVersionsAreConsecutive
	if problem := checkVersion(document.Version, b.Policy.Version); problem != nil {
		return state.ChangeCheck{Problem: problem, Business: b}
	}
	// Pending refusals are not charged yet, and have no payload keys. They exist only from logformat.EntryVersion3 on.
	//guard:reject I4 TestRefusalsAreSupersededInBoundedSteps
	if problem := l.store.CheckNoPendingRefusals(b); problem != nil && !document.Frozen {
		return state.ChangeCheck{Problem: problem, Business: b}
	}
	removedKey, schema := policy.FindRemovedBusinessKey(b.Policy.BusinessPolicy, document, l.hasRule(rule.ReaderSchema))
	return state.ChangeCheck{Problem: cmp.Or(l.checkSchemaFirst(request, removedKey, schema), l.checkBaseHash(request, func() api.Hash { return policy.HashBusiness(b.Policy.BusinessPolicy) }),
		l.checkReconciled(b, document), l.checkPolicySchema(request, removedKey, schema), checkDependencies(&b.AdminState, document), l.checkGroupsKept(b, document),
		l.checkFreezeOrder(b, request, b.Policy.Version, b.Policy.Frozen),
		l.checkEditBase(b, request, b.Fields)), Business: b}
}

func (l *Ledger) checkWalletPolicy(request *logformat.Request) state.ChangeCheck {
	b, w, problem := l.store.AuthorizeWallet(request.Key, state.RoleAdmin, request.Business, request.Wallet, l.meta.Head.Time)
	document := request.WalletPolicy
	if problem == nil {
		problem = newInvalidRequest(policy.ValidateWallet(document, w.ChainID))
	}
	if problem != nil {
		return state.ChangeCheck{Problem: problem}
	}
	if document.Version == w.Policy.Version && len(document.Payees) == len(w.Policy.Payees) &&
		policy.HashWallet(document) == policy.HashWallet(&w.Policy.WalletPolicy) {
		return state.ChangeCheck{Business: b, IsInEffect: true}
	}
	//guard:reject I5 TestClosedWalletOnlyWithdraws
	if w.IsClosed {
		return state.ChangeCheck{Problem: api.NewProblem(api.ProblemInvalidRequest, "wallet %q is closed, and its policy cannot change", w.ID)}
	}
	if problem = checkVersion(document.Version, w.Policy.Version); problem == nil {
		removedKey, schema := policy.FindRemovedKey(&w.Policy.WalletPolicy, document)
		problem = cmp.Or(l.checkSchemaFirst(request, removedKey, schema), l.checkBaseHash(request, func() api.Hash { return policy.HashWallet(&w.Policy.WalletPolicy) }),
			newInvalidRequest(b.Policy.CheckWallet(document)), l.checkPolicySchema(request, removedKey, schema), l.checkFreezeOrder(b, request, w.Policy.Version, w.Policy.Frozen),
			l.checkEditBase(b, request, w.Fields), l.checkLostAgentsKnown(b, w, document))
	}
	return state.ChangeCheck{Problem: problem, Business: b}
}

// checkBaseHash returns a problem if request says that it edits another policy than the one in force.
func (l *Ledger) checkBaseHash(request *logformat.Request, hashCurrentPolicy func() api.Hash) *api.Problem {
	values := request.ListQueryValues(api.BaseHashParameter)
	//guard:reject I1 TestEditOfAForgedPolicyIsRejected
	if l.hasRule(rule.BaseHashes) && len(values) > 0 && !strings.EqualFold(values[0], hashCurrentPolicy().String()) {
		return api.NewProblem(api.ProblemVersionConflict, "%s %.80q is not that of the policy in force: read the policy again", api.BaseHashParameter, values[0])
	}
	return nil
}

// checkPolicySchema returns a problem if request removes key, and its client predates the schema of that key. Such
// a client drops the key when it reads the policy, and sends the rest back.
func (l *Ledger) checkPolicySchema(request *logformat.Request, key string, schema int) *api.Problem {
	//guard:reject I4 TestEarlierClientCannotRemoveAFeeCap
	if l.hasRule(rule.PolicySchema) && request.GetPolicySchema() < schema {
		return api.NewProblem(api.ProblemInvalidRequest,
			"this edit would remove %s, which the client may not know: upgrade the client, or remove the key on purpose with the query %s=%d",
			key, api.PolicySchemaParameter, schema)
	}
	return nil
}

// checkSchemaFirst is checkPolicySchema from rule.SchemaBeforeBaseHash on. An earlier client hashes the policy without the keys
// that it lacks, and reading the policy again would not resolve that conflict.
func (l *Ledger) checkSchemaFirst(request *logformat.Request, key string, schema int) *api.Problem {
	if !l.hasRule(rule.SchemaBeforeBaseHash) {
		return nil
	}
	return l.checkPolicySchema(request, key, schema)
}

func (l *Ledger) precheckChange(request *logformat.Request) (answer, bool) {
	if request.IsUnparsed() {
		return answer{problem: l.rejectUnparsed(request)}, true
	}
	if request.Kind.IsRestriction() {
		return l.checkRestriction(request)
	}
	check := l.checkChange(request)
	a := answer{problem: check.Problem, business: check.Business}
	isDone := check.Problem != nil && check.Problem.Code != api.ProblemVersionConflict
	if request.Kind == logformat.CreateWallets {
		isDone = check.Problem != nil || check.IsInEffect
	}
	if _, isLarge := measureRequest(request); isLarge && check.IsInEffect && !isDone {
		isDone = l.hasAcknowledgement(api.HashAcknowledgementLeaf(request.Key, request.Signature))
	}
	if !isDone {
		if problem := l.checkChangeQuota(request, check); problem != nil {
			return answer{problem: problem}, true
		}
	}
	return a, isDone
}
