package keyfile

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/lib/secretinput"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func init() { scryptWorkFactor = 4 }

func generateKeys(tb testing.TB, seed byte) *Keys {
	tb.Helper()
	keys, err := Generate(rand.NewChaCha8([32]byte{seed}), 2)
	if err != nil {
		tb.Fatal(err)
	}
	return keys
}

func makeSeeds() map[cluster.OperatorSet][32]byte {
	seeds := make(map[cluster.OperatorSet][32]byte)
	for _, holders := range ListSeedHolders(2) {
		seeds[holders] = [32]byte{byte(holders)}
	}
	return seeds
}

func createFile(t *testing.T, passphrase string, keys *Keys) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "operator.key")
	if err := Create(path, passphrase, keys); err != nil {
		t.Fatal(err)
	}
	return path
}

func checkContent(t *testing.T, path, passphrase string, expected *Keys) {
	t.Helper()
	if actual, err := Load(path, passphrase); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("Load returned other keys: error = %v", err)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("mode = %v, error = %v", info.Mode(), err)
	}
	if entries, _ := os.ReadDir(filepath.Dir(path)); len(entries) != 1 {
		t.Errorf("directory has %d entries: expected only the key file", len(entries))
	}
}

func checkError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error = %v, expected %q", err, expected)
	}
}

func TestLifecycle(t *testing.T) {
	for _, passphrase := range []string{"", "correct horse"} {
		keys := generateKeys(t, 1)
		path := createFile(t, passphrase, keys)
		if err := Create(path, passphrase, generateKeys(t, 2)); !errors.Is(err, fs.ErrExist) {
			t.Errorf("second Create: error = %v", err)
		}
		checkError(t, Update(path, passphrase, generateKeys(t, 2)), "holds other keys")
		checkContent(t, path, passphrase, keys)

		keys.ClusterID, keys.PendingSeeds = cluster.ID{1}, makeSeeds()
		for range 2 {
			if err := Update(path, passphrase, keys); err != nil {
				t.Fatal(err)
			}
			checkContent(t, path, passphrase, keys)
			keys.Seeds, keys.PendingSeeds = makeSeeds(), nil
		}
		checkError(t, Update(path, passphrase, generateKeys(t, 1)), "already holds the seeds")
		checkContent(t, path, passphrase, keys)
	}
}

func TestUpdateFollowsSymbolicLink(t *testing.T) {
	keys := generateKeys(t, 1)
	path, link := createFile(t, "", keys), filepath.Join(t.TempDir(), "link")
	keys.ClusterID, keys.Seeds = cluster.ID{1}, makeSeeds()
	if err := errors.Join(os.Symlink(path, link), Update(link, "", keys)); err != nil {
		t.Fatal(err)
	}
	checkContent(t, path, "", keys)
}

func TestLoadErrors(t *testing.T) {
	keys := generateKeys(t, 1)
	plain, encrypted := createFile(t, "", keys), createFile(t, "secret", keys)
	load := func(path, passphrase string) error {
		_, err := Load(path, passphrase)
		return err
	}
	checkError(t, load(plain, "secret"), "not encrypted")
	checkError(t, load(encrypted, ""), "no passphrase")
	checkError(t, load(encrypted, "other"), "decrypt")
	checkError(t, load(t.TempDir(), ""), "not a regular file")
	if err := os.Chmod(plain, 0o644); err != nil {
		t.Fatal(err)
	}
	checkError(t, load(plain, ""), "mode 0644")
}

func TestDamagedFileIsRejectedWithoutQuotingIt(t *testing.T) {
	keys := generateKeys(t, 1)
	keys.ClusterID, keys.Seeds = cluster.ID{1}, makeSeeds()
	data, err := encodeKeys(keys)
	if err != nil {
		t.Fatal(err)
	}
	secret := base64.StdEncoding.EncodeToString(keys.DecryptionKey[:])
	for i := range data {
		damaged := bytes.Clone(data)
		damaged[i] ^= 1
		parsed, err := parseKeys(damaged)
		if err == nil && !reflect.DeepEqual(parsed, keys) || err != nil && strings.Contains(err.Error(), secret[:8]) {
			t.Fatalf("flipped bit at offset %d: error = %v", i, err)
		}
	}
}

func TestKeysAreRedacted(t *testing.T) {
	keys := generateKeys(t, 1)
	const expected = "keyfile.Keys{Operator: 2, secrets redacted}"
	for _, format := range []string{"%v", "%+v", "%#v", "%s", "%x", "%d"} {
		if fmt.Sprintf(format, keys) != expected || fmt.Sprintf(format, *keys) != expected {
			t.Errorf("format %s is not redacted", format)
		}
	}
	var log bytes.Buffer
	slog.New(slog.NewJSONHandler(&log, nil)).Info("", "keys", keys)
	if !strings.Contains(log.String(), expected) {
		t.Error("the log record is not redacted")
	}
}

func TestPassphraseCommand(t *testing.T) {
	if actual, err := secretinput.ReadPassphrase("", []string{"echo", "$HOME; a"}); actual != "$HOME; a" || err != nil {
		t.Errorf("passphrase = %q, error = %v", actual, err)
	}
	for expected, command := range map[string][]string{
		"exit status 3": {"sh", "-c", "echo partial; exit 3"}, "is empty": {"true"}, "exceeds": {"yes"}, "not found": {"missing-program"},
		"has 2 lines": {"sh", "-c", "echo Warning: update the client; echo secret"},
	} {
		_, err := secretinput.ReadPassphrase("", command)
		checkError(t, err, expected)
	}
	_, err := secretinput.ReadPassphrase("passphrase", []string{"true"})
	checkError(t, err, "both")
}

// The background process stands for an agent that the command starts. It ends when the test's directory is removed.
func TestPassphraseCommandMayLeaveAProcessRunning(t *testing.T) {
	slowtest.SkipIfShort(t)
	command := []string{"sh", "-c", `while [ -d "$0" ]; do sleep 1; done 2>/dev/null & printf 'secret\r\n'`, t.TempDir()}
	if actual, err := secretinput.ReadPassphrase("", command); actual != "secret" || err != nil {
		t.Errorf("passphrase = %q, error = %v", actual, err)
	}
}

func TestReadPassphrase(t *testing.T) {
	path := filepath.Join(t.TempDir(), "passphrase")
	for content, expected := range map[string]string{" a b \r\n": " a b ", "a": "a", "\n": ""} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if actual, err := secretinput.ReadPassphrase(path, nil); actual != expected || (err != nil) != (expected == "") {
			t.Errorf("ReadPassphrase of %q = %q, %v", content, actual, err)
		}
	}
}

func TestKeyFileIsNoPublicPart(t *testing.T) {
	for _, passphrase := range []string{"", "secret"} {
		data, _ := os.ReadFile(createFile(t, passphrase, generateKeys(t, 1)))
		_, err := ParsePublicPart(data)
		checkError(t, err, "secret key file")
	}
}

func FuzzParseKeys(f *testing.F) {
	data, _ := encodeKeys(generateKeys(f, 1))
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		if keys, err := parseKeys(data); err == nil && !reflect.DeepEqual(keys, generateKeys(t, 1)) {
			t.Error("a changed key file was accepted")
		}
	})
}

func FuzzParsePublicPart(f *testing.F) {
	data, _ := generateKeys(f, 2).DerivePublicPart("Example").Encode()
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		part, err := ParsePublicPart(data)
		if err != nil {
			return
		}
		encoded, _ := part.Encode()
		if again, err := ParsePublicPart(encoded); err != nil || again != part {
			t.Errorf("%+v does not round-trip: error = %v", part, err)
		}
	})
}
