package traffic

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/bench/faults"
	"github.com/cuvane/cuvane/internal/testing/bench/loadclient"
	"github.com/cuvane/cuvane/internal/testing/history"
)

const (
	// resolveWorkerCount lets an overload's shed payments be read in seconds, even at round trips of 30 ms.
	resolveWorkerCount  = 512
	resolvePollInterval = 100 * time.Millisecond
	// settleDelay lets requests whose attempts failed leave the nodes' queues, so that a 404 is final.
	settleDelay = time.Second
)

// Resolve brings every payment to a final state, sends a sample of signed payments again, and reads
// the final budgets.
func (g *Generator) Resolve(ctx context.Context) error {
	defer g.Client.WaitForAttempts()
	var unresolved, resent []history.PaymentID
	resendInterval := max(g.History.CountPayments()/history.PaymentID(g.workload.ResendCount), 1)
	for id, nextResend := history.PaymentID(1), history.PaymentID(1); id <= g.History.CountPayments(); id++ {
		if state := g.History.GetState(id); !state.IsFinal() {
			unresolved = append(unresolved, id)
		} else if state == history.StateSigned && id >= nextResend {
			resent, nextResend = append(resent, id), nextResend+resendInterval
		}
	}
	var used []int
	for i := range g.wallets {
		if g.wallets[i].isUsed {
			used = append(used, i)
		}
	}
	if len(unresolved) > 0 && (g.Client.GetStatistics().FailureCount > 0 || len(g.SDKClients) > 0) {
		time.Sleep(settleDelay)
	}
	for _, step := range []struct {
		activity string
		count    int
		run      func(context.Context, int) error
	}{
		{"resolving unknown outcomes", len(unresolved), func(ctx context.Context, i int) error { return g.resolvePayment(ctx, unresolved[i]) }},
		{"resending signed payments", len(resent), func(ctx context.Context, i int) error { return g.resendPayment(ctx, resent[i]) }},
		{"reading wallet budgets", len(used), func(ctx context.Context, i int) error { return g.readWallet(ctx, used[i]) }},
		{"reading business budgets", len(g.businesses), g.readBusinessBudget},
	} {
		run := func(ctx context.Context, i int) (int, error) { return 1, step.run(ctx, i) }
		if err := g.runTasks(ctx, step.activity, step.count, step.count, resolveWorkerCount, run); err != nil {
			return err
		}
	}
	return nil
}

// resolvePayment reads a payment, and cancels it if it still waits. A shed request is not sent again.
func (g *Generator) resolvePayment(ctx context.Context, id history.PaymentID) error {
	call := g.newReadCall(id, http.MethodGet, "")
	for deadline := time.Now().Add(callTimeout); time.Now().Before(deadline); {
		response, err := g.callUntilAdmitted(ctx, call)
		switch {
		case err != nil:
			return err
		case response.Status == http.StatusNotFound:
			g.History.RecordAbsence(id)
			return nil
		case response.Status != http.StatusOK:
			return fmt.Errorf("%s %s: %w", call.Method, call.Target, response.ParseProblem())
		case g.History.GetState(id).IsFinal():
			return nil
		case call.Method == http.MethodGet:
			g.History.RecordCancellation(id, g.getTime())
			call.Method = http.MethodDelete
		default: // It is being signed, which a DELETE leaves alone.
			if err := faults.SleepUntil(ctx, time.Now().Add(resolvePollInterval)); err != nil {
				return err
			}
		}
	}
	return fmt.Errorf("%s is still open after %s", call.Target, callTimeout)
}

func (g *Generator) resendPayment(ctx context.Context, id history.PaymentID) error {
	call := g.newPutCall(id)
	call.Route = loadclient.RouteAnyNode
	_, err := g.callUntilAdmitted(ctx, call)
	return err
}

func (g *Generator) readWallet(ctx context.Context, index int) error {
	w := &g.wallets[index]
	var read api.Wallet
	if err := g.callJSON(ctx, w.business.newAdminCall(http.MethodGet, w.path), nil, &read); err != nil {
		return err
	}
	w.finalSigned = read.Budget.Signed
	g.History.RecordFinalWallet(history.WalletID(index), &read)
	return nil
}

func (g *Generator) readBusinessBudget(ctx context.Context, index int) error {
	b := &g.businesses[index]
	if err := g.callJSON(ctx, b.newAdminCall(http.MethodGet, b.getPath()+"/budget"), nil, &b.finalBudget); err != nil {
		return err
	}
	if !g.Population.Businesses[index].IsShared { // CheckSharedBudgets covers the others.
		g.History.RecordFinalBusinessBudget(history.BusinessID(index), b.finalBudget)
	}
	return nil
}
