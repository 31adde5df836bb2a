package client

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"

	"github.com/cuvane/cuvane/api"
)

const (
	pemBlockType = "PRIVATE KEY"
	redacted     = "[redacted]"
)

// PrivateKey is an Ed25519 key that signs requests. It is printed, logged and marshaled as
// "[redacted]".
type PrivateKey ed25519.PrivateKey

// GenerateKey returns a new random key.
func GenerateKey() PrivateKey {
	var seed [ed25519.SeedSize]byte
	rand.Read(seed[:]) //nolint:errcheck // crypto/rand.Read never returns an error.
	return PrivateKey(ed25519.NewKeyFromSeed(seed[:]))
}

func trimByteOrderMark(text []byte) []byte { return bytes.TrimPrefix(text, []byte("\ufeff")) }

// ParseKey parses an unencrypted PKCS#8 PEM block, as `openssl genpkey -algorithm ed25519` writes.
func ParseKey(data []byte) (PrivateKey, error) {
	block, _ := pem.Decode(trimByteOrderMark(data))
	if block == nil {
		return nil, fmt.Errorf("expected a PEM block of type %q, found none", pemBlockType)
	}
	if block.Type != pemBlockType {
		return nil, fmt.Errorf("expected a PEM block of type %q, found %.40q", pemBlockType, block.Type)
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return nil, err
	}
	key, ok := parsed.(ed25519.PrivateKey)
	if !ok {
		return nil, fmt.Errorf("expected an Ed25519 key, found %T", parsed)
	}
	return PrivateKey(key), nil
}

// LoadKey reads a PKCS#8 PEM file.
func LoadKey(path string) (PrivateKey, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	key, err := ParseKey(data)
	if err != nil {
		return nil, fmt.Errorf("key file %q: %w", path, err)
	}
	return key, nil
}

// Save writes the key to a new PKCS#8 PEM file that only its owner can read. It never replaces a
// file, because a lost admin key cannot be recovered.
func (k PrivateKey) Save(path string) error {
	encoded, err := x509.MarshalPKCS8PrivateKey(ed25519.PrivateKey(k))
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(pem.Encode(file, &pem.Block{Type: pemBlockType, Bytes: encoded}), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// Public returns the public key.
func (k PrivateKey) Public() api.Key {
	return api.Key(ed25519.PrivateKey(k).Public().(ed25519.PublicKey))
}

// Format implements fmt.Formatter for every verb.
func (PrivateKey) Format(state fmt.State, _ rune) { _, _ = io.WriteString(state, redacted) }

// LogValue implements slog.LogValuer.
func (PrivateKey) LogValue() slog.Value { return slog.StringValue(redacted) }

// MarshalText implements encoding.TextMarshaler, so a JSON log of a [Config] omits the key.
func (PrivateKey) MarshalText() ([]byte, error) { return []byte(redacted), nil }
