package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// A BusinessVisitor receives what the admins of one business have signed, and what a state derives from that.
// Its methods are called in the order of their declarations.
type BusinessVisitor interface {
	// VisitChange receives each change that took effect, oldest first.
	VisitChange(event *Event) error
	VisitPolicy(document *api.BusinessPolicy) error
	VisitPendingVote(changeID api.Hash, call *logformat.SignedCall) error
	// VisitWallet receives each wallet without its budget.
	VisitWallet(wallet *api.Wallet) error
}

// grantRecord is the part of a stored withdrawalGrant that its change determines.
type grantRecord struct {
	key, withdrawal string
	expiresAt       int64
}

// VisitState passes each business of a flushed state that may be forged to its own visitor, up to the first error. It also
// fails for a business that a recovery's freeze would miss, and for an authorized withdrawal that no change holds.
func VisitState(
	manifest *cluster.Manifest, shard cluster.Shard, chains map[api.Chain]chain.Chain, reader disk.Reader, newVisitor func(businessID string) BusinessVisitor,
) (err error) {
	s := newStore(reader, environment{manifest, manifest.ComputeClusterID(), shard, chains}, NewCacheBudget(api.MaxPageSize*cacheUnitSize))
	businessCount := s.loadMetadata().businessCount
	authorizedGrants := make(map[grantRecord]bool)
	s.scan(s.makeKey(prefixBusinessCounters), nil, false, func(key, _ []byte) bool {
		if b := s.loadBusiness(string(key[1:])); b != nil {
			if err = s.visitBusiness(b, businessCount, newVisitor(b.id), authorizedGrants); err != nil {
				err = fmt.Errorf("business %.160q: %w", b.id, err)
			}
		}
		s.trimCaches()
		return cmp.Or(s.err, err) == nil
	})
	s.scan(s.makeKey(prefixWithdrawalGrant), nil, false, func(key, value []byte) bool {
		var grant withdrawalGrant
		if err == nil && s.decodeValue(key, value, grant.read) && !authorizedGrants[newGrantRecord(key, grant.withdrawal, grant.expiresAt)] {
			err = fmt.Errorf("no change authorizes the withdrawal to %s", grant.withdrawal.Payee)
		}
		return cmp.Or(s.err, err) == nil
	})
	return cmp.Or(s.err, err)
}

func newGrantRecord(key []byte, withdrawal *api.Withdrawal, expiresAt int64) grantRecord {
	return grantRecord{string(key), string(policy.AppendWithdrawal(nil, withdrawal)), expiresAt}
}

func (s *store) visitBusiness(b *business, businessCount uint32, visitor BusinessVisitor, authorizedGrants map[grantRecord]bool) (err error) {
	//guard:reject I1 sim.TestRecoveryImportsNoForgedPolicy only=numbered.id
	if numbered := s.loadBusinessByNumber(b.number); numbered == nil || numbered.id != b.id || b.number-1 >= businessCount {
		return fmt.Errorf("its number %d is not one of its own from 1 to %d", b.number, businessCount)
	}
	if err := s.visitChanges(b, visitor, authorizedGrants); err != nil {
		return err
	}
	if err := visitor.VisitPolicy(b.policy.BusinessPolicy); err != nil {
		return err
	}
	for _, pending := range b.proposals {
		var change ChangeRecord
		s.decodeRequired(s.makeProposalKey(b.number, pending.id), change.read)
		for i := range change.Calls {
			if err := visitor.VisitPendingVote(pending.id, &change.Calls[i]); err != nil {
				return err
			}
		}
	}
	prefix := s.makeBusinessKey(prefixWallet, b.number)
	s.scan(prefix, nil, false, func(key, _ []byte) bool {
		if w := s.loadWallet(b, string(key[len(prefix):])); w != nil {
			wallet := s.describeWalletRecord(w.id, &w.walletRecord)
			wallet.Policy = w.policy.WalletPolicy
			err = visitor.VisitWallet(&wallet)
		}
		s.trimCaches()
		return cmp.Or(s.err, err) == nil
	})
	return err
}

func (s *store) visitChanges(b *business, visitor BusinessVisitor, authorizedGrants map[grantRecord]bool) error {
	var sequences []uint64
	for sequence := b.lastChange; sequence != 0; {
		event, _ := s.loadEvent(b, sequence)
		if event == nil || event.Change == nil || event.links.inBusiness >= sequence {
			return fmt.Errorf("event %d does not belong in the list of changes", sequence)
		}
		sequences, sequence = append(sequences, sequence), event.links.inBusiness
	}
	for _, sequence := range slices.Backward(sequences) {
		event, _ := s.loadEvent(b, sequence)
		if event == nil {
			return s.err
		}
		if err := visitor.VisitChange(event); err != nil {
			return fmt.Errorf("event %d: %w", sequence, err)
		}
		if event.Change.Kind == api.ChangeWithdrawal {
			change := s.describeChange(event.Change, event.Time)
			key := makeWalletIndexKey(prefixWithdrawalGrant, walletKey{b.number, change.Wallet}, change.RequestID)
			authorizedGrants[newGrantRecord(key[:], change.Withdrawal, event.Time+api.WithdrawalLifetime.Milliseconds())] = true
		}
	}
	return nil
}
