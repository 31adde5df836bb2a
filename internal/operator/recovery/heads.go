package recovery

import (
	"bytes"
	"cmp"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/fork"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/node"
)

const ledgerCacheSize = 64 << 20

// Head is an applied index with the stored hash of the log up to it. Index zero is on every log.
type Head struct {
	Index uint64 `json:"index"`
	Hash  []byte `json:"hash,omitempty"`
}

// ComparedHead is a head from another report.
type ComparedHead struct {
	Head
	IsOnLog bool `json:"on_log"`
}

// getHead returns the last applied head.
func (l *Log) getHead() Head {
	if len(l.Heads) == 0 {
		return Head{}
	}
	return l.Heads[0]
}

func readHead(applied *ledger.Ledger, index uint64) Head {
	if hash := applied.GetStoredHash(index); hash != nil {
		return Head{index, bytes.Clone(hash)}
	}
	return Head{}
}

func hasHead(applied *ledger.Ledger, head Head) bool {
	return len(head.Hash) > 0 && bytes.Equal(applied.GetStoredHash(head.Index), head.Hash)
}

// openLedger returns a stopped replica's ledger, after all entries that the replica may have applied.
func (p *Participant) openLedger(store Store, shard cluster.Shard) (*ledger.Ledger, error) {
	log, state, err := store.OpenShard(shard)
	if err != nil {
		return nil, err
	}
	stored, loadErr := log.Load()
	applied, err := ledger.Open(ledger.Config{
		Manifest: p.manifest, Shard: shard, State: state, Chains: node.NewChains(p.manifest), Observer: ledger.NoObserver{},
		CacheBudget: ledger.NewCacheBudget(ledgerCacheSize),
	})
	if err := cmp.Or(loadErr, err); err != nil {
		return nil, err
	}
	for applied.GetHead().Index < stored.HardState.Commit {
		entries, err := log.Entries(applied.GetHead().Index+1, stored.HardState.Commit+1, replica.MaxEntryBytes)
		for _, entry := range entries {
			err = cmp.Or(err, applied.Apply(entry.Index, replica.GetPayload(entry)))
		}
		if err != nil {
			return nil, err
		}
	}
	return applied, nil
}

// inspectHeads completes described with the replica's heads, and compares its log with those of others.
func (p *Participant) inspectHeads(store Store, described *Log, hostState []byte, others []Log) error {
	certifiedIndex, isBlocked, err := fork.InspectState(hostState)
	if err != nil {
		return err
	}
	applied, err := p.openLedger(store, described.Shard)
	if err != nil {
		return err
	}
	described.IsBlocked, described.Certified = isBlocked, readHead(applied, certifiedIndex)
	last := applied.GetHead().Index
	described.CommitIndex = last
	for distance := uint64(0); distance < last; distance = max(1, 2*distance) {
		if head := readHead(applied, last-distance); head.Index != 0 {
			described.Heads = append(described.Heads, head)
		}
	}
	for _, other := range others {
		for _, head := range []Head{other.getHead(), other.Certified} {
			if head.Index != 0 {
				described.Compared = append(described.Compared, ComparedHead{head, hasHead(applied, head)})
			}
		}
	}
	return applied.GetError()
}
