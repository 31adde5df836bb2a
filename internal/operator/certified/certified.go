// Package certified verifies a copied state that may be forged, in a time that does not grow with the payments before its
// certificate. It applies the copy's log to a certified state, and requires that the result equals the copy. A source can thus
// present only what a leader could have made of that state (journal/state-certificates.md).
package certified

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cuvane/cuvane/internal/core/checkpoint"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/history"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/inspect"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/node"
	"github.com/cuvane/cuvane/internal/node/storage"
)

const (
	cacheSize       = 256 << 20
	flushDirtyCount = 16 << 10
	hashStepSize    = 1 << 20
)

// A Copy is one shard's replica in a stopped node's data. None of it is trusted.
type Copy struct {
	Shard cluster.Shard
	Log   disk.Log
	// State has the catalog of its segments, and Segments reads those.
	State        disk.State
	Segments     *history.Service
	Certificates checkpoint.CertificateStore
}

// Verify returns the number of entries that it has replayed. After an error the copy may still be honest, as it is if it has no
// certificate or its log starts after that. manifests must be the verifier's own. The replay needs about twice the size of the
// certified state in a directory whose path starts with temporaryPrefix. It does not check that the segments exist.
func Verify(manifests *cluster.ManifestChain, copied Copy, temporaryPrefix string) (entryCount uint64, err error) {
	base, err := checkpoint.OpenCertifiedState(copied.Certificates, copied.Shard)
	if err != nil {
		return 0, err
	}
	defer base.Close()
	//guard:effect I1 sim.TestCertificateNeedsThreeSignaturesOfTheNewestEpoch
	err = base.Verify(manifests, copied.Shard)
	if err != nil {
		return 0, err
	}
	appliedIndex, err := inspect.ReadAppliedIndex(copied.State)
	stored, logErr := copied.Log.Load()
	if err := cmp.Or(err, logErr); err != nil {
		return 0, err
	}
	if base.Index < stored.BaseIndex && base.Index != appliedIndex || base.Index > appliedIndex {
		return 0, fmt.Errorf("the certificate has index %d, expected one from the log's base %d to the state's %d", base.Index, stored.BaseIndex, appliedIndex)
	}
	return appliedIndex - base.Index, useTemporaryState(base, copied.Shard, temporaryPrefix, func(replayed disk.State) error {
		return compareWithReplay(manifests.GetFirst(), copied, newReplayState(replayed, copied.State), &base.Certificate, appliedIndex)
	})
}

// useTemporaryState calls use with a state that has the records of base.
func useTemporaryState(base *checkpoint.CertifiedState, shard cluster.Shard, pathPrefix string, use func(disk.State) error) (err error) {
	directory, err := os.MkdirTemp(filepath.Split(pathPrefix))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	store, err := storage.Open(storage.Options{DataDir: filepath.Join(directory, "data"), AnchorFile: filepath.Join(directory, "anchor")})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	installation, err := store.InstallShard(shard)
	if err != nil {
		return err
	}
	defer installation.Abort()
	if err := base.ReadRecords(installation.Set); err != nil {
		return err
	}
	if err := installation.Commit(disk.LogState{BaseIndex: base.Index, BaseTerm: base.Term}); err != nil {
		return err
	}
	_, installed, err := store.OpenShard(shard)
	if err != nil {
		return err
	}
	return use(installed)
}

func compareWithReplay(manifest *cluster.Manifest, copied Copy, replayed *replayState, certificate *checkpoint.Certificate, appliedIndex uint64) error {
	environment := state.Environment{Manifest: manifest, ClusterID: manifest.ComputeClusterID(), Shard: copied.Shard, Chains: node.NewChains(manifest)}
	if err := inspect.VisitLaterKeys(environment, replayed.State, copied.Segments.OpenBlocking(copied.Shard, copied.State), replayed.hideKey); err != nil {
		return err
	}
	opened, err := ledger.Open(ledger.Config{
		Manifest: manifest, Shard: copied.Shard, State: copied.Segments.OpenBlocking(copied.Shard, replayed), Chains: environment.Chains,
		Observer: ledger.NoObserver{}, CacheBudget: state.NewCacheBudget(cacheSize),
	})
	if err != nil {
		return err
	}
	defer opened.Close()
	if err := applyEntries(opened, copied.Log, appliedIndex); err != nil {
		return err
	}
	expected, err := computeRecordDigest(replayed.State, copied.Segments.GetLimits())
	actual, copyErr := computeRecordDigest(copied.State, copied.Segments.GetLimits())
	if err := cmp.Or(err, copyErr); err != nil {
		return err
	}
	//guard:reject I1 sim.TestCertifiedStateAcceptsNoForgery
	if actual != expected {
		return fmt.Errorf("the state at index %d does not follow from the certified one at index %d and the log", appliedIndex, certificate.Index)
	}
	return replayed.checkIndex(certificate.IndexDigest)
}

func applyEntries(opened *ledger.Ledger, log disk.Log, lastIndex uint64) error {
	for opened.GetHead().Index < lastIndex {
		firstIndex := opened.GetHead().Index + 1
		entries, err := log.TryEntries(firstIndex, lastIndex+1, replica.MaxEntryBytes)
		for i := 0; i < len(entries) && err == nil; i++ {
			if err = opened.Apply(firstIndex+uint64(i), replica.GetPayload(entries[i])); err == nil && opened.GetDirtyCount() >= flushDirtyCount {
				err = opened.Flush()
			}
		}
		if err != nil {
			return err
		}
	}
	return opened.Flush()
}

func computeRecordDigest(stored disk.Reader, limits history.Limits) (_ [sha256.Size]byte, err error) {
	hasher := checkpoint.NewRecordHasher(stored, limits)
	for hasMore := true; hasMore && err == nil; {
		hasMore, err = hasher.Advance(hashStepSize, io.Discard)
	}
	return hasher.GetDigest(), err
}
