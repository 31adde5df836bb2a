// Package prerequisite handles tests that need a privilege or a file that a developer's machine may lack.
package prerequisite

import (
	"os"
	"testing"
)

// Require ends the test if err shows that the named prerequisite is missing. It skips the test, or fails it if
// the environment variable CI is set, so that CI cannot pass without running it.
func Require(t testing.TB, name string, err error) {
	t.Helper()
	if err == nil {
		return
	}
	if os.Getenv("CI") != "" {
		t.Fatalf("CI is set, and the test lacks %s: %v", name, err)
		return
	}
	t.Skipf("the test lacks %s: %v", name, err)
}
