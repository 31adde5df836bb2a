package client_test

import (
	"context"
	"crypto/x509"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/cluster/clustertest"
	"github.com/cuvane/cuvane/internal/node/server/servertest"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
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

func TestWalletThatIsNotResharedHasAProofOfTheNewestEpoch(t *testing.T) {
	f := newFixture(t)
	f.nodes.SetEpoch(f.nodes.GetFirstEpoch().DraftSuccessor("rrrcn"))
	wallet := must(f.admin.GetWallet(t.Context(), "acme", "travel"))
	wallets := append(must(f.admin.WithUnconfirmedAddresses().CreateWallets(t.Context(), "acme", []api.NewWallet{{ID: "new", Chain: wallet.Chain, Policy: wallet.Policy}})), *wallet)
	for listed, err := range f.admin.ListWallets("acme", "").All(t.Context()) {
		wallets = append(wallets, must(listed, err))
	}
	if len(wallets) < 4 || slices.ContainsFunc(wallets, func(w api.Wallet) bool { return w.Proof.Epoch != 1 }) {
		t.Errorf("the wallets are %+v, expected at least 4, with proofs of epoch 1", wallets)
	}
}

func TestAddressProofNeedsQuorumOfNewestEpoch(t *testing.T) {
	f := newFixture(t)
	first, authentic := f.nodes.GetFirstEpoch(), *must(f.admin.WithUnconfirmedAddresses().GetWallet(t.Context(), "acme", "travel"))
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
		if wallet := must(f.admin.WithUnconfirmedAddresses().GetWallet(t.Context(), "acme", "travel")); wallet.Address != authentic.Address || !slices.Equal(wallet.UnconfirmedOperators, []int{2, 3}) {
			t.Errorf("case %d: address %s lacks operators %v, expected %s without 2 and 3", i, wallet.Address, wallet.UnconfirmedOperators, authentic.Address)
		}
	}
}

func TestAttestationsAreOfOneEpoch(t *testing.T) {
	f := newFixture(t)
	first, head := f.nodes.GetFirstEpoch(), must(f.admin.GetAuditRecords(t.Context(), "acme", 0, 1)).Head
	var oldAttestations sync.WaitGroup
	oldAttestations.Add(2)
	changeEpoch := sync.OnceFunc(func() {
		oldAttestations.Wait()
		time.Sleep(100 * time.Millisecond) // The client verifies those two meanwhile.
		f.nodes.SetEpoch(first.DraftSuccessor("rrrcn"))
		must(f.admin.GetCluster(t.Context()))
	})
	f.intercept(func(node int, request *http.Request, forward func() reply) reply {
		if isAttestation := strings.HasSuffix(request.URL.Path, "/attestation"); isAttestation && node < 2 {
			defer oldAttestations.Done()
		} else if isAttestation {
			changeEpoch()
		}
		return forward()
	})
	if signatures, err := f.admin.AttestHistory(t.Context(), "acme", head); err == nil {
		signers := first.Manifest.FindSigners(api.AppendAuditStatement(nil, f.nodes.ID, "acme", head), signatures)
		t.Errorf("AttestHistory returns %d signatures, of which %d are of the first epoch: expected an error", len(signatures), signers.Len())
	}
}

func TestHungNodeDoesNotExhaustConnectDeadline(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	manifest := clustertest.NewFirstEpoch().Manifest
	config := client.Config{ClusterID: manifest.ComputeHash(), RootCAs: x509.NewCertPool(), HedgeDelay: time.Hour}
	var requestCount atomic.Int32
	for range 3 {
		node := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/v1/cluster" && requestCount.Add(1) == 4 {
				_ = http.NewResponseController(writer).Flush()
				<-request.Context().Done()
			}
			_ = json.MarshalWrite(writer, api.Cluster{Manifest: manifest.Encode()})
		}))
		t.Cleanup(node.Close)
		config.RootCAs.AddCert(node.Certificate())
		config.URLs = append(config.URLs, node.URL)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 4800*time.Millisecond) // An attempt's own timeout is longer.
	defer cancel()
	connected, err := client.Connect(ctx, config)
	if err != nil {
		t.Fatalf("Connect = %v, expected the two other nodes to suffice", err)
	}
	connected.Close()
}

func TestConnectIgnoresDescribedURLWithPath(t *testing.T) {
	f := newFixture(t)
	description := must(f.admin.GetCluster(t.Context()))
	for i := range description.Nodes {
		description.Nodes[i].URL += "/other?"
	}
	f.intercept(func(_ int, request *http.Request, _ func() reply) reply {
		if request.URL.Path == "/other" {
			t.Errorf("the client requests %s, which a node chose", request.RequestURI)
		}
		return reply{status: http.StatusOK, body: string(must(json.Marshal(description)))}
	})
	expectConnection(t, f.config, f.nodes.GetFirstEpoch())
}

// It is not parallel, because the transfer must fit one attempt under the race detector too.
func TestDescriptionSizeIsBounded(t *testing.T) {
	node := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, "{}"+strings.Repeat(" ", 4<<20))
	}))
	defer node.Close()
	config := client.Config{URLs: []string{node.URL}, ClusterID: api.Hash{1}, Key: client.GenerateKey(), RootCAs: x509.NewCertPool()}
	config.RootCAs.AddCert(node.Certificate())
	if _, err := client.Connect(t.Context(), config); err == nil || !strings.Contains(err.Error(), "too large") {
		t.Errorf("Connect = %v, expected an error for the response's size", err)
	}
}

func TestRenewedAddressProofNamesItsHolders(t *testing.T) {
	f := newFixture(t)
	second := f.nodes.GetFirstEpoch().DraftSuccessor("rrrrn")
	f.nodes.SetEpoch(second)
	renewed := *must(f.admin.WithUnconfirmedAddresses().GetWallet(t.Context(), "acme", "travel"))
	root := renewed.Proof.ComputeRoot(api.HashWalletLeaf("acme", "travel", renewed.Address))
	renewed.Proof.Signatures = second.SignStatement(api.AppendWalletsStatement(nil, f.nodes.ID, root), 1, 2, 3, 4, 5)
	for _, holders := range [][]int{renewed.Proof.Holders, nil, {1, 2, 3, 4, 5}} {
		var requests recorder
		altered := renewed
		altered.Proof.Holders = holders
		f.intercept(func(node int, request *http.Request, forward func() reply) reply {
			if request.URL.Path != "/v1/cluster" && requests.record(node, request) == 1 {
				return reply{status: http.StatusOK, body: string(must(json.Marshal(altered)))}
			}
			return forward()
		})
		if actual := must(f.admin.GetWallet(t.Context(), "acme", "travel")).UnconfirmedOperators; !slices.Equal(actual, []int{4, 5}) {
			t.Errorf("after five signatures with the holders %v, UnconfirmedOperators = %v, expected [4 5]", holders, actual)
		}
	}
}
