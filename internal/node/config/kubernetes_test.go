package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// The volumes must differ, because a snapshot of the data or of the keys must not contain the anchor.
func TestKubernetesPodsMountAVolumeForEachPath(t *testing.T) {
	const directory = "../../../deploy/kubernetes/"
	settings, err := Load(directory + "node.toml")
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"node.yaml", "maintenance.yaml"} {
		pod, err := os.ReadFile(directory + name)
		if err != nil {
			t.Fatal(err)
		}
		for volume, path := range map[string]string{"data": settings.DataDir, "anchor": settings.AnchorFile, "keys": settings.KeyFile, "tls": settings.TLSKeyFile} {
			if mount := "{name: " + volume + ", mountPath: " + filepath.Dir(path); !strings.Contains(string(pod), mount+"}") && !strings.Contains(string(pod), mount+",") {
				t.Errorf("%s does not mount volume %s at the directory of %s", name, volume, path)
			}
		}
	}
}
