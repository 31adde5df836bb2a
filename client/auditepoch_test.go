package client_test

import (
	"bytes"
	"fmt"
	"net/http"
	"path"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/audit"
	"github.com/cuvane/cuvane/internal/core/cluster/clustertest"
)

// signWalletPage returns a page of wallets with address proofs of epoch.
func (f *fixture) signWalletPage(body string, epoch *clustertest.Epoch) string {
	var page api.Page[api.Wallet]
	must(0, json.Unmarshal([]byte(body), &page))
	for i := range page.Items {
		wallet := &page.Items[i]
		root := wallet.Proof.ComputeRoot(api.HashWalletLeaf("acme", wallet.ID, wallet.Address))
		wallet.Proof.Epoch, wallet.Proof.Signatures = epoch.Manifest.Epoch, epoch.SignStatement(api.AppendWalletsStatement(nil, f.nodes.ID, root), 1, 2, 3)
	}
	return string(must(json.Marshal(page)))
}

func TestEpochChangeDuringExport(t *testing.T) {
	for name, test := range map[string]struct {
		// The epoch changes at the first request for resource after attestationCount attestations.
		resource         string
		attestationCount int32
		expected         string
	}{
		"before the head":         {"records", 0, "valid in epoch 1"},
		"before the attestations": {"attestation", 0, "is not one by operator 1 in key epoch 0"},
		"before the chain":        {"cluster", 3, "keys changed during the export"},
		"before the wallets":      {"wallets", 3, "keys changed during the export"},
		"before the records":      {"records", 3, "valid in epoch 0"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			first := f.nodes.GetFirstEpoch()
			var attestationCount atomic.Int32
			f.intercept(func(node int, request *http.Request, forward func() reply) reply {
				resource := path.Base(request.URL.Path)
				if resource == test.resource && attestationCount.Load() >= test.attestationCount {
					f.nodes.SetEpoch(first.DraftSuccessor("rrrcn"))
				}
				answer := forward()
				switch resource {
				case "attestation":
					attestationCount.Add(1)
				case "wallets":
					answer.body = f.signWalletPage(answer.body, f.nodes.Nodes[node].Epoch.Load())
				}
				return answer
			})
			for _, expected := range []string{test.expected, "valid in epoch 1"} {
				var output bytes.Buffer
				_, err := audit.Export(t.Context(), f.admin, "acme", &output, func(uint64, uint64) {})
				actual := fmt.Sprint(err)
				if err == nil {
					actual = fmt.Sprint("valid in epoch ", must(audit.Verify(first.Manifest, &output, nil)).Epoch)
				}
				if !strings.Contains(actual, expected) {
					t.Errorf("the export's outcome is %q, expected %q", actual, expected)
				}
			}
		})
	}
}
