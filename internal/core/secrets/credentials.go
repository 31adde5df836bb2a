package secrets

import (
	"crypto/ed25519"
	"fmt"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

// Credentials is the chain of manifests that a node has activated, with its operator's identity in it. It is immutable.
type Credentials struct {
	Manifests *cluster.ManifestChain
	// Manifest is the latest one for which the node has a key file, and Identity is that file's key.
	Manifest *cluster.Manifest
	Identity ed25519.PrivateKey

	store *Store
}

// Format implements fmt.Formatter and redacts the secrets for every verb.
func (Credentials) Format(state fmt.State, _ rune) { fmt.Fprint(state, "[redacted]") }

// SelectCredentials returns those of the slot's latest holder whose key file s has, or nil if no manifest lists a file of s.
func (s *Store) SelectCredentials(manifests *cluster.ManifestChain) *Credentials {
	return s.findCredentials(manifests, func(api.KeyEpoch) bool { return true })
}

// Extend returns the credentials of the same holder in manifests, which must contain c.Manifest. A running node
// never becomes its operator's successor, because it has the predecessor's replicas.
func (c *Credentials) Extend(manifests *cluster.ManifestChain) *Credentials {
	return c.store.findCredentials(manifests, func(epoch api.KeyEpoch) bool {
		//guard:require K7 TestRunningNodeNeverBecomesItsSuccessor
		return manifests.GetJoiningEpoch(c.store.operator, epoch) == c.GetJoiningEpoch()
	})
}

func (s *Store) findCredentials(manifests *cluster.ManifestChain, isAllowed func(api.KeyEpoch) bool) (latest *Credentials) {
	for manifest := range manifests.All() {
		if file := s.FindKeyFile(manifest); file != nil && isAllowed(manifest.Epoch) {
			latest = &Credentials{manifests, manifest, file.Identity, s}
		}
	}
	return latest
}

// GetJoiningEpoch returns the key epoch in which the operator took its slot.
func (c *Credentials) GetJoiningEpoch() api.KeyEpoch {
	return c.Manifests.GetJoiningEpoch(c.store.operator, c.Manifest.Epoch)
}

// IsCurrent reports whether Identity is a key of the newest manifest. If not, the operator has departed or a key file is missing.
func (c *Credentials) IsCurrent() bool { return c.Manifest == c.Manifests.GetNewest() }

// HasDeparted reports whether a later manifest has replaced the operator or vacated its slot.
func (c *Credentials) HasDeparted() bool {
	operator, _ := c.Manifest.FindOperator([32]byte(c.Identity.Public().(ed25519.PublicKey)))
	return c.Manifests.HasDeparted(operator, c.Manifest.Epoch)
}

// FindIdentity returns the operator's own key in epoch, or nil. It never returns that of a predecessor's file.
func (c *Credentials) FindIdentity(epoch api.KeyEpoch) ed25519.PrivateKey {
	if manifest, err := c.Manifests.GetManifest(epoch); err == nil && epoch >= c.GetJoiningEpoch() && epoch <= c.Manifest.Epoch {
		if file := c.store.FindKeyFile(manifest); file != nil {
			return file.Identity
		}
	}
	return nil
}

// FindFirstKeyEpoch returns the earliest key epoch from which on the operator has its own file of each, up to that of c.Manifest.
// It can neither sign nor open a seal with the keys of an earlier one.
func (c *Credentials) FindFirstKeyEpoch() api.KeyEpoch {
	first := c.Manifest.Epoch
	for first > 0 && c.FindIdentity(first-1) != nil {
		first--
	}
	if first == 0 && c.store.FindKeyFile(c.Manifests.GetFirst()).Seeds == nil { // The file was copied before `operator init`.
		return 1
	}
	return first
}
