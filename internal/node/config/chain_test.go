package config_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster/clustertest"
	"github.com/cuvane/cuvane/internal/node/config"
)

func TestLoadManifestChain(t *testing.T) {
	directory, first, other := t.TempDir(), clustertest.NewFirstEpoch(), clustertest.NewFirstEpoch()
	other.Manifest.ShardCount++
	settings, second := &config.Node{KeyFile: filepath.Join(directory, "operator.key")}, first.DraftSuccessor("rrrcn")
	if chain, err := settings.LoadManifestChain(first.Manifest); err != nil || chain.GetNewest() != first.Manifest {
		t.Errorf("without a file, the chain is %v and the error %v: expected only the first manifest", chain, err)
	}
	encode := func(epoch *clustertest.Epoch) string {
		data, err := json.MarshalIndent(epoch.EncodeChain(), "", "\t")
		if err != nil {
			t.Fatal(err)
		}
		return string(data)
	}
	for expectedError, text := range map[string]string{
		"":                                 "\ufeff" + strings.ReplaceAll(encode(second), "\n", "\r\n"),
		"chain.json: cluster ID mismatch":  encode(other),
		"chain.json: successor of epoch 1": encode(second.DraftSuccessor("rrrnn")),
		`"successor"`:                      strings.Replace(encode(second), "successors", "successor", 1),
		"unexpected EOF":                   encode(second)[:100],
	} {
		if err := os.WriteFile(filepath.Join(directory, "chain.json"), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		chain, err := settings.LoadManifestChain(first.Manifest)
		if (err == nil) != (expectedError == "") || err != nil && !strings.Contains(err.Error(), expectedError) {
			t.Errorf("error = %v, expected %q", err, expectedError)
		} else if err == nil && chain.GetNewestHash() != second.Manifest.ComputeHash() {
			t.Errorf("the chain ends at epoch %d, expected 1", chain.GetNewest().Epoch)
		}
	}
}
