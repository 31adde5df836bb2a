package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// newSmallBasePayment returns a function that builds payment "b", which needs no approval.
func newSmallBasePayment(t *testing.T) (*fixture, func(validity time.Duration) api.PaymentRequest) {
	f, _ := newApprovedBasePayment(t)
	intent := f.getPayment("a").Payment.Intent
	intent.Amount = 1
	transfer := chain.Transfer{Wallet: f.getWallet("w").Address, Payee: intent.Payee, Amount: intent.Amount}
	return f, func(validity time.Duration) api.PaymentRequest {
		options := evm.AuthorizationOptions{ValidBefore: uint64(convertTime(f.now).Add(validity).Unix()), Nonce: evm.DeriveNonce("b")}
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
	f.expect(f.put(agent1, "c", newBody(-time.Minute)), "transaction_invalid")
}

func TestOutageAfterTheReservationRefusesNoPayment(t *testing.T) {
	f, newBody := newSmallBasePayment(t)
	f.expect(f.put(agent1, "b", newBody(10*time.Second)), "signing")
	f.advance(12 * time.Second)
	var violation error
	if payment := f.getPayment("b").Payment; payment.Status == api.StatusRefused {
		violation = fmt.Errorf("an allowed payment is refused with %s", payment.Reason.Code)
	}
	knownbug.ExpectFailure(t, violation)
}
