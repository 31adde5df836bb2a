package ledger

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// checkPasskey returns a problem if a passkey has signed request, and only a key file may.
func (l *Ledger) checkPasskey(request *logformat.Request) *api.Problem {
	if request.Assertion == "" {
		return nil
	}
	b := l.store.LoadBusiness(request.Business)
	//guard:reject I1 TestPasskeyListedAsAKeyFileHasNoRole only=Contains
	if b == nil || slices.Contains(b.Policy.Admins, request.Key) {
		return state.NewForbidden(request.Key, request.Business)
	}
	if !b.Policy.IsAdmin(request.Key) { // The check of its role answers, and reveals nothing of the policy.
		return nil
	}
	if err := record.CheckPasskeyScope(request, b.Policy, l.loadWalletPolicy(b, request.Wallet), l.hasRule(rule.PasskeyAddsNoAgent)); err != nil {
		return api.NewProblem(api.ProblemForbidden, "%v", err)
	}
	return nil
}

// namesPeopleOrPayees reports whether request has a key that rule.Passkeys adds to the business policy.
func namesPeopleOrPayees(request *logformat.Request) bool {
	return request.BusinessPolicy != nil && (request.HasBodyKey("people") || request.HasBodyKey("payee_names"))
}

// GetDirectory returns the names in a business's policy to its admins, approvers and readers.
func (l *Ledger) GetDirectory(caller api.Key, businessID string, now int64) (*api.Directory, error) {
	l.startRead(now)
	b, problem := l.store.AuthorizeBusiness(caller, state.FullReadRoles|state.RoleApprover, businessID)
	if err := l.store.CheckRead(problem); err != nil {
		return nil, err
	}
	return b.Policy.DescribeDirectory(caller), nil
}

// FindPasskey returns an enrolled passkey, without its device, to any caller that knows its credential ID. An
// authenticator reveals its public key only once, so a browser needs this call before its first proof.
func (l *Ledger) FindPasskey(businessID string, credentialID []byte, now int64) (*api.Passkey, error) {
	l.startRead(now)
	if b := l.store.LoadBusiness(businessID); b != nil {
		if found := b.Policy.FindPasskey(credentialID); found != nil {
			return &api.Passkey{Origin: found.Origin, CredentialID: found.CredentialID, PublicKey: found.PublicKey}, nil
		}
	}
	return nil, l.store.CheckRead(api.NewProblem(api.ProblemNotFound, "business %q has not enrolled this passkey, or does not exist", businessID))
}
