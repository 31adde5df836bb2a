package client_test

import (
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func TestAgentKeepsOnlyTheConnectionsOfItsCalls(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newFixture(t)
	var calledNodes sync.Map
	f.intercept(func(node int, request *http.Request, forward func() reply) reply {
		if request.URL.Path != "/v1/cluster" {
			calledNodes.Store("https://"+request.Host, node)
		}
		return forward()
	})
	f.config.Key = f.agentKey
	agent := must(client.Connect(t.Context(), f.config))
	defer agent.Close()
	must(agent.OpenWallet(t.Context(), "acme", "travel"))
	isUncalled := func(url string) bool {
		_, isCalled := calledNodes.Load(url)
		return !isCalled
	}
	for deadline := time.Now().Add(30 * time.Second); slices.ContainsFunc(agent.ListConnectedNodes(), isUncalled); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the client is still connected to %v", agent.ListConnectedNodes())
		}
	}
	if urls := agent.ListConnectedNodes(); len(urls) != 1 {
		t.Errorf("the client is connected to %v, expected only the node that it called", urls)
	}
}
