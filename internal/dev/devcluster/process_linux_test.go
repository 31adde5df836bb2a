package devcluster

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/internal/dev/devcluster/affinity"
)

func TestOnlyTheChildIsRestrictedToItsCores(t *testing.T) {
	cores, err := affinity.GetThread(0)
	if err != nil {
		t.Fatal(err)
	}
	logFile, core := filepath.Join(t.TempDir(), "log"), cores[len(cores)-1]
	child, err := startProcess("grep", logFile, []int{core}, "grep", "Cpus_allowed_list", "/proc/self/status")
	if err != nil {
		t.Fatal(err)
	}
	<-child.exited
	if output, _ := os.ReadFile(logFile); !strings.HasSuffix(string(output), fmt.Sprintf("\t%d\n", core)) {
		t.Errorf("the child reports %q, expected core %d", output, core)
	}
	if after, _ := affinity.GetThread(0); !slices.Equal(after, cores) {
		t.Errorf("this process has cores %v, expected %v", after, cores)
	}
}
