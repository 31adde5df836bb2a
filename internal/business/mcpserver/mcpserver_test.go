package mcpserver

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
)

func TestShutdownCancelsRunningToolCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, shutDown := context.WithCancel(t.Context())
		defer shutDown()
		var callContext context.Context
		server := mcp.NewServer(&mcp.Implementation{Name: "server"}, nil)
		addTool(ctx, server, func(ctx context.Context, _ struct{}) (any, error) {
			callContext = ctx
			<-ctx.Done()
			return nil, ctx.Err()
		}, &mcp.Tool{Name: "pay"})
		serverTransport, clientTransport := mcp.NewInMemoryTransports()
		go func() { _ = server.Run(ctx, serverTransport) }()
		session, err := mcp.NewClient(&mcp.Implementation{Name: "client"}, nil).Connect(t.Context(), clientTransport, nil)
		if err != nil {
			t.Fatal(err)
		}
		go func() { _, _ = session.CallTool(t.Context(), &mcp.CallToolParams{Name: "pay"}) }()
		synctest.Wait()
		shutDown()
		synctest.Wait()
		if callContext.Err() == nil {
			t.Error("the tool call still runs after the server's context has ended")
		}
	})
}

func TestRemovedAgentIsNotToldToRepeatPay(t *testing.T) {
	for err, expected := range map[error]string{
		client.ErrOutcomeUnknown: "Repeat pay with the same arguments",
		client.ErrAccessRevoked:  "Do not repeat pay or use a new request_id",
	} {
		if message := addNextStep(fmt.Errorf("pay: %w", err), "pay").Error(); !strings.Contains(message, expected) {
			t.Errorf("message = %q, expected %q in it", message, expected)
		}
	}
}

func TestNextStepHeedsAnExpiryAndAnExpectedRefusal(t *testing.T) {
	for expected, payment := range map[string]*api.Payment{
		"the payee is paid once":     {Status: api.StatusSigned},
		"has expired":                {Status: api.StatusSigned, IsTransactionExpired: true},
		"while the wallet is frozen": {Status: api.StatusApproved, ExpectedRefusal: &api.Reason{Message: "the wallet is frozen"}},
	} {
		if nextStep := describePayment(payment).NextStep; !strings.Contains(nextStep, expected) {
			t.Errorf("next_step = %q, expected %q in it", nextStep, expected)
		}
	}
}

// With --submit, pay would send a payment of fetch_paid to the chain, and the seller would deliver nothing.
func TestNextStepDoesNotAssumeThatPayBeganThePurchase(t *testing.T) {
	for _, payment := range []*api.Payment{
		{Status: api.StatusPendingApproval},
		{Status: api.StatusApproved},
		{Status: api.StatusSigning},
		{Status: api.StatusApproved, ExpectedRefusal: &api.Reason{Message: "the wallet is frozen"}},
	} {
		if nextStep := describePayment(payment).NextStep; !strings.Contains(nextStep, "fetch_paid") {
			t.Errorf("status %s: next_step = %q, expected it to name fetch_paid", payment.Status, nextStep)
		}
	}
}
