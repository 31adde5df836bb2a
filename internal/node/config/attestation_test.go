package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster/clustertest"
)

func TestOperatorAttestsOneSuccessorOfEachManifest(t *testing.T) {
	for _, keyDirectory := range []string{"", "unwritable"} {
		directory, first := t.TempDir(), clustertest.NewFirstEpoch()
		node := &Node{KeyFile: filepath.Join(directory, keyDirectory, "operator.key"), AnchorFile: filepath.Join(directory, "anchor")}
		attested, competitor := first.DraftSuccessor("rrrrn"), first.DraftSuccessor("rrrrr").Manifest
		for _, err := range []error{node.CheckAttestation(competitor), node.RecordAttestation(attested.Manifest), node.RecordAttestation(attested.Manifest)} {
			if err != nil {
				t.Fatal(err)
			}
		}
		for _, err := range []error{node.CheckAttestation(competitor), node.RecordAttestation(competitor)} {
			if err == nil || !strings.Contains(err.Error(), attested.Manifest.ComputeHash().String()) {
				t.Errorf("error = %v, expected the hash of the attested manifest", err)
			}
		}
		if err := node.RecordAttestation(attested.DraftSuccessor("rrrrr").Manifest); err != nil {
			t.Errorf("the next epoch: %v", err)
		}
		path := node.AnchorFile + "." + AttestationFileName
		if err := os.WriteFile(path, []byte("{"), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := node.CheckAttestation(competitor); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("error = %v, expected the path of the damaged file", err)
		}
	}
}
