// Package keyfile stores an operator's long-term secrets. The key file and the cluster's log are
// enough to restore a node, so the file is never overwritten with other keys.
package keyfile

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"fmt"
	"io"
	"log/slog"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// Keys is the content of a key file. Formatting or logging it shows only the operator.
type Keys struct {
	Operator cluster.Operator
	Identity ed25519.PrivateKey
	// DecryptionKey is the X25519 key that opens the operator's key shares.
	DecryptionKey [32]byte

	// ClusterID is the cluster that Seeds or PendingSeeds belong to. It is zero if both are empty.
	ClusterID cluster.ID
	// Seeds maps the three holders of each of the operator's six mask seeds to that seed. It is
	// empty until the cluster has been created, so no node can run before then.
	Seeds map[cluster.OperatorSet][32]byte
	// PendingSeeds holds the agreed seeds while cluster creation is incomplete.
	PendingSeeds map[cluster.OperatorSet][32]byte
}

// Generate returns new keys for an operator that belongs to no cluster yet.
func Generate(random io.Reader, operator cluster.Operator) (*Keys, error) {
	if err := validateOperator(operator); err != nil {
		return nil, err
	}
	var secrets [64]byte
	if _, err := io.ReadFull(random, secrets[:]); err != nil {
		return nil, fmt.Errorf("read random bytes: %w", err)
	}
	return &Keys{
		Operator:      operator,
		Identity:      ed25519.NewKeyFromSeed(secrets[:32]),
		DecryptionKey: [32]byte(secrets[32:]),
	}, nil
}

func validateOperator(operator cluster.Operator) error {
	if !operator.IsValid() {
		return fmt.Errorf("operator = %d: expected 1 to %d", operator, cluster.OperatorCount)
	}
	return nil
}

// DerivePublicKeys returns the operator's manifest entry with the given name.
func (k *Keys) DerivePublicKeys(name string) cluster.OperatorKeys {
	decryptionKey, err := ecdh.X25519().NewPrivateKey(k.DecryptionKey[:])
	if err != nil {
		panic(err) // Every 32-byte string is an X25519 private key.
	}
	return cluster.OperatorKeys{
		Name:          name,
		IdentityKey:   [32]byte(k.Identity.Public().(ed25519.PublicKey)),
		EncryptionKey: [32]byte(decryptionKey.PublicKey().Bytes()),
	}
}

// CheckManifest returns an error unless the manifest lists these keys for k.Operator and is the
// manifest for which the seeds, if there are any, were agreed.
func (k *Keys) CheckManifest(manifest *cluster.Manifest) error {
	listed := manifest.Operators[k.Operator-1]
	if k.DerivePublicKeys(listed.Name) != listed {
		return fmt.Errorf("the manifest lists other keys for operator %d (%q)", k.Operator, listed.Name)
	}
	if id := manifest.ComputeClusterID(); k.ClusterID != (cluster.ID{}) && k.ClusterID != id {
		return fmt.Errorf("the keys belong to cluster %s, but the manifest's ID is %s", k.ClusterID, id)
	}
	return nil
}

// ListSeedHolders returns, in ascending order, the six sets of three operators that contain operator.
func ListSeedHolders(operator cluster.Operator) []cluster.OperatorSet {
	var sets []cluster.OperatorSet
	for set := range cluster.AllOperators {
		if set.IsQuorum() && set.Contains(operator) {
			sets = append(sets, set)
		}
	}
	return sets
}

// Format implements fmt.Formatter for every verb, without the secrets.
func (k Keys) Format(state fmt.State, _ rune) {
	fmt.Fprintf(state, "keyfile.Keys{Operator: %d, secrets redacted}", k.Operator)
}

// LogValue implements slog.LogValuer without the secrets.
func (k Keys) LogValue() slog.Value { return slog.StringValue(fmt.Sprint(k)) }
