package node

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/shard"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/keyfile/keyfiletest"
)

func TestAppliedRecoveryTimesAreTheLatestOfTheOwnCluster(t *testing.T) {
	settings := &config.Node{KeyFile: filepath.Join(t.TempDir(), "operator.key"), AnchorFile: filepath.Join(t.TempDir(), "anchor"), DataDir: t.TempDir()}
	manifest, keys := keyfiletest.NewCluster(1)
	var output strings.Builder
	own, logger := manifest.ComputeClusterID(), slog.New(slog.NewTextHandler(&output, nil))
	signApproval := func(clusterID cluster.ID, plans string) []byte {
		fields := fmt.Sprintf(`"cluster_id":"%s","operator":1,"plans":[%s],"signature":`, api.Hash(clusterID), plans)
		signature := ed25519.Sign(keys[0].Identity, []byte("{"+fields+"null}"))
		return fmt.Appendf(nil, "{%s %q}\n", fields, base64.StdEncoding.EncodeToString(signature))
	}
	writeFile := func(path string, data []byte) {
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	checksumPath := settings.KeyFile + ".applied-1.json.sha256"
	writeFile(settings.KeyFile+".2.applied-1.json", signApproval(own, `{"shard":0,"index":5,"term":6,"time":20,"recovery_hash":"`+api.Hash{7}.String()+`"}`))
	writeFile(settings.AnchorFile+".applied-2.json", signApproval(own, `{"shard":0,"time":10},{"shard":2,"time":11}`))
	writeFile(settings.KeyFile+".approved-4.json", signApproval(own, `{"shard":0,"time":40}`))
	writeFile(checksumPath, []byte("checksum"))
	expected := map[cluster.Shard]uint64{0: 20, 2: 11}
	if actual, err := loadAppliedRecoveries(settings, manifest, logger); err != nil || !maps.Equal(actual.times, expected) {
		t.Errorf("loadAppliedRecoveries = %v, %v, expected %v", actual, err, expected)
	} else if expected := (shard.RequiredFreeze{Time: 20, Hash: api.Hash{7}}); !reflect.DeepEqual(actual.freezes[0], expected) {
		t.Errorf("the required freeze is %+v, expected %+v", actual.freezes[0], expected)
	}
	for _, path := range []string{checksumPath} {
		if err := os.Remove(path); err != nil || !strings.Contains(output.String(), path) {
			t.Errorf("Remove = %v and the log is %q, expected a warning with %q", err, output.String(), path)
		}
	}

	damagedFiles := [][]byte{signApproval(own, ""), signApproval(own, "{"), signApproval(own, `{"time":-1}`), signApproval(cluster.ID{2}, `{"time":30}`)}
	intact := signApproval(own, `{"shard":0,"time":20}`)
	// The last base64 digit has unused bits.
	for offset := range bytes.Index(intact, []byte("==")) - 1 {
		damaged := bytes.Clone(intact)
		damaged[offset] ^= 1
		damagedFiles = append(damagedFiles, damaged)
	}
	for _, data := range damagedFiles {
		path := settings.KeyFile + ".applied-5.json"
		writeFile(path, data)
		if _, err := loadAppliedRecoveries(settings, manifest, logger); err == nil || !strings.Contains(err.Error(), path) {
			t.Fatalf("content %s gave error %v, expected one with %q", data, err, path)
		}
	}
}
