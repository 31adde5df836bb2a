package architecture

import (
	"io/fs"
	"regexp"
	"testing"
)

// Go looks for the system's roots at this path first, and an image from scratch has none.
func TestContainerHasCARoots(t *testing.T) {
	if !regexp.MustCompile(`(?s)\nFROM scratch\n.*\nCOPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/\n`).Match(must(fs.ReadFile(repository, "deploy/Containerfile"))) {
		t.Error("the last stage of deploy/Containerfile does not copy ca-certificates.crt")
	}
}
