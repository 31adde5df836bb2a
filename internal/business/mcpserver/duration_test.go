package mcpserver

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"
)

func TestToolCallEndsBeforeHostsAbandonIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := mcp.NewServer(&mcp.Implementation{Name: "server"}, nil)
		addTool(t.Context(), server, func(ctx context.Context, _ struct{}) (any, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}, &mcp.Tool{Name: "pay"})
		serverTransport, clientTransport := mcp.NewInMemoryTransports()
		go func() { _ = server.Run(t.Context(), serverTransport) }()
		session, err := mcp.NewClient(&mcp.Implementation{Name: "client"}, nil).Connect(t.Context(), clientTransport, nil)
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := session.CallTool(ctx, &mcp.CallToolParams{Name: "pay"}); err != nil {
			t.Errorf("the call has no result after a minute: %v", err)
		}
	})
}
