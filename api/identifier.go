package api

import (
	"encoding/hex"
	"fmt"
)

// MaxIDLength is the greatest length of a business, wallet, request or payee list ID.
const MaxIDLength = 128

// CheckID returns an error that names field unless id is a valid ID.
func CheckID(field, id string) error {
	valid := id != "" && len(id) <= MaxIDLength
	for i := 0; valid && i < len(id); i++ {
		c := id[i]
		isAlphanumeric := 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9'
		valid = isAlphanumeric || i > 0 && (c == '.' || c == '_' || c == ':' || c == '-')
	}
	if !valid {
		return fmt.Errorf("%s %.160q must be 1 to %d characters of A-Z a-z 0-9 . _ : - and start with a letter or digit",
			field, id, MaxIDLength)
	}
	return nil
}

// Key is an Ed25519 public key. Its text form is hex.
type Key [32]byte

func (k Key) String() string { return hex.EncodeToString(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k Key) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Key) UnmarshalText(text []byte) error { return decodeHex("key", k[:], text) }

// Hash is a SHA-256 hash. Its text form is hex.
type Hash [32]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error { return decodeHex("hash", h[:], text) }

func decodeHex(name string, destination, text []byte) error {
	if len(text) == hex.EncodedLen(len(destination)) {
		if _, err := hex.Decode(destination, text); err == nil {
			return nil
		}
	}
	return fmt.Errorf("%s %.80q must be %d hex digits", name, text, hex.EncodedLen(len(destination)))
}
