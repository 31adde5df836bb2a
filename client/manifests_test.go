package client_test

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/cluster/clustertest"
	"github.com/cuvane/cuvane/internal/node/server/servertest"
)

// startNodes returns a cluster, and a Config with the URL of only its first node.
func startNodes(t *testing.T) (*servertest.Cluster, client.Config) {
	t.Parallel()
	nodes := servertest.Start(t)
	return nodes, client.Config{URLs: []string{nodes.Nodes[0].URL}, ClusterID: nodes.ID, RootCAs: nodes.RootCAs, HedgeDelay: time.Hour}
}

func expectEpoch(t *testing.T, c *client.Client, expected *clustertest.Epoch) {
	t.Helper()
	if actual := c.GetManifestHash(); actual != expected.Manifest.ComputeHash() {
		t.Errorf("GetManifestHash() = %s, expected %s of epoch %d", actual, expected.Manifest.ComputeHash(), expected.Manifest.Epoch)
	}
}

func expectConnection(t *testing.T, config client.Config, expected *clustertest.Epoch) *client.Client {
	t.Helper()
	connected, err := client.Connect(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(connected.Close)
	expectEpoch(t, connected, expected)
	return connected
}

func TestTwoNodesCannotHideAnEpoch(t *testing.T) {
	nodes, config := startNodes(t)
	second := nodes.GetFirstEpoch().DraftSuccessor("rrrcn")
	for _, node := range nodes.Nodes[2:] {
		node.Epoch.Store(second)
	}
	for _, node := range nodes.Nodes[1:] {
		expectConnection(t, config, second)
		config.URLs = append(config.URLs, node.URL)
	}
}

func TestConnectRequiresPinnedManifest(t *testing.T) {
	nodes, config := startNodes(t)
	second := nodes.GetFirstEpoch().DraftSuccessor("rrrcn")
	config.ManifestHash = second.Manifest.ComputeHash()
	for name, served := range map[string]*clustertest.Epoch{
		"truncated": second.Predecessor, "competing": second.Predecessor.DraftSuccessor("rrrcc").DraftSuccessor("rrrcc"),
	} {
		nodes.SetEpoch(served)
		if _, err := client.Connect(t.Context(), config); !errors.Is(err, client.ErrManifestMissing) {
			t.Errorf("%s chain: error = %v, expected ErrManifestMissing", name, err)
		}
	}
	third := second.DraftSuccessor("rrrrr")
	nodes.Nodes[4].Epoch.Store(third)
	expectConnection(t, config, third)
}

func TestConnectRejectsCompetingSuccessors(t *testing.T) {
	nodes, config := startNodes(t)
	second := nodes.GetFirstEpoch().DraftSuccessor("rrrcn")
	nodes.SetEpoch(second)
	nodes.Nodes[0].Epoch.Store(second.Predecessor.DraftSuccessor("rrrcc"))
	if _, err := client.Connect(t.Context(), config); !errors.Is(err, client.ErrManifestConflict) {
		t.Errorf("error = %v, expected ErrManifestConflict", err)
	}
	config.ManifestHash = second.Manifest.ComputeHash()
	expectConnection(t, config, second)
}

func TestClientKeepsItsNewestManifest(t *testing.T) {
	nodes, config := startNodes(t)
	second := nodes.GetFirstEpoch().DraftSuccessor("rrrcn")
	nodes.SetEpoch(second)
	connected := expectConnection(t, config, second)
	nodes.SetEpoch(second.Predecessor)
	if count := len(must(connected.GetCluster(t.Context())).Successors); count != 1 {
		t.Errorf("GetCluster returns %d successors, expected the known one", count)
	}
	nodes.SetEpoch(second.Predecessor.DraftSuccessor("rrrcc").DraftSuccessor("rrrcc"))
	if _, err := connected.GetCluster(t.Context()); !errors.Is(err, client.ErrManifestConflict) {
		t.Errorf("error = %v, expected ErrManifestConflict", err)
	}
	expectEpoch(t, connected, second)
}

func TestClientFollowsReceiptToLaterEpoch(t *testing.T) {
	f := newFixture(t)
	third := f.nodes.GetFirstEpoch().DraftSuccessor("rrrcn").DraftSuccessor("rrrrc")
	f.nodes.SetEpoch(third)
	must(f.admin.FreezeWallet(t.Context(), "acme", "travel"))
	expectEpoch(t, f.agent, third)

	f.nodes.SetEpoch(third.Predecessor)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var requests recorder
	f.intercept(func(node int, request *http.Request, forward func() reply) reply {
		if request.Method == http.MethodPost && requests.record(node, request) == 3 {
			cancel()
		}
		return forward()
	})
	if _, err := f.admin.FreezeBusiness(ctx, "acme"); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("a receipt of the previous epoch gives error %v, expected an unknown outcome", err)
	}
}

func TestInventedEpochMovesCallToAnotherNode(t *testing.T) {
	f := newFixture(t)
	f.intercept(func(node int, request *http.Request, forward func() reply) reply {
		answer := forward()
		if node == 0 && request.Method == http.MethodGet {
			<-t.Context().Done()
		} else if node == 0 {
			answer.header.Set(api.HeaderReceipt, strings.Replace(answer.header.Get(api.HeaderReceipt), "{", `{"epoch":7,`, 1))
		}
		return answer
	})
	must(f.admin.FreezeWallet(t.Context(), "acme", "travel"))
	expectEpoch(t, f.admin, f.nodes.GetFirstEpoch())
}

func TestAddressProofNeedsQuorumOfNewestEpoch(t *testing.T) {
	f := newFixture(t)
	first, authentic := f.nodes.GetFirstEpoch(), *must(f.admin.GetWallet(t.Context(), "acme", "travel"))
	second := first.DraftSuccessor("rrrcn")
	f.nodes.SetEpoch(second)
	// makeReply returns the wallet with address, signed by oldSigners in the first epoch and by newSigners in the second.
	makeReply := func(address api.Address, epoch api.KeyEpoch, oldSigners, newSigners []int) reply {
		wallet, statement := authentic, api.AppendWalletsStatement(nil, f.nodes.ID, api.HashWalletLeaf("acme", "travel", address))
		signatures := slices.Concat(first.SignStatement(statement, oldSigners...), second.SignStatement(statement, newSigners...))
		wallet.Address, wallet.Proof = address, api.AddressProof{Epoch: epoch, Signatures: signatures}
		return reply{status: http.StatusOK, body: string(must(json.Marshal(wallet)))}
	}
	valid := makeReply(authentic.Address, 1, nil, []int{1, 4, 5})
	for i, firstReply := range []reply{valid, makeReply(payee, 0, []int{1, 2, 3}, nil), makeReply(payee, 1, []int{3, 4, 5}, []int{1, 2})} {
		var requests recorder
		f.intercept(func(node int, request *http.Request, forward func() reply) reply {
			switch {
			case request.URL.Path == "/v1/cluster":
				return forward()
			case requests.record(node, request) == 1:
				return firstReply
			}
			return valid
		})
		if wallet := must(f.admin.GetWallet(t.Context(), "acme", "travel")); wallet.Address != authentic.Address || !slices.Equal(wallet.UnconfirmedOperators, []int{2, 3}) {
			t.Errorf("case %d: address %s lacks operators %v, expected %s without 2 and 3", i, wallet.Address, wallet.UnconfirmedOperators, authentic.Address)
		}
	}
}
