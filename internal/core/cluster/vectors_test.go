package cluster_test

import (
	"cmp"
	"os"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

// vectorsPath is also read by the TypeScript SDK's tests.
const vectorsPath = "testdata/vectors.json"

// vectors gives each chain's successors as indexes of Certificates.
type vectors struct {
	ClusterID    api.Hash        `json:"cluster_id"`
	Manifest     []byte          `json:"manifest"`
	Chains       []chainVector   `json:"chains"`
	Merges       []mergeVector   `json:"merges"`
	Receipts     []receiptVector `json:"receipts"`
	Certificates [][]byte        `json:"certificates"`
}

type expectation struct {
	Name string `json:"name"`
	// Error is a part of the expected error, or empty for valid input.
	Error string `json:"error,omitzero"`
}

type chainVector struct {
	expectation
	// ClusterID and Manifest replace those of vectors.
	ClusterID  api.Hash `json:"cluster_id,omitzero"`
	Manifest   []byte   `json:"manifest,omitzero"`
	Successors []int    `json:"successors"`
	NewestHash api.Hash `json:"newest_hash,omitzero"`
}

type mergeVector struct {
	expectation
	Known      []int    `json:"known"`
	Offered    []int    `json:"offered"`
	NewestHash api.Hash `json:"newest_hash,omitzero"`
}

// receiptVector has a receipt of shard 0, and a wallet of business "acme" whose address proof has the same signers.
type receiptVector struct {
	expectation
	Successors []int          `json:"successors"`
	Leaf       api.Hash       `json:"leaf"`
	Header     string         `json:"header"`
	Wallet     jsontext.Value `json:"wallet"`
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func decodeJSON[T any](data []byte) *T {
	value := new(T)
	return must(value, json.Unmarshal(data, value))
}

func loadVectors() *vectors { return decodeJSON[vectors](must(os.ReadFile(vectorsPath))) }

func (v *vectors) selectChain(indexes []int) cluster.EncodedChain {
	encoded := cluster.EncodedChain{Manifest: v.Manifest}
	for _, index := range indexes {
		encoded.Successors = append(encoded.Successors, v.Certificates[index])
	}
	return encoded
}

func (v *vectors) buildChain(indexes []int) *cluster.ManifestChain {
	return must(v.selectChain(indexes).Verify(cluster.ID(v.ClusterID)))
}

func (e expectation) checkError(t *testing.T, err error) {
	t.Helper()
	if (err == nil) != (e.Error == "") || err != nil && !strings.Contains(err.Error(), e.Error) {
		t.Errorf("%s: error = %v, expected %q", e.Name, err, e.Error)
	}
}

func TestChainVectors(t *testing.T) {
	v := loadVectors()
	for _, vector := range v.Chains {
		encoded := v.selectChain(vector.Successors)
		if vector.Manifest != nil {
			encoded.Manifest = vector.Manifest
		}
		chain, err := encoded.Verify(cluster.ID(cmp.Or(vector.ClusterID, v.ClusterID)))
		if vector.checkError(t, err); err == nil && (chain.GetNewestHash() != vector.NewestHash || api.Hash(chain.GetNewest().ComputeClusterID()) != v.ClusterID) {
			t.Errorf("%s: the newest manifest is %s, expected hash %s and cluster ID %s", vector.Name, chain.GetNewest().Encode(), vector.NewestHash, v.ClusterID)
		}
	}
}

func TestMergeVectors(t *testing.T) {
	v := loadVectors()
	for _, vector := range v.Merges {
		merged, err := v.buildChain(vector.Known).Merge(v.buildChain(vector.Offered))
		if vector.checkError(t, err); err == nil && merged.GetNewestHash() != vector.NewestHash {
			t.Errorf("%s: newest hash = %s, expected %s", vector.Name, merged.GetNewestHash(), vector.NewestHash)
		}
	}
}

func TestReceiptVectors(t *testing.T) {
	v := loadVectors()
	for _, vector := range v.Receipts {
		vector.checkError(t, v.buildChain(vector.Successors).VerifyReceipt(0, vector.Leaf, decodeJSON[api.Receipt]([]byte(vector.Header))))
	}
}
