package ledger

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
)

// newSmallBasePayment returns a function that builds payment "b", which needs no approval.
func newSmallBasePayment(t *testing.T) (*fixture, func(validity time.Duration) api.PaymentRequest) {
	f, _ := newApprovedBasePayment(t)
	intent := f.getPayment("a").Payment.Intent
	intent.Amount = 1
	transfer := chain.Transfer{Wallet: f.getWallet("w").Address, Payee: intent.Payee, Amount: intent.Amount}
	return f, func(validity time.Duration) api.PaymentRequest {
		options := evm.AuthorizationOptions{ValidBefore: uint64(record.ConvertTime(f.now).Add(validity).Unix()), Nonce: evm.DeriveNonce("b")}
		return api.PaymentRequest{Intent: intent, Transaction: must(evm.New(testManifest.Base).BuildAuthorization(transfer, options))}
	}
}

func TestBytesThatExpireInTransitKeepANewRequestID(t *testing.T) {
	f, newBody := newSmallBasePayment(t)
	delayed := f.sign(agent1, "PUT", "/wallets/w/payments/b", newBody(10*time.Second))
	f.advance(12 * time.Second)
	f.expect(f.submit(delayed), "invalid_request")
	f.editWallet(func(p *api.WalletPolicy) { p.Frozen = true })
	f.expect(f.submit(delayed), "invalid_request")
	f.editWallet(func(p *api.WalletPolicy) { p.Frozen = false })
	f.expect(f.put(agent1, "b", newBody(10*time.Second)), "signing")
	f.expect(f.put(agent1, "c", newBody(-time.Minute)), "invalid_request")
}

func TestReservedPaymentTakesFreshBytesAfterItsAuthorizationEnds(t *testing.T) {
	f, newBody := newSmallBasePayment(t)
	request := f.sign(agent1, "PUT", "/wallets/w/payments/b", newBody(10*time.Second))
	signing := f.submit(request)
	f.advance(12 * time.Second)
	expectEqual(t, "expiry", f.expect(f.finish(signing), "approved").Payment.ExpiresAt.UnixMilli(), f.now+30_000)
	f.expectBudget(0, 301)
	f.expect(f.submit(request), "invalid_request")
	f.expect(f.finish(f.put(agent1, "b", newBody(10*time.Second))), "signed")
	f.expectBudget(1, 300)
}

func TestPaymentThatAwaitsFreshBytesCannotRevive(t *testing.T) {
	for expected, endPayment := range map[string]func(*fixture){
		"expired":       (*fixture).abandonPayments,
		"agent_revoked": func(f *fixture) { f.setAgents(agent2) },
		"canceled":      func(f *fixture) { f.call(agent1, "DELETE", "/wallets/w/payments/b", nil) },
		"wallet_frozen": func(f *fixture) { f.editWallet(func(p *api.WalletPolicy) { p.Frozen = true }) },
	} {
		f, newBody := newSmallBasePayment(t)
		f.call(agent1, "DELETE", "/wallets/w/payments/a", nil)
		f.put(agent1, "b", newBody(10*time.Second))
		f.advance(12 * time.Second)
		endPayment(f)
		f.expect(f.put(agent1, "b", api.PaymentRequest{Intent: f.getPayment("b").Payment.Intent, Transaction: selectRetryBytes(f, newBody(time.Minute))}), expected)
		f.expectBudget(0, 0)
	}
}

// selectRetryBytes returns the bytes of fresh if payment "b" is approved, and otherwise its stored ones.
func selectRetryBytes(f *fixture, fresh api.PaymentRequest) []byte {
	if stored := f.getPayment("b").Payment; stored.Status != api.StatusApproved {
		return stored.Transaction
	}
	return fresh.Transaction
}

func TestOutageBeyondTheSigningTimeoutRefusesNoPayment(t *testing.T) {
	f, newBody := newSmallBasePayment(t)
	f.expect(f.put(agent1, "b", newBody(time.Minute)), "signing")
	f.advance(SigningTimeout * time.Millisecond)
	f.expect(f.getPayment("b"), "approved")
	f.expect(f.finish(f.put(agent1, "b", newBody(time.Minute))), "signed")
}
