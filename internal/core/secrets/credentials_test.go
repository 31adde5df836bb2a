package secrets

import (
	"crypto/ecdh"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster/clustertest"
)

// assignKeyFile gives operator 5 a real encryption key in epoch, and returns its file.
func assignKeyFile(t *testing.T, epoch *clustertest.Epoch) KeyFile {
	t.Helper()
	key, err := ecdh.X25519().NewPrivateKey(epoch.Identities[4].Seed())
	if err != nil {
		t.Fatal(err)
	}
	epoch.Manifest.Operators[4].EncryptionKey = [32]byte(key.PublicKey().Bytes())
	return KeyFile{Identity: epoch.Identities[4], DecryptionKey: [32]byte(key.Bytes())}
}

func TestRunningNodeNeverBecomesItsSuccessor(t *testing.T) {
	first := clustertest.NewFirstEpoch()
	store := NewStore(5, assignKeyFile(t, first))
	rotated := first.DraftSuccessor("rrrrr")
	rotatedFile := assignKeyFile(t, rotated)
	replaced := rotated.DraftSuccessor("rrrrn")
	newcomerFile := assignKeyFile(t, replaced)

	running := store.SelectCredentials(first.BuildChain()).Extend(rotated.BuildChain())
	if running.IsCurrent() || running.HasDeparted() {
		t.Error("a node without its rotated key file is current, or has departed")
	}
	store.AddKeyFile(rotatedFile)
	if running = running.Extend(running.Manifests); !running.IsCurrent() || !first.Identities[4].Equal(running.FindIdentity(0)) {
		t.Error("a node with both key files is not current, or lacks its previous key")
	}
	store.AddKeyFile(newcomerFile)
	if running = running.Extend(replaced.BuildChain()); !running.HasDeparted() || running.FindIdentity(2) != nil {
		t.Error("a running node took the key of its successor")
	}
	if started := store.SelectCredentials(running.Manifests); !started.IsCurrent() || started.GetJoiningEpoch() != 2 || started.FindIdentity(1) != nil {
		t.Error("the newcomer is not current, or signs with its predecessor's key")
	}
}
