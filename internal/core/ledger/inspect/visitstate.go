// Package inspect reads flushed states and exported records without a ledger, for audits, recoveries and a starting node.
package inspect

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"sync"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// A BusinessVisitor receives the history of one business, and what a state derives from that.
// Its methods are called in the order of their declarations.
type BusinessVisitor interface {
	// VisitAddress receives each wallet that has an address, without its policy and budget.
	VisitAddress(wallet *api.Wallet) error
	// VisitEvent receives each event, oldest first.
	VisitEvent(event *record.Event) error
	VisitPolicy(document *api.BusinessPolicy, isSuspended bool) error
	VisitPendingVote(changeID api.Hash, call *logformat.SignedCall) error
	// VisitOpenPayment also receives the state's log time.
	VisitOpenPayment(open *record.OpenPayment, now int64) error
	// VisitWallet receives each wallet without its budget.
	VisitWallet(wallet *api.Wallet) error
}

// A NewVisitor returns the visitor of a business. Nodes verify the signatures of its events up to lastUnverified at each read.
type NewVisitor func(businessID string, lastUnverified uint64) BusinessVisitor

// grantRecord is the part of a stored WithdrawalGrant that its change determines.
type grantRecord struct {
	key, withdrawal string
	expiresAt       int64
}

// A TaskGroup runs tasks, possibly at the same time. Wait returns the first error.
type TaskGroup interface {
	Go(task func() error)
	Wait() error
}

// stateCheck is the state of one task of VisitState.
type stateCheck struct {
	store            state.Store
	meta             record.Metadata
	authorizedGrants map[grantRecord]bool
	// keyCounts holds, by prefix, the number of keys that belong to the payments so far.
	keyCounts map[byte]int
	pins      []storedPin
}

// businessCheck is the task of one business.
type businessCheck struct {
	*stateCheck
	business *state.Business
	visitor  BusinessVisitor
	totals
}

// VisitState passes each business of a flushed state that may be forged to its own visitor, in a task of its own. It also
// fails for a business that a recovery's freeze would miss, and for authorized withdrawals, request keys, payload keys and
// totals that do not follow from the events and the open payments.
func VisitState(environment state.Environment, reader disk.Reader, tasks TaskGroup, newVisitor NewVisitor) error {
	c := newStateCheck(environment, reader)
	s, mutex := &c.store, new(sync.Mutex)
	s.Scan(s.MakeKey(state.PrefixBusinessCounters), nil, false, func(key, _ []byte) bool {
		businessID := string(key[1:])
		tasks.Go(func() error {
			task := newStateCheck(environment, reader)
			if err := task.visitBusiness(businessID, newVisitor); err != nil {
				return fmt.Errorf("business %.160q: %w", businessID, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			maps.Copy(c.authorizedGrants, task.authorizedGrants)
			c.pins = append(c.pins, task.pins...)
			for prefix, count := range task.keyCounts {
				c.keyCounts[prefix] += count
			}
			return nil
		})
		return true
	})
	if err := cmp.Or(s.Err, tasks.Wait()); err != nil {
		return err
	}
	return cmp.Or(c.scanKeys(s.MakeKey(state.PrefixWithdrawalGrant), c.checkGrant),
		c.checkKeyCount(state.PrefixRequestID, "request IDs"), c.checkKeyCount(state.PrefixPayload, "transactions"),
		c.checkKeyCount(state.PrefixOpenPayment, "open payments"), c.checkRounds())
}

func newStateCheck(environment state.Environment, reader disk.Reader) *stateCheck {
	c := &stateCheck{
		store:            state.NewStore(reader, environment, state.NewCacheBudget(api.MaxPageSize*state.CacheUnitSize)),
		authorizedGrants: make(map[grantRecord]bool), keyCounts: make(map[byte]int),
	}
	c.meta = c.store.LoadMetadata()
	return c
}

// scanKeys visits the keys with prefix, up to the first error. An error of the store wins, because it makes objects look missing.
func (c *stateCheck) scanKeys(prefix []byte, visit func(key, value []byte) error) (err error) {
	c.store.Scan(prefix, nil, false, func(key, value []byte) bool {
		err = visit(key, value)
		c.store.TrimCaches()
		return cmp.Or(c.store.Err, err) == nil
	})
	return cmp.Or(c.store.Err, err)
}

func newGrantRecord(key []byte, withdrawal *api.Withdrawal, expiresAt int64) grantRecord {
	return grantRecord{string(key), string(policy.AppendWithdrawal(nil, withdrawal)), expiresAt}
}

func (c *stateCheck) checkGrant(key, value []byte) error {
	var grant record.WithdrawalGrant
	if c.store.DecodeValue(key, value, grant.Read) && !c.authorizedGrants[newGrantRecord(key, grant.Withdrawal, grant.ExpiresAt)] {
		return fmt.Errorf("no change authorizes the withdrawal to %s", grant.Withdrawal.Payee)
	}
	return nil
}

func (c *stateCheck) checkKeyCount(prefix byte, description string) error {
	count := 0
	err := c.scanKeys(c.store.MakeKey(prefix), func(_, _ []byte) error {
		count++
		return nil
	})
	if err == nil && count != c.keyCounts[prefix] {
		return fmt.Errorf("the index of %s has %d keys, expected %d from the businesses' payments", description, count, c.keyCounts[prefix])
	}
	return err
}

func (c *stateCheck) visitBusiness(businessID string, newVisitor NewVisitor) error {
	b := c.store.LoadBusiness(businessID)
	if b == nil {
		return c.store.Err
	}
	//guard:reject I1 sim.TestRecoveryImportsNoForgedPolicy only=numbered.ID
	if numbered := c.store.LoadBusinessByNumber(b.Number); numbered == nil || numbered.ID != b.ID || b.Number-1 >= c.meta.BusinessCount {
		return fmt.Errorf("its number %d is not one of its own from 1 to %d", b.Number, c.meta.BusinessCount)
	}
	lastUnverified := c.store.FindLastUnverifiedEvent(b, c.meta.Version)
	check := &businessCheck{c, b, newVisitor(b.ID, lastUnverified), newTotals(lastUnverified)}
	for _, step := range []func() error{
		check.visitAddresses, check.visitEvents, check.visitPolicyAndVotes, check.visitOpenPayments, check.visitWallets, check.checkBusinessTotal,
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func (c *businessCheck) scanWallets(visit func(id string) error) error {
	prefix := c.store.MakeBusinessKey(state.PrefixWallet, c.business.Number)
	return c.scanKeys(prefix, func(key, _ []byte) error { return visit(string(key[len(prefix):])) })
}

func (c *businessCheck) visitAddresses() error {
	return c.scanWallets(func(id string) error {
		stored, _ := c.store.LoadWalletRecord(state.WalletKey{BusinessNumber: c.business.Number, ID: id})
		if !stored.IsReady() {
			return nil
		}
		wallet := c.store.DescribeWalletRecord(id, &stored)
		// An abandoned wallet retains no batch, but the one that generated its key keeps the operators' signatures.
		if origin := c.store.LoadKeyBatch(stored.Key.Batch); origin != nil && origin.IsAbandoned() && stored.Key.Index < len(origin.PublicKeys) {
			wallet.Proof = origin.MakeProof(stored.Key.Index)
		}
		return c.visitor.VisitAddress(&wallet)
	})
}

func (c *businessCheck) visitWallets() error {
	return c.scanWallets(func(id string) error {
		w := c.store.LoadWallet(c.business, id)
		if w == nil {
			return c.store.Err
		}
		wallet := c.store.DescribeWalletRecord(id, &w.WalletRecord)
		wallet.Policy = w.Policy.WalletPolicy
		return cmp.Or(c.visitor.VisitWallet(&wallet), c.checkWalletTotals(w))
	})
}

func (c *businessCheck) visitPolicyAndVotes() error {
	if err := c.visitor.VisitPolicy(c.business.Policy.BusinessPolicy, c.business.Suspension.IsSuspended); err != nil {
		return err
	}
	for _, pending := range c.business.Proposals {
		var change record.Change
		c.store.DecodeRequired(c.store.MakeProposalKey(c.business.Number, pending.ID), change.Read)
		for i := range change.Calls {
			if err := c.visitor.VisitPendingVote(pending.ID, &change.Calls[i]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *businessCheck) visitEvents() error {
	s, b := &c.store, c.business
	head := api.AuditHead{Hash: record.StartEventChain(s.ClusterID, b.ID)}
	err := c.scanKeys(s.MakeBusinessKey(state.PrefixEvent, b.Number), func(key, value []byte) error {
		head = api.AuditHead{Count: head.Count + 1, Hash: record.ExtendEventChain(head.Hash, value)}
		if !bytes.Equal(key, s.MakeSerialKey(state.PrefixEvent, b.Number, head.Count)) {
			return fmt.Errorf("event %d is missing", head.Count)
		}
		if err := c.visitEvent(head.Count, bytes.Clone(value)); err != nil {
			return fmt.Errorf("event %d: %w", head.Count, err)
		}
		return nil
	})
	c.addLostCharges()
	if err == nil && head != b.GetAuditHead() {
		return fmt.Errorf("its %d events have hash %s, expected %d events and hash %s", head.Count, head.Hash, b.EventCount, b.EventHead)
	}
	return err
}

func (c *businessCheck) visitEvent(sequence uint64, encoded []byte) error {
	event, err := record.DecodeEvent(encoded)
	if err != nil {
		return err
	}
	if event.Time > c.meta.Head.Time {
		return errors.New("its time is after the state's log time")
	}
	switch err := c.visitor.VisitEvent(event); {
	case err != nil:
		return err
	case event.Payment != nil && event.Payment.Status.IsFinal():
		return c.checkFinalPayment(sequence, event)
	case event.Change != nil:
		c.countChange(event)
	}
	return nil
}
