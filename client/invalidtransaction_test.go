package client_test

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
)

var expensiveTransfer = client.SolanaTransfer{GetBlockhash: transfer.GetBlockhash, CreatePayeeAccount: true}

func expectInvalidTransaction(t *testing.T, err error, code api.ReasonCode) {
	t.Helper()
	if invalid, ok := errors.AsType[*client.InvalidTransactionError](err); !ok || invalid.Code != code || errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("error = %v, expected an InvalidTransactionError with code %s", err, code)
	} else if text := err.Error(); strings.Contains(text, "not submitted") || !strings.Contains(text, "may still reserve") {
		t.Errorf("error = %v, expected a message that allows for an earlier submission", err)
	}
}

func TestInvalidTransactionLeavesRequestIDUnused(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	first := must(f.wallet.Pay(ctx, "first", newIntent(1), transfer))
	mainnetMint := must(api.ParseAddress("EPjFWdd5AufqSSqeM2qN1xzybapC8G4wEGGkZwyTDt1v"))
	devnetMint := must(api.ParseAddress("4zMMC9srt5Ri5X14GAgXhaHii3GnPAEERYPJgZJDncDU"))
	for code, builder := range map[api.ReasonCode]client.TransactionBuilder{
		api.ReasonFeeLimitExceeded:     expensiveTransfer,
		api.ReasonDuplicateTransaction: client.PrebuiltTransaction(first.Transaction),
		api.ReasonTransactionInvalid:   client.PrebuiltTransaction(first.Transaction[:40]),
		api.ReasonTransactionMismatch:  client.PrebuiltTransaction(bytes.ReplaceAll(first.Transaction, mainnetMint.Bytes[:], devnetMint.Bytes[:])),
	} {
		_, err := f.wallet.Pay(ctx, "second", newIntent(1), builder)
		expectInvalidTransaction(t, err, code)
		if retried := must(f.wallet.Pay(ctx, "first", newIntent(1), builder)); !bytes.Equal(retried.Signature, first.Signature) {
			t.Errorf("a retry returned signature %x, expected %x", retried.Signature, first.Signature)
		}
	}
	must(f.wallet.Pay(ctx, "second", newIntent(1), transfer))
}

func TestInvalidTransactionLeavesApprovalUnused(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	pending := must(f.wallet.StartPayment(ctx, "order", newIntent(200), transfer))
	must(f.approver.DecidePayment(ctx, "acme", "travel", "order", api.DecisionApprove, pending.Intent))
	_, err := f.wallet.Pay(ctx, "order", pending.Intent, expensiveTransfer)
	expectInvalidTransaction(t, err, api.ReasonFeeLimitExceeded)
	must(f.wallet.Pay(ctx, "order", pending.Intent, client.PrebuiltTransaction(pending.Transaction)))
}

func TestRevokedAgentRetriesItsOwnBytes(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	signed := must(f.wallet.Pay(ctx, "order", newIntent(1), transfer))
	policy := f.newPolicy(2)
	policy.Agents = []api.Key{client.GenerateKey().Public()}
	must(f.admin.PutWalletPolicy(ctx, "acme", "travel", policy))
	retried := must(f.wallet.Pay(ctx, "order", signed.Intent, client.PrebuiltTransaction(signed.Transaction)))
	if !bytes.Equal(retried.Signature, signed.Signature) {
		t.Errorf("the retry returned signature %x, expected %x", retried.Signature, signed.Signature)
	}
	_, payErr := f.wallet.Pay(ctx, "order", signed.Intent, transfer)
	_, resumeErr := f.wallet.ResumePayment(ctx, "order", signed.Intent, transfer)
	for _, err := range []error{payErr, resumeErr} {
		if _, isProblem := errors.AsType[*api.Problem](err); isProblem || !errors.Is(err, client.ErrOutcomeUnknown) || !errors.Is(err, client.ErrAccessRevoked) {
			t.Errorf("a retry with fresh bytes returned %v, expected ErrOutcomeUnknown and ErrAccessRevoked", err)
		}
	}
	_, err := f.wallet.Pay(ctx, "unused", signed.Intent, transfer)
	expectProblem(t, err, api.ProblemForbidden)
}

func TestCancellationDuringBuildSubmitsNothing(t *testing.T) {
	f := newFixture(t)
	ctx, cancel := context.WithCancel(t.Context())
	builder := client.SolanaTransfer{GetBlockhash: func(context.Context) ([32]byte, error) {
		cancel()
		return [32]byte{1}, nil
	}}
	if _, err := f.wallet.Pay(ctx, "order", newIntent(1), builder); !errors.Is(err, context.Canceled) {
		t.Errorf("Pay = %v, expected context.Canceled", err)
	}
	_, err := f.wallet.GetPayment(t.Context(), "order", time.Second)
	expectProblem(t, err, api.ProblemNotFound)
}
