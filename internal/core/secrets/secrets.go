// Package secrets holds the key files that a node has loaded, of any number of key epochs.
package secrets

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/crypto/curve25519"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/crypto/mask"
)

// KeyFile holds the secrets of one key file. It is immutable.
type KeyFile struct {
	Identity      ed25519.PrivateKey
	DecryptionKey [32]byte
	// Seeds are those of the first key epoch, or nil. The seeds of later epochs are in each shard's log.
	Seeds *mask.Seeds
}

// Format implements fmt.Formatter and redacts the secrets for every verb.
func (KeyFile) Format(state fmt.State, _ rune) { fmt.Fprint(state, "[redacted]") }

// Store holds one operator's key files. It finds a file by its public keys, so one can be added before its manifest
// exists, and a carried one serves several epochs. It is safe for concurrent use.
type Store struct {
	operator cluster.Operator
	mutex    sync.RWMutex
	files    []storedFile
}

type storedFile struct {
	*KeyFile
	encryptionKey [32]byte
}

// NewStore returns a store with operator's files.
func NewStore(operator cluster.Operator, files ...KeyFile) *Store {
	s := &Store{operator: operator}
	for _, file := range files {
		s.AddKeyFile(file)
	}
	return s
}

// GetOperator returns the operator whose files s holds.
func (s *Store) GetOperator() cluster.Operator { return s.operator }

// AddKeyFile adds file, or replaces the one with the same decryption key.
func (s *Store) AddKeyFile(file KeyFile) {
	encryptionKey, _ := curve25519.X25519(file.DecryptionKey[:], curve25519.Basepoint) // fails only for a point of small order
	added := storedFile{&file, [32]byte(encryptionKey)}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.files = append(slices.DeleteFunc(s.files, func(f storedFile) bool { return f.encryptionKey == added.encryptionKey }), added)
}

// FindKeyFile returns the operator's file in manifest, or nil if it is not loaded or was another company's.
func (s *Store) FindKeyFile(manifest *cluster.Manifest) *KeyFile {
	return s.FindByEncryptionKey(manifest.Operators[s.operator-1].EncryptionKey)
}

// FindByEncryptionKey returns the file that decrypts for the given public key, or nil.
func (s *Store) FindByEncryptionKey(key [32]byte) *KeyFile {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, file := range s.files {
		if file.encryptionKey == key {
			return file.KeyFile
		}
	}
	return nil
}

// ListIdentityKeys returns the public identity key of each file.
func (s *Store) ListIdentityKeys() (keys []api.Key) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, file := range s.files {
		keys = append(keys, api.Key(file.Identity.Public().(ed25519.PublicKey)))
	}
	return keys
}
