package keygen

import (
	"errors"
	"fmt"

	"github.com/cuvane/cuvane/internal/core/keybatch"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/crypto/dkg"
	"github.com/cuvane/cuvane/internal/crypto/group"
)

// source holds this operator's cached shares of a resharing's source batch, or else that batch with its dealings.
type source struct {
	shares []group.Scalar
	batch  *keybatch.State
	// precedesOperator says that batch was dealt before this operator joined.
	precedesOperator bool
}

// loadSources reads what makeDealing needs from the ledger.
func (c *Config) loadSources(batch *keybatch.State) (_ map[logformat.KeyBatchID]source, err error) {
	sources := make(map[logformat.KeyBatchID]source)
	for _, member := range batch.Members {
		id := member.Source.Batch
		loaded, isLoaded := sources[id]
		if isLoaded {
			continue
		}
		if summary := c.Ledger.FindKeySummary(id); summary != nil {
			loaded.shares = c.Keyring.GetCachedShares(summary)
		}
		if loaded.shares == nil {
			if loaded.batch, err = c.Ledger.GetKeyBatch(id); err != nil {
				return nil, err
			}
			loaded.precedesOperator = c.Ledger.GetManifests().HasDeparted(c.Self, loaded.batch.KeyEpoch)
		}
		sources[id] = loaded
	}
	return sources, nil
}

// lacksShares runs on a background worker. A missing key file of the operator's own does not count, because it may have a backup.
func (c *Config) lacksShares(loaded source) bool {
	if loaded.shares != nil {
		return false
	}
	_, err := c.Keyring.LoadShares(loaded.batch)
	_, isDealerError := errors.AsType[*dkg.DealerError](err)
	return isDealerError || err != nil && loaded.precedesOperator
}

// needsPredecessorsKeyFile reports whether one of sources was dealt to a predecessor that has not handed over its key file.
// That is normal for a newcomer, which a leader asks to deal whenever fewer than three holders respond.
func (c *Config) needsPredecessorsKeyFile(sources map[logformat.KeyBatchID]source) bool {
	for _, loaded := range sources {
		if loaded.precedesOperator && c.Keyring.findKeyFile(loaded.batch) == nil {
			return true
		}
	}
	return false
}

// makeDealing runs on a background worker.
func (c *Config) makeDealing(batch *keybatch.State, sources map[logformat.KeyBatchID]source) (_ []byte, err error) {
	if batch.Batch.Purpose != dkg.PurposeResharing {
		return dkg.Deal(c.Random, batch.Batch, c.Self)
	}
	shares := make([]group.Scalar, 0, batch.Batch.KeyCount)
	defer clear(shares[:cap(shares)])
	for _, member := range batch.Members {
		loaded := sources[member.Source.Batch]
		if loaded.shares == nil {
			if loaded.shares, err = c.Keyring.LoadShares(loaded.batch); err != nil {
				return nil, fmt.Errorf("source batch %d: %w", member.Source.Batch, err)
			}
		}
		shares = append(shares, loaded.shares[member.Source.Index:][:member.KeyCount]...)
	}
	return dkg.DealResharing(c.Random, batch.Batch, batch.Dealers, c.Self, shares)
}
