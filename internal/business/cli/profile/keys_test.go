package profile

import (
	"crypto"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/hex"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/youmark/pkcs8"

	"github.com/cuvane/cuvane/internal/testing/prerequisite"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func runProgram(t *testing.T, arguments ...string) []byte {
	t.Helper()
	_, err := exec.LookPath(arguments[0])
	prerequisite.Require(t, arguments[0], err)
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Stderr = t.Output()
	return must(command.Output())
}

func TestEncryptedKeysAreThoseOfOpenSSL(t *testing.T) {
	store := &Store{t.TempDir()}
	settings, path := &Profile{PassphraseCommand: []string{"echo", "pässword"}}, filepath.Join(store.directory, "openssl.pem")
	runProgram(t, "openssl", "genpkey", "-algorithm", "ed25519", "-aes256", "-pass", "pass:pässword", "-out", path)
	must(store.GenerateKey("own", "pässword"))
	for _, reference := range []string{path, "own"} {
		public := runProgram(t, "openssl", "pkey", "-in", must(store.LocateKey(reference)), "-passin", "pass:pässword", "-pubout", "-outform", "der")
		if expected := must(x509.ParsePKIXPublicKey(public)).(ed25519.PublicKey); !expected.Equal(must(store.OpenSigner(settings, reference)).Public()) {
			t.Errorf("key %s differs from OpenSSL's", reference)
		}
	}
}

func TestKeyWithAnotherPublicKeyIsRejected(t *testing.T) {
	store, blocks := &Store{t.TempDir()}, [2][]string{}
	for i, name := range []string{"first", "second"} {
		must(store.GenerateKey(name, "secret"))
		blocks[i] = strings.SplitAfter(string(must(os.ReadFile(must(store.LocateKey(name))))), "PRIVATE KEY-----\n")
	}
	must(0, os.WriteFile(must(store.LocateKey("mixed")), []byte(blocks[0][0]+blocks[0][1]+blocks[1][2]), 0o600))
	if _, err := store.OpenSigner(&Profile{PassphraseCommand: []string{"echo", "secret"}}, "mixed"); err == nil || !strings.Contains(err.Error(), "its public key") {
		t.Errorf("OpenSigner = %v, expected an error about the public key", err)
	}
}

func TestKeyCommandSignsWithSoftHSM(t *testing.T) {
	directory := t.TempDir()
	configuration := filepath.Join(directory, "softhsm.conf")
	must(0, os.WriteFile(configuration, []byte("directories.tokendir = "+directory+"\n"), 0o600))
	t.Setenv("SOFTHSM2_CONF", configuration)
	runProgram(t, "softhsm2-util", "--init-token", "--free", "--label", "test", "--so-pin", "123456", "--pin", "1234")
	tool := []string{"pkcs11-tool", "--module", "/usr/lib/softhsm/libsofthsm2.so", "--pin", "1234", "--id", "01"}
	created := strings.Fields(string(runProgram(t, append(tool, "--keypairgen", "--key-type", "EC:edwards25519")...)))
	point := created[slices.Index(created, "EC_POINT:")+1]
	public := point[len(point)-hex.EncodedLen(ed25519.PublicKeySize):]

	signer := must(new(Store).OpenSigner(&Profile{KeyCommand: append(tool, "--sign", "--mechanism", "EDDSA")}, public))
	message := []byte("cuvane-v1\nmessage")
	if signature := must(signer.Sign(nil, message, crypto.Hash(0))); !ed25519.Verify(signer.Public().(ed25519.PublicKey), message, signature) {
		t.Errorf("signature %x is invalid", signature)
	}
}

func FuzzEncryptedKey(f *testing.F) {
	f.Add(must(pkcs8.MarshalPrivateKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), []byte("secret"),
		&pkcs8.Opts{Cipher: pkcs8.AES256CBC, KDFOpts: pkcs8.PBKDF2Opts{SaltSize: 8, IterationCount: 1, HMACHash: crypto.SHA256}})))
	f.Fuzz(func(t *testing.T, data []byte) {
		key, err := (&encryptedKey{private: data}).decrypt(func() (string, error) { return "secret", nil })
		if (err == nil) != (len(key) == ed25519.PrivateKeySize) {
			t.Errorf("decrypt returned %d bytes and %v", len(key), err)
		}
	})
}
