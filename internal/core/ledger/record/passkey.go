package record

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// CheckPasskeyScope returns an error if only a key file may send request. wallet is nil unless the request's wallet exists.
//
// A passkey signs whatever its console's host chooses. So it cannot withdraw, give a key the power to start a
// payment, or change which key files make a quorum. An edit of another version than the next never takes effect.
// checksExpiredAgents is false before rule.PasskeyAddsNoAgent, which lets a passkey list a key whose expiry is at most Unix time 0.
func CheckPasskeyScope(request *logformat.Request, business *policy.Business, wallet *policy.Wallet, checksExpiredAgents bool) error {
	switch request.Kind {
	case logformat.DecidePayment, logformat.CancelPayment, logformat.FreezeBusiness, logformat.FreezeWallet:
	case logformat.PutBusiness:
		if next := request.BusinessPolicy; next.Version == business.Version+1 && business.ChangesQuorum(next) {
			return errors.New("a passkey cannot change admins or admin_quorum: sign with a key file")
		}
	case logformat.PutWalletPolicy:
		if wallet != nil && request.WalletPolicy.Version == wallet.Version+1 {
			return checkNoNewAgent(wallet, policy.NewWallet(request.WalletPolicy), checksExpiredAgents)
		}
	case logformat.RotateAgent:
		//guard:reject I1 ledger.TestPasskeysCannotMoveMoneyOrReplaceKeyFiles
		if request.Rotation.NewKey != nil {
			return errors.New("a passkey can revoke an agent, but cannot replace it: sign with a key file")
		}
	default:
		//guard:effect I1 ledger.TestPasskeysCannotMoveMoneyOrReplaceKeyFiles
		return errors.New("a passkey cannot pay, withdraw, reconcile, or create or close wallets: sign with a key file")
	}
	return nil
}

func checkNoNewAgent(current, next *policy.Wallet, checksExpiredAgents bool) error {
	for _, agent := range next.Agents {
		isAdded := checksExpiredAgents && !slices.Contains(current.Agents, agent)
		//guard:reject I1 ledger.TestPasskeysCannotMoveMoneyOrReplaceKeyFiles ledger.TestPasskeyAddsNoExpiredAgent
		if isAdded || next.GetAgentExpiry(agent) > current.GetAgentExpiry(agent) {
			return fmt.Errorf("a passkey cannot add agent %s or postpone its expiry: sign with a key file", agent)
		}
	}
	return nil
}

// HasVoted reports whether key, or another key of its person, signed one of calls.
func HasVoted(calls []logformat.SignedCall, business *policy.Business, key api.Key) bool {
	return slices.ContainsFunc(calls, func(call logformat.SignedCall) bool { return business.IsSamePerson(key, call.Key) })
}

// SelectVotes returns the first call of each person among those whose keys pass hasRole. It overwrites calls.
func SelectVotes(calls []logformat.SignedCall, business *policy.Business, hasRole func(api.Key) bool) []logformat.SignedCall {
	votes := calls[:0]
	for _, call := range calls {
		//guard:require I1 ledger.TestApprovals ledger.TestVotesOfKeysThatBecomeOnePersonCountOnce
		if hasRole(call.Key) && !HasVoted(votes, business, call.Key) {
			votes = append(votes, call)
		}
	}
	return votes
}

// IsSentByPerson reports whether key, or another key of its person, is r's agent or its submitter.
func (r *Payment) IsSentByPerson(business *policy.Business, key api.Key) bool {
	//guard:reject I1 ledger.TestNoSenderOfAPaymentCanApproveIt
	return business.IsSamePerson(key, r.Agent) || business.IsSamePerson(key, r.Submitter)
}

// SelectApprovals returns those of calls that count as approvals of r under business. It overwrites calls.
func (r *Payment) SelectApprovals(calls []logformat.SignedCall, business *policy.Business) []logformat.SignedCall {
	return SelectVotes(calls, business, func(key api.Key) bool {
		//guard:require I1 ledger.TestApprovalStopsCountingOnceItsPersonOwnsTheAgentKey only=IsSentByPerson
		return business.IsApprover(key) && !r.IsSentByPerson(business, key)
	})
}
