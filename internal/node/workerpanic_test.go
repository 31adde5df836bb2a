package node

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// The test runs the workers in a copy of its own process.
func TestRuntimeErrorOnASharedWorkerEndsNoNode(t *testing.T) {
	const childVariable = "CUVANE_TEST_WORKER_PANIC"
	if os.Getenv(childVariable) != "" {
		pool, done := newWorkerPool(1), make(chan struct{})
		pool.push(func() { _ = os.Args[len(os.Args)] })
		pool.push(func() { close(done) })
		pool.start()
		<-done
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	var violation error
	if output, err := child.CombinedOutput(); err != nil && strings.Contains(string(output), "index out of range") {
		violation = fmt.Errorf("one task's runtime error has ended the process: %w", err)
	}
	knownbug.ExpectFailure(t, violation)
}
