package ledger

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// CheckChangeSender returns the problem that every admin change by caller would get, whatever its body.
// A platform key may create the business, and an admin who removed their own key may repeat that change.
func (l *Ledger) CheckChangeSender(caller api.Key, businessID string) error {
	l.TrimCaches()
	return l.store.CheckRead(l.authorizeChangeSender(caller, businessID))
}

func (l *Ledger) authorizeChangeSender(caller api.Key, businessID string) *api.Problem {
	if businessID == "" {
		return l.store.AuthorizePlatform(caller)
	}
	if b := l.store.LoadBusiness(businessID); l.store.IsPlatformKey(caller) || b != nil && l.isPolicySender(b, caller) {
		return nil
	}
	_, problem := l.store.AuthorizeBusiness(caller, state.RoleAdmin, businessID)
	return problem
}

// isPolicySender reports whether caller sent b's policy as an admin, and so may repeat it without a role. A platform key sent version 1.
func (l *Ledger) isPolicySender(b *state.Business, caller api.Key) bool {
	return slices.Contains(b.Senders, caller) && (b.Policy.Version > 1 || !l.hasRule(rule.AdminOnlyQuota))
}

// selectSenders returns the value of state.AdminState.Senders for change, which is not in force yet. It omits the key of a platform's freeze.
func (l *Ledger) selectSenders(b *state.Business, change *api.Change) []api.Key {
	if b.Policy == nil || !l.hasRule(rule.AdminOnlyQuota) {
		return change.SentBy
	}
	return slices.DeleteFunc(slices.Clone(change.SentBy), func(key api.Key) bool { return !b.Policy.IsAdmin(key) })
}

// rejectUnparsed answers a request whose body was not parsed because CheckChangeSender failed.
func (l *Ledger) rejectUnparsed(request *logformat.Request) *api.Problem {
	if problem := l.authorizeChangeSender(request.Key, request.Business); problem != nil {
		return problem
	}
	return api.NewProblem(api.ProblemUnavailable, "key %s became an admin during the call: retry", request.Key)
}
