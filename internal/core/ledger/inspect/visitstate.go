// Package inspect reads flushed states and exported records without a ledger, for audits, recoveries and a starting node.
package inspect

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// A BusinessVisitor receives what the admins of one business have signed, and what a state derives from that.
// Its methods are called in the order of their declarations.
type BusinessVisitor interface {
	// VisitChange receives each change that took effect, oldest first.
	VisitChange(event *record.Event) error
	VisitPolicy(document *api.BusinessPolicy) error
	VisitPendingVote(changeID api.Hash, call *logformat.SignedCall) error
	// VisitWallet receives each wallet without its budget.
	VisitWallet(wallet *api.Wallet) error
}

// grantRecord is the part of a stored WithdrawalGrant that its change determines.
type grantRecord struct {
	key, withdrawal string
	expiresAt       int64
}

// VisitState passes each business of a flushed state that may be forged to its own visitor, up to the first error. It also
// fails for a business that a recovery's freeze would miss, and for an authorized withdrawal that no change holds.
func VisitState(
	manifest *cluster.Manifest, shard cluster.Shard, chains map[api.Chain]chain.Chain, reader disk.Reader, newVisitor func(businessID string) BusinessVisitor,
) (err error) {
	s := state.NewStore(reader, state.Environment{Manifest: manifest, ClusterID: manifest.ComputeClusterID(), Shard: shard, Chains: chains}, state.NewCacheBudget(api.MaxPageSize*state.CacheUnitSize))
	businessCount := s.LoadMetadata().BusinessCount
	authorizedGrants := make(map[grantRecord]bool)
	s.Scan(s.MakeKey(state.PrefixBusinessCounters), nil, false, func(key, _ []byte) bool {
		if b := s.LoadBusiness(string(key[1:])); b != nil {
			if err = visitBusiness(&s, b, businessCount, newVisitor(b.ID), authorizedGrants); err != nil {
				err = fmt.Errorf("business %.160q: %w", b.ID, err)
			}
		}
		s.TrimCaches()
		return cmp.Or(s.Err, err) == nil
	})
	s.Scan(s.MakeKey(state.PrefixWithdrawalGrant), nil, false, func(key, value []byte) bool {
		var grant record.WithdrawalGrant
		if err == nil && s.DecodeValue(key, value, grant.Read) && !authorizedGrants[newGrantRecord(key, grant.Withdrawal, grant.ExpiresAt)] {
			err = fmt.Errorf("no change authorizes the withdrawal to %s", grant.Withdrawal.Payee)
		}
		return cmp.Or(s.Err, err) == nil
	})
	return cmp.Or(s.Err, err)
}

func newGrantRecord(key []byte, withdrawal *api.Withdrawal, expiresAt int64) grantRecord {
	return grantRecord{string(key), string(policy.AppendWithdrawal(nil, withdrawal)), expiresAt}
}

func visitBusiness(s *state.Store, b *state.Business, businessCount uint32, visitor BusinessVisitor, authorizedGrants map[grantRecord]bool) (err error) {
	//guard:reject I1 sim.TestRecoveryImportsNoForgedPolicy only=numbered.ID
	if numbered := s.LoadBusinessByNumber(b.Number); numbered == nil || numbered.ID != b.ID || b.Number-1 >= businessCount {
		return fmt.Errorf("its number %d is not one of its own from 1 to %d", b.Number, businessCount)
	}
	if err := visitChanges(s, b, visitor, authorizedGrants); err != nil {
		return err
	}
	if err := visitor.VisitPolicy(b.Policy.BusinessPolicy); err != nil {
		return err
	}
	for _, pending := range b.Proposals {
		var change record.Change
		s.DecodeRequired(s.MakeProposalKey(b.Number, pending.ID), change.Read)
		for i := range change.Calls {
			if err := visitor.VisitPendingVote(pending.ID, &change.Calls[i]); err != nil {
				return err
			}
		}
	}
	prefix := s.MakeBusinessKey(state.PrefixWallet, b.Number)
	s.Scan(prefix, nil, false, func(key, _ []byte) bool {
		if w := s.LoadWallet(b, string(key[len(prefix):])); w != nil {
			wallet := s.DescribeWalletRecord(w.ID, &w.WalletRecord)
			wallet.Policy = w.Policy.WalletPolicy
			err = visitor.VisitWallet(&wallet)
		}
		s.TrimCaches()
		return cmp.Or(s.Err, err) == nil
	})
	return err
}

func visitChanges(s *state.Store, b *state.Business, visitor BusinessVisitor, authorizedGrants map[grantRecord]bool) error {
	var sequences []uint64
	for sequence := b.LastChange; sequence != 0; {
		event, _ := s.LoadEvent(b, sequence)
		if event == nil || event.Change == nil || event.Links.InBusiness >= sequence {
			return fmt.Errorf("event %d does not belong in the list of changes", sequence)
		}
		sequences, sequence = append(sequences, sequence), event.Links.InBusiness
	}
	for _, sequence := range slices.Backward(sequences) {
		event, _ := s.LoadEvent(b, sequence)
		if event == nil {
			return s.Err
		}
		if err := visitor.VisitChange(event); err != nil {
			return fmt.Errorf("event %d: %w", sequence, err)
		}
		if event.Change.Kind == api.ChangeWithdrawal {
			change := s.DescribeChange(event.Change, event.Time)
			key := state.MakeWalletIndexKey(state.PrefixWithdrawalGrant, state.WalletKey{BusinessNumber: b.Number, ID: change.Wallet}, change.RequestID)
			authorizedGrants[newGrantRecord(key[:], change.Withdrawal, event.Time+api.WithdrawalLifetime.Milliseconds())] = true
		}
	}
	return nil
}
