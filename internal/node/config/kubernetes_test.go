package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const kubernetesDirectory = "../../../deploy/kubernetes/"

func readKubernetesFile(t *testing.T, name string) string {
	t.Helper()
	content, err := os.ReadFile(kubernetesDirectory + name)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

// The volumes must differ, because a snapshot of the data or of the keys must not contain the anchor.
func TestKubernetesPodsMountAVolumeForEachPath(t *testing.T) {
	settings, err := Load(kubernetesDirectory + "node.toml")
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"node.yaml", "maintenance.yaml"} {
		pod := readKubernetesFile(t, name)
		for volume, path := range map[string]string{"data": settings.DataDir, "anchor": settings.AnchorFile, "keys": settings.KeyFile, "tls": settings.TLSKeyFile} {
			if mount := "{name: " + volume + ", mountPath: " + filepath.Dir(path); !strings.Contains(pod, mount+"}") && !strings.Contains(pod, mount+",") {
				t.Errorf("%s does not mount volume %s at the directory of %s", name, volume, path)
			}
		}
	}
}

// /readyz also fails for the faults of other operators and of a single shard.
func TestKubernetesNeitherHidesNorEvictsAnUnreadyNode(t *testing.T) {
	resources, pod := readKubernetesFile(t, "resources.yaml"), readKubernetesFile(t, "node.yaml")
	if count, expected := strings.Count(resources, "publishNotReadyAddresses: true"), strings.Count(resources, "kind: Service"); count != expected {
		t.Errorf("%d services publish unready nodes, expected all %d", count, expected)
	}
	if strings.Contains(pod, "AlwaysAllow") {
		t.Error("node.yaml allows the eviction of an unready node")
	}
}

// `recover inspect` needs a temporary directory if data_dir is lost, and the root file system is read-only.
func TestKubernetesPodsMountTheDirectoriesOfCommands(t *testing.T) {
	for _, name := range []string{"node.yaml", "maintenance.yaml"} {
		for _, path := range []string{"/tmp", "/mnt/backup"} {
			if !strings.Contains(readKubernetesFile(t, name), "mountPath: "+path+"}") {
				t.Errorf("%s mounts no writable volume at %s", name, path)
			}
		}
	}
}
