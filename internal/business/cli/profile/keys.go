package profile

import (
	"crypto"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/lib/secretinput"
)

// IsKeyPath reports whether reference is the path of a key file. Any other is a stored key's name.
func IsKeyPath(reference string) bool {
	return strings.ContainsRune(reference, filepath.Separator) || strings.HasSuffix(reference, ".pem")
}

// LocateKey returns the path of the key that reference names.
func (s *Store) LocateKey(reference string) (string, error) {
	if IsKeyPath(reference) {
		return reference, nil
	}
	return filepath.Join(s.directory, "keys", reference+".pem"), api.CheckID("key name", reference)
}

// GenerateKey writes a new key, encrypted unless passphrase is empty, and returns its public key. It never replaces a key.
func (s *Store) GenerateKey(reference, passphrase string) (api.Key, error) {
	path, err := s.LocateKey(reference)
	if err != nil {
		return api.Key{}, err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return api.Key{}, err
	}
	key := client.GenerateKey()
	if passphrase == "" {
		return key.Public(), key.Save(path)
	}
	return key.Public(), writeEncryptedKey(path, key, passphrase, func(file *renameio.PendingFile) error {
		if err := file.Sync(); err != nil {
			return err
		}
		return os.Link(file.Name(), path)
	})
}

// EncryptKey replaces an unencrypted key's file, and returns its public key.
func (s *Store) EncryptKey(reference, passphrase string) (api.Key, error) {
	key, err := s.loadKey(reference, func() (string, error) { return "", errors.New("it is encrypted already") })
	if err != nil {
		return api.Key{}, err
	}
	path, _ := s.LocateKey(reference) // loadKey has checked the name.
	if path, err = filepath.EvalSymlinks(path); err != nil {
		return api.Key{}, err
	}
	return key.Public(), writeEncryptedKey(path, key, passphrase, (*renameio.PendingFile).CloseAtomicallyReplace)
}

func (s *Store) readKeyFile(reference string) (path string, data []byte, err error) {
	if path, err = s.LocateKey(reference); err != nil {
		return "", nil, err
	}
	if data, err = os.ReadFile(path); errors.Is(err, fs.ErrNotExist) && !IsKeyPath(reference) {
		err = fmt.Errorf("no key is named %q: see `cuvane key list`", reference)
	}
	return path, data, err
}

// loadKey reads the private key with the given name or path. It calls getPassphrase only for an encrypted one.
func (s *Store) loadKey(reference string, getPassphrase func() (string, error)) (key client.PrivateKey, _ error) {
	path, data, err := s.readKeyFile(reference)
	if err != nil {
		return nil, err
	}
	if encrypted := parseEncryptedKey(data); encrypted == nil {
		key, err = client.ParseKey(data)
	} else {
		key, err = encrypted.decrypt(getPassphrase)
	}
	if err != nil {
		return nil, fmt.Errorf("key file %q: %w", path, err)
	}
	return key, nil
}

// OpenSigner returns the private key with the given name or path, or else p's KeyCommand for a public key in hex.
func (s *Store) OpenSigner(p *Profile, reference string) (crypto.Signer, error) {
	if public, isHex := parsePublicKey(reference); isHex && len(p.KeyCommand) > 0 {
		return commandSigner{public, p.KeyCommand}, nil
	} else if isHex {
		return nil, fmt.Errorf("key %s is a public key, and the profile has no --key-command that signs for it", reference)
	}
	key, err := s.loadKey(reference, func() (string, error) { return ReadPassphrase(p.PassphraseCommand, "Passphrase of key "+reference) })
	return ed25519.PrivateKey(key), err
}

func parsePublicKey(reference string) (key api.Key, isHex bool) {
	isHex = len(reference) == hex.EncodedLen(len(key)) && key.UnmarshalText([]byte(reference)) == nil
	return key, isHex
}

// ResolvePublicKey returns reference itself if it is a hex public key, or else the public key of the
// private key that it names.
func (s *Store) ResolvePublicKey(reference string) (api.Key, error) {
	if key, isHex := parsePublicKey(reference); isHex {
		return key, nil
	}
	_, data, _ := s.readKeyFile(reference) // loadKey reports the error.
	if encrypted := parseEncryptedKey(data); encrypted != nil && encrypted.public != nil {
		return api.Key(encrypted.public), nil
	}
	private, err := s.loadKey(reference, func() (string, error) { return ReadPassphrase(nil, "Passphrase of key "+reference) })
	if err != nil {
		return api.Key{}, fmt.Errorf("expected 64 hex digits, a key name or a key file: %w", err)
	}
	return private.Public(), nil
}

// CheckKey returns an error unless reference is a public key in hex, or names a key file. It decrypts nothing.
func (s *Store) CheckKey(reference string) error {
	if _, isHex := parsePublicKey(reference); isHex {
		return nil
	}
	if _, data, err := s.readKeyFile(reference); err != nil || parseEncryptedKey(data) != nil {
		return err
	}
	_, err := s.loadKey(reference, nil)
	return err
}

// A commandSigner runs a program that reads a message, and prints the 64 bytes of its signature.
type commandSigner struct {
	public  api.Key
	command []string
}

func (c commandSigner) Public() crypto.PublicKey { return ed25519.PublicKey(c.public[:]) }

func (c commandSigner) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	return secretinput.RunCommand("key command", c.command, message)
}

// ListKeys returns the names of the stored keys in order.
func (s *Store) ListKeys() []string { return s.listNames("keys", ".pem") }
