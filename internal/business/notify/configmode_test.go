package notify

import (
	"os"
	"path/filepath"
	"testing"
)

func TestLoadingRemovesOtherUsersAccessToTheSecrets(t *testing.T) {
	path := filepath.Join(t.TempDir(), "notify.toml")
	must(0, os.WriteFile(path, []byte("[[endpoint]]\nbusiness = 'acme'\nurl = 'https://hooks.example.com'\nsecret = 'whsec_MDEyMzQ1Njc4OTAxMjM0NTY3ODkwMTIzNDU2Nzg5MDE='\n"), 0o600))
	must(0, os.Chmod(path, 0o644))
	for _, expected := range []bool{true, false} {
		if actual := must(LoadConfig(path)).WasExposed; actual != expected || must(os.Stat(path)).Mode().Perm() != 0o640 {
			t.Errorf("WasExposed = %t with mode %v, expected %t and 0640", actual, must(os.Stat(path)).Mode(), expected)
		}
	}
}
