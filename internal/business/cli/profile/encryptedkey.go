package profile

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"github.com/youmark/pkcs8"
	"golang.org/x/term"

	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/lib/secretinput"
)

const (
	// PassphraseFileVariable names the environment variable with the path of a passphrase's file.
	PassphraseFileVariable = "CUVANE_PASSPHRASE_FILE" //nolint:gosec // It is a name.

	encryptedBlockType, publicBlockType = "ENCRYPTED PRIVATE KEY", "PUBLIC KEY"
	// iterationCount is OWASP's for PBKDF2 with SHA-256. OpenSSL reads scrypt only up to 32 MiB.
	iterationCount = 600_000
)

// An encryptedKey is a file in PKCS#8, as OpenSSL writes it. Its public key may follow, so that showing it takes no passphrase.
type encryptedKey struct {
	private []byte
	public  ed25519.PublicKey
}

// parseEncryptedKey returns nil unless the first PEM block of data is an encrypted key.
func parseEncryptedKey(data []byte) *encryptedKey {
	block, rest := pem.Decode(bytes.TrimPrefix(data, []byte("\ufeff")))
	if block == nil || block.Type != encryptedBlockType {
		return nil
	}
	key := &encryptedKey{private: block.Bytes}
	if block, _ = pem.Decode(rest); block != nil {
		public, _ := x509.ParsePKIXPublicKey(block.Bytes) // Without it, the passphrase is needed.
		key.public, _ = public.(ed25519.PublicKey)
	}
	return key
}

func (k *encryptedKey) decrypt(getPassphrase func() (string, error)) (_ client.PrivateKey, err error) {
	passphrase, err := getPassphrase()
	if err != nil {
		return nil, err
	}
	defer func() {
		if recover() != nil { // The library passes a ciphertext or an IV of any length to the cipher.
			err = errors.New("its encrypted key is malformed")
		}
	}()
	parsed, err := pkcs8.ParsePKCS8PrivateKey(k.private, []byte(passphrase))
	if err != nil {
		return nil, fmt.Errorf("decrypt it: %w", err)
	}
	key, isEd25519 := parsed.(ed25519.PrivateKey)
	if !isEd25519 {
		return nil, fmt.Errorf("expected an Ed25519 key, found %T", parsed)
	}
	if k.public != nil && !k.public.Equal(key.Public()) {
		return nil, errors.New("its public key is not that of its private key")
	}
	return client.PrivateKey(key), nil
}

// writeEncryptedKey writes a temporary file beside path, and calls publish to give it that name.
func writeEncryptedKey(path string, key client.PrivateKey, passphrase string, publish func(*renameio.PendingFile) error) error {
	options := &pkcs8.Opts{Cipher: pkcs8.AES256CBC, KDFOpts: pkcs8.PBKDF2Opts{SaltSize: 16, IterationCount: iterationCount, HMACHash: crypto.SHA256}}
	private, err := pkcs8.MarshalPrivateKey(ed25519.PrivateKey(key), []byte(passphrase), options)
	if err != nil {
		return err
	}
	public, err := x509.MarshalPKIXPublicKey(ed25519.PrivateKey(key).Public())
	if err != nil {
		return err
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithStaticPermissions(0o600))
	if err != nil {
		return err
	}
	if err = errors.Join(pem.Encode(file, &pem.Block{Type: encryptedBlockType, Bytes: private}), pem.Encode(file, &pem.Block{Type: publicBlockType, Bytes: public})); err == nil {
		err = publish(file)
	}
	return errors.Join(err, file.Cleanup())
}

// ReadPassphrase takes the file of PassphraseFileVariable, or else the output of command, or else what the user types after
// each of prompts, which must be the same.
func ReadPassphrase(command []string, prompts ...string) (passphrase string, _ error) {
	if path := os.Getenv(PassphraseFileVariable); path != "" {
		return secretinput.ReadPassphrase(path, nil)
	} else if len(command) > 0 {
		return secretinput.ReadPassphrase("", command)
	}
	descriptor := int(os.Stdin.Fd())
	if !term.IsTerminal(descriptor) {
		return "", fmt.Errorf("a passphrase is needed: use a terminal, $%s or the profile's --passphrase-command", PassphraseFileVariable)
	}
	for i, prompt := range prompts {
		// Unlike term.ReadPassword, a term.Terminal ends at Ctrl-C, which the program catches.
		state, err := term.MakeRaw(descriptor)
		if err != nil {
			return "", err
		}
		typed, err := term.NewTerminal(terminal{os.Stdin, os.Stderr}, "").ReadPassword(prompt + ": ")
		if err = errors.Join(err, term.Restore(descriptor, state)); err != nil {
			return "", fmt.Errorf("read the passphrase: %w", err)
		}
		if typed == "" || i > 0 && typed != passphrase {
			return "", errors.New("the passphrase is empty, or differs from its repetition")
		}
		passphrase = typed
	}
	return passphrase, nil
}

type terminal struct {
	io.Reader
	io.Writer
}
