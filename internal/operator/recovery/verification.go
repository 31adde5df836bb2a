package recovery

import (
	"errors"
	"fmt"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/operator/certified"
)

// A CertifiedStore is a Store that may have certified states. Any other is verified from its first event.
type CertifiedStore interface {
	Store
	OpenCopy(cluster.Shard) (certified.Copy, error)
	// AdoptSegments gives the verifying node the segments of a verified copy, or returns disk.ErrNotLoaded.
	AdoptSegments(certified.Copy) error
	// GetTemporaryPrefix returns the start of a temporary directory's path. It may be empty.
	GetTemporaryPrefix() string
}

// verifyCopiedState lets a certificate only accept a state. One that it does not explain, as after a recovery that dropped the
// certified entries, gets the verification of all history.
func (p *Participant) verifyCopiedState(copied Store, shard cluster.Shard) error {
	reason := errors.New("no certificate was asked for")
	if store, isCertified := copied.(CertifiedStore); isCertified && !p.VerifiesAllHistory {
		opened, err := store.OpenCopy(shard)
		if err != nil {
			return err
		}
		var entryCount uint64
		//guard:require I1 sim.TestRecoveryImportsNoForgeryBesideACertificate
		if entryCount, reason = certified.Verify(p.credentials.Manifests, opened, store.GetTemporaryPrefix()); reason == nil {
			p.logger.Info("verified the entries after its certificate", "shard", shard, "entries", entryCount)
			p.certifiedStates[opened.State] = true
			return store.AdoptSegments(opened)
		}
	}
	p.logger.Info("verifying all history", "shard", shard, "reason", reason.Error()) // The handler would print a storage error's stack.
	_, state, err := copied.OpenShard(shard)
	if err != nil {
		return err
	}
	if err = p.verifyState(p.manifest, shard, state); err != nil && !errors.Is(err, disk.ErrNotLoaded) {
		return fmt.Errorf("the state is damaged or forged: %w", err)
	}
	return err
}

// openVerifiedState returns what an import may take from copied. Only a certificate proves the catalog of segments, so any other
// state shows their records instead.
func (p *Participant) openVerifiedState(copied Store, shard cluster.Shard) (disk.Log, disk.Reader, error) {
	if store, isCertified := copied.(CertifiedStore); isCertified {
		//guard:require I1 sim.TestCertifiedImportNeedsEverySegment only=certifiedStates
		if opened, err := store.OpenCopy(shard); err == nil && p.certifiedStates[opened.State] {
			return opened.Log, opened.State, nil
		}
	}
	return copied.OpenShard(shard)
}
