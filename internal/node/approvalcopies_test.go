package node

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/keyfile/keyfiletest"
)

func TestNodeWithoutApprovalFilesTakesThoseInHistoryURL(t *testing.T) {
	manifest, keys := keyfiletest.NewCluster(3)
	settings := &config.Node{KeyFile: filepath.Join(t.TempDir(), "operator.key"), AnchorFile: filepath.Join(t.TempDir(), "anchor"), HistoryURL: t.TempDir()}
	for name, content := range map[string]string{
		"1.json": `"plans":[{"shard":0,"time":10}],"lost_shards":[1,2]`, "2.json": `"plans":[{"shard":1,"time":20}],"lost_shards":[2]`, "damaged.json": `"plans":[`,
	} {
		fields := fmt.Sprintf(`"cluster_id":"%s","operator":1,%s,"signature":`, api.Hash(manifest.ComputeClusterID()), content)
		signature := base64.StdEncoding.EncodeToString(ed25519.Sign(keys[0].Identity, []byte("{"+fields+"null}")))
		if err := UploadAppliedApproval(settings, manifest, AppliedApprovalInfix+name, fmt.Appendf(nil, "{%s%q}", fields, signature)); err != nil {
			t.Fatal(err)
		}
	}
	applied, err := loadAppliedRecoveries(settings, manifest, slog.New(slog.DiscardHandler))
	if err != nil || applied.times[0] != 10 || applied.times[1] != 20 || !slices.Equal(applied.lostShards, []cluster.Shard{2}) {
		t.Errorf("loadAppliedRecoveries = %+v, %v, expected times 10 and 20, and lost shard 2", applied, err)
	}
}
