package x402

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
)

// hold is the amount of a purchase from its check of the funds until the seller has answered.
type hold struct {
	amount         api.Amount
	hasPassedCheck atomic.Bool
	released       chan struct{}
}

// holdSet has the holds of one [Client]. Its zero value is empty.
type holdSet struct {
	mutex sync.Mutex
	holds map[*hold]struct{}
	total api.Amount
}

// addHold also returns the sum of the earlier holds. The caller reads the balance afterwards, so each other purchase is in
// that sum, is in the balance, or counts this one.
func (s *holdSet) addHold(amount api.Amount) (_ *hold, earlierAmount api.Amount) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.holds == nil {
		s.holds = map[*hold]struct{}{}
	}
	added := &hold{amount: amount, released: make(chan struct{})}
	s.holds[added], earlierAmount = struct{}{}, s.total
	s.total += amount
	return added, earlierAmount
}

// releaseHold ignores nil and a hold that is already released.
func (s *holdSet) releaseHold(released *hold) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, isHeld := s.holds[released]; isHeld {
		delete(s.holds, released)
		s.total -= released.amount
		close(released.released)
	}
}

func (s *holdSet) listHolds() []*hold {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.holds))
}

// obstacleError reports an offer whose transfer would fail on the chain, for a purchase that has no payment.
type obstacleError struct{ error }

// startCheckedPayment is [client.Wallet.StartPayment] after a check of the funds. If other purchases hold them, it waits for
// those and checks again, because the balance may already show some of them, and others may fail.
func (e *exchange) startCheckedPayment(ctx context.Context, selected *offer) (*api.Payment, error) {
	for {
		var earlierAmount api.Amount
		e.hold, earlierAmount = e.holds.addHold(selected.intent.Amount)
		builder := &checkedBuilder{builder: selected.builder, check: func(ctx context.Context) error {
			err := e.checkFunds(ctx, selected.intent, earlierAmount)
			e.hold.hasPassedCheck.Store(err == nil)
			return err
		}}
		payment, err := e.Wallet.StartPayment(ctx, e.purchase.ID, selected.intent, builder)
		if err != nil || payment.Status != api.StatusSigned {
			e.holds.releaseHold(e.hold)
		}
		if !errors.Is(err, client.ErrFundsAreHeld) {
			return payment, err
		}
		for _, other := range e.holds.listHolds() {
			select {
			case <-other.released:
			case <-ctx.Done():
				return nil, errors.Join(client.ErrFundsAreHeld, ctx.Err())
			}
		}
	}
}

// checkFunds passes a purchase that is already sealed, whose own payment may have spent the funds.
func (e *exchange) checkFunds(ctx context.Context, intent api.Intent, earlierAmount api.Amount) error {
	var obstacle error
	if e.CheckFunds != nil {
		obstacle = e.CheckFunds(ctx, e.purchase.ID, intent)
	} else {
		obstacle = e.Wallet.CheckFunds(ctx, client.FundsSource{RPCURL: e.RPCURL, Relay: e.Relay}, e.purchase.ID, intent, earlierAmount)
	}
	areFundsHeld := errors.Is(obstacle, client.ErrFundsAreHeld)
	// If no purchase is earlier or has passed, the relay is busy or holds payments that this client cannot wait for.
	hasPassed := func(other *hold) bool { return other.hasPassedCheck.Load() }
	if obstacle == nil || areFundsHeld && earlierAmount == 0 && !slices.ContainsFunc(e.holds.listHolds(), hasPassed) {
		return nil
	}
	switch stored, err := e.readStoredPayment(ctx); {
	case err != nil || stored != nil && (stored.Status.IsFinal() || stored.Status == api.StatusSigning):
		return err
	case areFundsHeld:
		return obstacle
	case stored != nil: // The open payment excludes every other offer.
		return &NoPayableOfferError{Reasons: []string{obstacle.Error()}}
	}
	return obstacleError{obstacle}
}

// checkedBuilder returns its first bytes only if check passes.
type checkedBuilder struct {
	builder   client.TransactionBuilder
	check     func(context.Context) error
	isChecked bool
}

// BuildTransaction overlaps the check with a Solana builder's own reads. An authorization needs none, and its validity starts at its build.
func (b *checkedBuilder) BuildTransaction(ctx context.Context, wallet api.Address, requestID string, intent api.Intent) ([]byte, error) {
	result := make(chan error, 1)
	switch {
	case b.isChecked:
		result <- nil
	case wallet.Chain == api.ChainBase:
		result <- b.check(ctx)
	default:
		go func() { result <- b.check(ctx) }()
	}
	b.isChecked = true
	transaction, err := b.builder.BuildTransaction(ctx, wallet, requestID, intent)
	if obstacle := <-result; err == nil && obstacle != nil {
		return nil, obstacle
	}
	return transaction, err
}
