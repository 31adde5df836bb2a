package config

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvane/cuvane/internal/node/keyfile"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func TestKeyFileIsLoadedAgainAfterAWrongPassphrase(t *testing.T) {
	slowtest.SkipIfShort(t)
	synctest.Test(t, func(t *testing.T) {
		d, keyring := newKeyDirectory(t, map[string]string{"key": "current"})
		d.node.PassphraseFile = "passphrase"
		d.checkError(errors.Join(keyfile.Create("key.4", "secret", d.keys["next"]), os.WriteFile("passphrase", []byte("Service Unavailable"), 0o600)))
		if _, problems := keyring.LoadNewFiles(); len(problems) != 1 || !errors.Is(problems[0], keyfile.ErrWrongPassphrase) {
			t.Fatalf("problems = %v, expected a wrong passphrase", problems)
		}
		d.checkError(os.WriteFile("passphrase", []byte("secret"), 0o600))
		if loaded, problems := keyring.LoadNewFiles(); loaded != nil || problems != nil || !keyring.AwaitsPassphrase() {
			t.Errorf("before the delay, LoadNewFiles = %v, %v, expected no attempt", loaded, problems)
		}
		time.Sleep(minPassphraseRetryDelay)
		if loaded, problems := keyring.LoadNewFiles(); len(loaded) != 1 || keyring.AwaitsPassphrase() {
			t.Errorf("after the delay, LoadNewFiles = %v, %v, expected key.4", loaded, problems)
		}
	})
}

func TestErasureRemovesTemporaryKeyFiles(t *testing.T) {
	d, keyring := newKeyDirectory(t, map[string]string{
		"key": "secret", "secret": "current", ".key4817263540918273645": "first", ".key.24817263540918273645": "second",
		".secret4817263540918273645": "first", ".key.2": "first", ".other4817263540918273645": "next",
	})
	d.checkError(keyring.RemoveTemporaryFiles())
	d.expectKeys(map[string]string{"key": "current", "secret": "current", ".key.2": "first", ".other4817263540918273645": "next"})
}

func TestKeyFileAliasesDifferOnlyInTheFinalNumber(t *testing.T) {
	directory := t.TempDir()
	for _, name := range []string{"a.key.banned", "a.key.2", "a.key.13.applied-1.json", "a.key2.banned", "aakey.3.banned", "b.key.4.banned"} {
		if err := os.WriteFile(filepath.Join(directory, name), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	prefix := filepath.Join(directory, "a.key")
	if aliases, expected := ListKeyFileAliases(prefix+".2"), []string{prefix + ".2", prefix + ".13", prefix}; !slices.Equal(aliases, expected) {
		t.Errorf("aliases = %q, expected %q", aliases, expected)
	}
}
