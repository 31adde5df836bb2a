package client_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/node/server/servertest"
)

func expectProblem(t *testing.T, err error, code api.ProblemCode) {
	t.Helper()
	if problem, ok := errors.AsType[*api.Problem](err); !ok || problem.Code != code {
		t.Errorf("error = %v, expected problem %s", err, code)
	}
}

func expectRefusal(t *testing.T, err error, code api.ReasonCode) {
	t.Helper()
	if refusal, ok := errors.AsType[*client.RefusedError](err); !ok || refusal.Code != code {
		t.Errorf("error = %v, expected refusal %s", err, code)
	}
}

func collect[T any](items iter.Seq2[T, error]) (collected []T) {
	for item, err := range items {
		collected = append(collected, must(item, err))
	}
	return collected
}

func TestPay(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.nodes.WrapSubmit(func(submit servertest.SubmitFunc) servertest.SubmitFunc {
		return func(ctx context.Context, request *logformat.Request) (ledger.Outcome, error) {
			if request.Kind == logformat.PutPayment && !request.IsCanonical() {
				t.Errorf("body %s is not canonical", request.GetSignedCall().Body)
			}
			return submit(ctx, request)
		}
	})
	intent, address := newIntent(12), f.wallet.PayerAddress()
	intent.Description = "tickets <&> café"
	first := must(f.wallet.Pay(ctx, "order-17", intent, transfer))
	if !ed25519.Verify(address.Bytes[:], first.Transaction, first.Signature) || !bytes.HasSuffix(first.Transaction, []byte("order-17\x00")) {
		t.Errorf("payment %+v lacks a valid signature or the memo", first)
	}
	if again := must(f.wallet.Pay(ctx, "order-17", intent, transfer)); !bytes.Equal(again.Transaction, first.Transaction) {
		t.Errorf("a second Pay returned transaction %x, expected %x", again.Transaction, first.Transaction)
	}
	_, err := f.wallet.Pay(ctx, "order-17", newIntent(13), transfer)
	expectProblem(t, err, api.ProblemRequestIDConflict)
	_, err = f.wallet.Pay(ctx, "too-much", newIntent(501), transfer)
	expectRefusal(t, err, api.ReasonPerPaymentLimitExceeded)
	_, err = f.wallet.SubmitPayment(ctx, "forged", api.PaymentRequest{Intent: newIntent(1), Transaction: first.Transaction})
	expectRefusal(t, err, api.ReasonTransactionMismatch)
	if _, err = f.wallet.Pay(ctx, "../policy", intent, transfer); err == nil || !strings.Contains(err.Error(), `request_id "../policy"`) {
		t.Errorf("Pay = %v, expected an error that names the request ID", err)
	}
	if result := must(f.agent.CheckPayment(ctx, "acme", "travel", api.CheckRequest{Intent: newIntent(200)})); result.ApprovalsRequired != 1 {
		t.Errorf("CheckPayment = %+v, expected one required approval", result)
	}
}

func TestPayWaitsForDecision(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	var payments sync.WaitGroup
	payments.Go(func() {
		if payment, err := f.wallet.Pay(ctx, "approve", newIntent(200), transfer); err != nil || len(payment.ApprovedBy) != 1 {
			t.Errorf("Pay = %+v, %v, expected a signature after one approval", payment, err)
		}
	})
	payments.Go(func() {
		_, err := f.wallet.Pay(ctx, "reject", newIntent(200), transfer)
		expectRefusal(t, err, api.ReasonApprovalRejected)
	})
	decisionCount := 0
	for event, err := range f.approver.StreamEvents(ctx, "acme", 0) {
		if payment := must(event, err).Payment; payment.Status == api.StatusPendingApproval {
			must(f.approver.DecidePayment(ctx, "acme", payment.Wallet, payment.RequestID, api.Decision(payment.RequestID), payment.Intent))
			if decisionCount++; decisionCount == 2 {
				break
			}
		}
	}
	payments.Wait()

	must(f.wallet.StartPayment(ctx, "cancel", newIntent(200), transfer))
	must(f.agent.CancelPayment(ctx, "acme", "travel", "cancel"))
	if payment := must(f.approver.GetPayment(ctx, "acme", "travel", "cancel", time.Minute)); payment.Reason.Code != api.ReasonCanceled {
		t.Errorf("GetPayment = %+v, expected a canceled payment", payment)
	}
}

func TestAdministration(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	secondAdmin := f.admin.WithKey(client.GenerateKey())
	policy := *must(f.admin.GetBusiness(ctx, "acme"))
	policy.Version, policy.Admins = 2, append(policy.Admins, secondAdmin.PublicKey())
	must(f.admin.PutBusiness(ctx, "acme", policy))
	must(secondAdmin.PutBusiness(ctx, "acme", policy)) // This proves the key.
	policy.Version, policy.AdminQuorum = 3, 2
	must(f.admin.PutBusiness(ctx, "acme", policy))

	lifted := f.newPolicy(3)
	lifted.FreezeID = must(f.admin.FreezeWallet(ctx, "acme", "travel")).FreezeID
	_, err := f.admin.PutWalletPolicy(ctx, "acme", "travel", lifted)
	pending, isPending := errors.AsType[*client.PendingChangeError](err)
	if changes := collect(f.admin.ListChanges("acme").All(ctx)); !isPending || len(changes) != 1 || changes[0].ID != pending.Change.ID {
		t.Errorf("PutWalletPolicy = %v with pending changes %+v, expected the same change in both", err, changes)
	}
	_, err = f.wallet.Pay(ctx, "frozen", newIntent(1), transfer)
	expectRefusal(t, err, api.ReasonWalletFrozen)
	must(secondAdmin.PutWalletPolicy(ctx, "acme", "travel", lifted))
	must(f.wallet.Pay(ctx, "unfrozen", newIntent(1), transfer))

	_, err = f.admin.PutWalletPolicy(ctx, "acme", "travel", f.newPolicy(9))
	expectProblem(t, err, api.ProblemVersionConflict)
	_, err = f.agent.FreezeBusiness(ctx, "acme")
	expectProblem(t, err, api.ProblemForbidden)
	if budget := must(f.admin.GetBusinessBudget(ctx, "acme")); budget.Signed != api.Dollar {
		t.Errorf("GetBusinessBudget = %+v, expected one dollar signed", budget)
	}
	if history := collect(f.admin.ListHistory("acme", "travel").All(ctx)); history[0].WalletPolicy.Version != 3 {
		t.Errorf("ListHistory = %+v, expected version 3 first", history)
	}
	if history := collect(f.admin.ListHistoryOfKind("acme", api.ChangeCreateWallets).All(ctx)); history[0].Kind != api.ChangeCreateWallets {
		t.Errorf("ListHistoryOfKind = %+v, expected a creation first", history)
	}
	if status, err := f.admin.GetStatus(ctx, f.config.URLs[0]); err != nil || status.Node != "1.1" {
		t.Errorf("GetStatus = %v, %v", status, err)
	}
}

func TestListsSpanPages(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	var wallets []api.NewWallet
	for i := range api.DefaultPageSize + 3 {
		wallets = append(wallets, api.NewWallet{ID: fmt.Sprintf("agent-%03d", i), Chain: api.ChainSolana, Policy: f.newPolicy(1)})
	}
	created := must(f.admin.WithUnconfirmedAddresses().CreateWallets(ctx, "acme", wallets))
	listed := collect(f.admin.WithUnconfirmedAddresses().ListWallets("acme", "agent-").All(ctx))
	if !slices.EqualFunc(listed, created, func(a, b api.Wallet) bool { return a.ID == b.ID && a.Address == b.Address }) {
		t.Errorf("ListWallets has %d wallets that differ from the %d created", len(listed), len(created))
	}

	signed := must(f.wallet.Pay(ctx, "signed", newIntent(1), transfer))
	must(f.wallet.StartPayment(ctx, "pending", newIntent(200), transfer))
	for expectedCount, filter := range []api.PaymentFilter{
		{Until: signed.DecidedAt},
		{Status: api.StatusPendingApproval},
		{Wallet: "travel", Payee: payee, Since: signed.DecidedAt.In(time.FixedZone("", 3600))},
	} {
		if payments := collect(f.admin.ListPayments("acme", filter).All(ctx)); len(payments) != expectedCount {
			t.Errorf("ListPayments(%+v) = %+v, expected %d payments", filter, payments, expectedCount)
		}
	}
}

func TestStreamEventsResumesAfterOutage(t *testing.T) {
	f := newFixture(t)
	var sequences []uint64
	for event, err := range f.admin.StreamEvents(t.Context(), "acme", 1) {
		if sequences = append(sequences, must(event, err).Sequence); len(sequences) == 3 {
			break
		}
		must(f.wallet.Pay(t.Context(), fmt.Sprint("order-", len(sequences)), newIntent(1), transfer))
		recoverAt := time.Now().Add(100 * time.Millisecond)
		f.intercept(func(_ int, _ *http.Request, forward func() reply) reply {
			if time.Now().Before(recoverAt) {
				return reply{status: http.StatusBadGateway}
			}
			return forward()
		})
	}
	if !slices.Equal(sequences, []uint64{2, 3, 4}) {
		t.Errorf("sequences = %v, expected 2, 3, 4", sequences)
	}
	for _, err := range f.agent.StreamEvents(t.Context(), "acme", 0) {
		expectProblem(t, err, api.ProblemForbidden)
	}
}

func TestKeyFile(t *testing.T) {
	key, path := client.GenerateKey(), filepath.Join(t.TempDir(), "agent.pem")
	if err := key.Save(path); err != nil {
		t.Fatal(err)
	}
	if err := client.GenerateKey().Save(path); !errors.Is(err, os.ErrExist) {
		t.Errorf("Save over an existing file = %v, expected os.ErrExist", err)
	}
	if loaded, mode := must(client.LoadKey(path)), must(os.Stat(path)).Mode(); !bytes.Equal(loaded, key) || mode != 0o600 {
		t.Errorf("the file has key %s and mode %v, expected %s and 0600", loaded.Public(), mode, key.Public())
	}
	if _, err := client.ParseKey([]byte(key.Public().String())); err == nil {
		t.Error("ParseKey accepted a public key in hex")
	}

	var output strings.Builder
	config := client.Config{Key: key}
	fmt.Fprintf(&output, "%v %#v %x", config, config, key)
	slog.New(slog.NewJSONHandler(&output, nil)).Info("", "key", key, "config", config)
	if count := strings.Count(output.String(), "[redacted]"); count != 5 {
		t.Errorf("the key is redacted in %d of 5 places", count)
	}
}
