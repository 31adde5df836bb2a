package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
)

const (
	// An excerpt of changes has one change, or stays within these bounds. Each change can cost a node a read of its bucket.
	maxExcerptChangeCount, maxExcerptChangeSize = 32, 2 << 20
	maxConcurrentAttestations                   = 32
)

// storedChanges holds all changes of a business, oldest first.
type storedChanges []api.AuditRecord

// A changeExcerpt has the arguments of client.Client.AttestExcerpt.
type changeExcerpt struct {
	api.AuditExcerpt
	laterChange uint64
	changes     []api.AuditRecord
}

// FetchChanges returns all changes of a business, oldest first. Three operators attest them, and that no later one exists.
// A change with a Cause has no senders.
func FetchChanges(ctx context.Context, c *client.Client, business string) ([]api.Change, error) {
	stored, recovery, err := fetchStoredChanges(ctx, c, business)
	if err != nil {
		return nil, err
	}
	if err := stored.attest(ctx, c, business, recovery); err != nil {
		return nil, err
	}
	return stored.decode(business)
}

// fetchStoredChanges returns one node's word, which has at least one change.
func fetchStoredChanges(ctx context.Context, c *client.Client, business string) (changes storedChanges, recovery api.Hash, _ error) {
	for from, hasMore := uint64(0), true; hasMore; hasMore = from != 0 {
		page, err := c.GetAuditChanges(ctx, business, from)
		if err != nil {
			return nil, recovery, err
		}
		recovery, changes = page.Recovery, append(changes, page.Changes...)
		oldest := changes[len(changes)-1]
		event, err := record.DecodeEvent(oldest.Record)
		if err != nil {
			return nil, recovery, err
		}
		if from = event.Links.InBusiness; from >= oldest.Sequence {
			return nil, recovery, fmt.Errorf("change %d names %d as the previous one", oldest.Sequence, from)
		}
	}
	slices.Reverse(changes)
	return changes, recovery, nil
}

// findChange returns the index of the first change from sequence on.
func (s storedChanges) findChange(sequence uint64) int {
	index, _ := slices.BinarySearchFunc(s, sequence, func(c api.AuditRecord, sequence uint64) int { return cmp.Compare(c.Sequence, sequence) })
	return index
}

// split returns the excerpts that span the positions in (after, through].
func (s storedChanges) split(after, through uint64) (parts []changeExcerpt) {
	for after < through {
		part := changeExcerpt{AuditExcerpt: api.AuditExcerpt{After: after, Through: through, HasOnlyChanges: true}}
		size, rest := 0, s[s.findChange(after+1):]
		for i := 0; i < len(rest) && rest[i].Sequence <= through; i++ {
			if size += len(rest[i].Record); i > 0 && (i == maxExcerptChangeCount || size > maxExcerptChangeSize) {
				part.Through = rest[i-1].Sequence
				break
			}
			part.changes = rest[:i+1]
		}
		if index := s.findChange(part.Through); index < len(s) {
			part.laterChange = s[index].Sequence
		}
		parts, after = append(parts, part), part.Through
	}
	return parts
}

func hashRecords(records []api.AuditRecord) (hashes []api.Hash) {
	for _, stored := range records {
		hashes = append(hashes, stored.ComputeHash())
	}
	return hashes
}

func (s storedChanges) attest(ctx context.Context, c *client.Client, business string, recovery api.Hash) error {
	var lastSequence uint64
	for _, change := range s {
		// Such a change would be in no excerpt.
		//guard:reject I4 TestFetchedChangesAreCompleteAndUnchanged
		if change.Sequence <= lastSequence {
			return fmt.Errorf("change %d follows position %d: expected ascending positions", change.Sequence, lastSequence)
		}
		lastSequence = change.Sequence
	}
	parts := s.split(0, lastSequence)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(maxConcurrentAttestations)
	for i, part := range parts {
		tasks.Go(func() (err error) {
			if head := part.ComputeHead(recovery, hashRecords(part.changes)); i < len(parts)-1 {
				_, err = c.AttestExcerpt(ctx, business, part.AuditExcerpt, part.laterChange, head)
			} else {
				_, err = c.AttestLatestChanges(ctx, business, part.AuditExcerpt, head)
			}
			return err
		})
	}
	return tasks.Wait()
}

// decode releases each record that it has decoded.
func (s storedChanges) decode(business string) ([]api.Change, error) {
	changes, policies := make([]api.Change, len(s)), make(map[string]*api.WalletPolicy)
	for i := range s {
		change, err := decodeChange(business, s[i].Record, policies)
		if err != nil {
			return nil, fmt.Errorf("change %d: %w", s[i].Sequence, err)
		}
		changes[i], s[i].Record = *change, nil
	}
	return changes, nil
}

// decodeChange takes and updates the latest policy of each wallet.
func decodeChange(business string, stored []byte, policies map[string]*api.WalletPolicy) (*api.Change, error) {
	event, err := record.DecodeEvent(stored)
	if err != nil || event.Change == nil {
		return nil, errors.Join(errUnknownRecord, err)
	}
	if event.Change.RevokedAgent != nil {
		if err := event.Change.DeriveContent(business, policies[event.Change.Wallet]); err != nil {
			return nil, err
		}
	}
	change, err := event.Change.Describe(event.Time)
	if err != nil {
		return nil, errors.Join(errUnknownRecord, err)
	}
	if change.WalletPolicy != nil {
		policies[change.Wallet] = change.WalletPolicy
	}
	for i := range change.Wallets {
		created := &change.Wallets[i]
		policies[created.ID] = cmp.Or(policies[created.ID], &created.Policy)
	}
	return change, nil
}
