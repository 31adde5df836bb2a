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

// A simultaneous start of many agents delays their reads of manifests, and makes them hedge.
func TestAgentKeepsOnlyItsLeadersConnectionAfterASlowStart(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newFixture(t)
	f.intercept(func(_ int, _ *http.Request, forward func() reply) reply {
		time.Sleep(time.Second)
		return forward()
	})
	f.config.Key, f.config.HedgeDelay = f.agentKey, 50*time.Millisecond
	agent := must(client.Connect(t.Context(), f.config))
	defer agent.Close()
	must(agent.OpenWallet(t.Context(), "acme", "travel"))
	if urls := agent.ListConnectedNodes(); len(urls) < 2 {
		t.Fatalf("the client is connected to %v, expected the nodes of its hedges", urls)
	}
	for deadline := time.Now().Add(40 * time.Second); len(agent.ListConnectedNodes()) != 1; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the client is connected to %v, expected one node", agent.ListConnectedNodes())
		}
	}
}
