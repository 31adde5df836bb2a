package traffic

import (
	"context"
	"errors"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/testing/history"
)

// openSDKWallets gives each wallet its agent's handle in the SDK client of its business.
func (g *Generator) openSDKWallets(ctx context.Context) error {
	if len(g.SDKClients) == 0 {
		return nil
	}
	return g.runTasks(ctx, "opening wallets", len(g.wallets), len(g.wallets), setupWorkerCount, func(ctx context.Context, index int) (_ int, err error) {
		w := &g.wallets[index]
		agent := g.SDKClients[w.business.index%len(g.SDKClients)].WithKey(client.PrivateKey(w.agent.DerivePrivateKey()))
		w.sdkWallet, err = agent.OpenWallet(ctx, w.business.name, w.name)
		return 1, err
	})
}

// submitWithSDK is like await for a payment's PUT. The history gets only the SDK's final answer.
func (t *paymentTask) submitWithSDK(ctx context.Context) int {
	request := t.History.GetRequest(t.id)
	requestID, transaction := t.DescribePayment(t.id)
	sent := t.getTime()
	payment, err := t.wallets[request.Wallet].sdkWallet.SubmitPayment(ctx, requestID, api.PaymentRequest{Intent: buildIntent(request), Transaction: transaction})
	answer := history.Answer{Sent: sent, Received: t.getTime(), Payment: payment}
	if errors.Is(err, client.ErrOutcomeUnknown) && !errors.Is(err, client.ErrAccessRevoked) {
		t.recordUnknownOutcome(sent, err)
		return 0
	}
	t.History.RecordWait(t.id, answer.Sent, answer.Received)
	var refused *client.RefusedError
	var failed *client.FailedError
	switch {
	case errors.As(err, &refused):
		answer.Payment = refused.Payment
	case errors.As(err, &failed):
		answer.Payment = failed.Payment
	case errors.As(err, &answer.Problem):
		t.History.RecordAnswer(t.id, answer)
		return answer.Problem.Status
	case errors.Is(err, client.ErrAccessRevoked): // The cluster has answered, after an edit of the agent's role.
		t.countUnknownOutcome(err.Error())
		return 0
	case err != nil:
		t.countUnknownOutcome(err.Error())
		t.reportError(err)
		return 0
	}
	t.History.RecordAnswer(t.id, answer)
	return putStatuses[answer.Payment.Status]
}
