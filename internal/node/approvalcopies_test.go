package node

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/keyfile/keyfiletest"
	"github.com/cuvane/cuvane/internal/node/storage/storagetest"
)

func signApproval(manifest *cluster.Manifest, key ed25519.PrivateKey, content string) []byte {
	fields := fmt.Sprintf(`"cluster_id":"%s","operator":1,%s,"signature":`, api.Hash(manifest.ComputeClusterID()), content)
	signature := base64.StdEncoding.EncodeToString(ed25519.Sign(key, []byte("{"+fields+"null}")))
	return fmt.Appendf(nil, "{%s%q}", fields, signature)
}

func TestNodeWithoutApprovalFilesTakesThoseInHistoryURL(t *testing.T) {
	manifest, keys := keyfiletest.NewCluster(3)
	settings := &config.Node{KeyFile: filepath.Join(t.TempDir(), "operator.key"), AnchorFile: filepath.Join(t.TempDir(), "anchor"), HistoryURL: t.TempDir()}
	for name, content := range map[string]string{
		"1.json": `"plans":[{"shard":0,"time":10}],"lost_shards":[1,2]`, "2.json": `"plans":[{"shard":1,"time":20}],"lost_shards":[2]`, "damaged.json": `"plans":[`,
	} {
		if err := UploadAppliedApproval(settings, manifest, AppliedApprovalInfix+name, signApproval(manifest, keys[0].Identity, content)); err != nil {
			t.Fatal(err)
		}
	}
	applied, err := loadAppliedRecoveries(settings, manifest, slog.New(slog.DiscardHandler))
	if err != nil || applied.times[0] != 10 || applied.times[1] != 20 || !slices.Equal(applied.lostShards, []cluster.Shard{2}) {
		t.Errorf("loadAppliedRecoveries = %+v, %v, expected times 10 and 20, and lost shard 2", applied, err)
	}
}

// history_url was down during `recover apply`, and still is during the task's first run.
func TestNodeUploadsTheApprovalsThatHistoryURLLacks(t *testing.T) {
	manifest, keys := keyfiletest.NewCluster(3)
	historyURL := filepath.Join(t.TempDir(), "history")
	newSettings := func() *config.Node {
		return &config.Node{KeyFile: filepath.Join(t.TempDir(), "operator.key"), AnchorFile: filepath.Join(t.TempDir(), "anchor"), HistoryURL: historyURL}
	}
	n := &Node{settings: newSettings(), manifest: manifest, recoveries: appliedRecoveries{isDownloaded: true}}
	approval := signApproval(manifest, keys[0].Identity, `"plans":[{"shard":0,"time":10}]`)
	storagetest.MustSucceed(t, errors.Join(os.WriteFile(n.settings.KeyFile+AppliedApprovalInfix+"10.json", approval, 0o600), os.WriteFile(historyURL, nil, 0o600)))
	approvals := n.newApprovalsTask()
	if err := approvals.run(t.Context()); err == nil {
		t.Error("the task succeeds, although history_url is not a directory")
	}
	storagetest.MustSucceed(t, os.Remove(historyURL))
	storagetest.MustSucceed(t, approvals.run(t.Context()))
	if applied, err := loadAppliedRecoveries(newSettings(), manifest, slog.New(slog.DiscardHandler)); err != nil || applied.times[0] != 10 {
		t.Errorf("with a new key directory, loadAppliedRecoveries = %+v, %v, expected time 10", applied, err)
	}
}
