package architecture

import (
	"slices"
	"strings"
	"testing"
)

// listLinkedPackages returns the packages under internal/, without that prefix, that `go list -deps` prints for arguments.
func listLinkedPackages(t *testing.T, arguments ...string) (paths []string) {
	t.Helper()
	for _, line := range runGoList(t, append([]string{"-deps"}, arguments...)...) {
		if path, isInternal := strings.CutPrefix(line, modulePath+"/internal/"); isInternal {
			paths = append(paths, path)
		}
	}
	if len(paths) == 0 {
		t.Fatalf("go list %v printed no package under internal/", arguments)
	}
	return paths
}

// The tests count too, so that internal/crypto can be audited without the rest of the node.
func TestCryptoAndItsTestsLinkNoCorePackage(t *testing.T) {
	for _, path := range listLinkedPackages(t, "-test", "./internal/crypto/...") {
		if isWithin(path, "core") {
			t.Errorf("internal/crypto links %s", path)
		}
	}
}

// The SDK shares with the node only formats, and the arithmetic that signs and verifies them.
func TestClientLinksNoPackageOfTheNode(t *testing.T) {
	sharedPackages := []string{
		"core/chain", "core/chain/evm", "core/chain/solana", "core/cluster", "core/codec", "core/policy/denylist",
		"crypto/curve", "crypto/curve/simd", "crypto/eddsa", "crypto/group", "crypto/modq", "crypto/party", "crypto/zip215",
	}
	for _, path := range listLinkedPackages(t, "./client/...") {
		if !isWithin(path, "lib") && !slices.Contains(sharedPackages, path) {
			t.Errorf("client links %s, which is not in sharedPackages", path)
		}
	}
}
