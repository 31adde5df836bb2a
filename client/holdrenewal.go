package client

import (
	"context"
	"sync"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/lib/ctxtime"
)

const (
	// holdRenewalInterval paces the renewals of a relay's hold while a submission has no answer. A payment that is sealed in
	// time can be signed after an outage, so its funds must stay held until then.
	holdRenewalInterval = 3 * time.Second
	// maxAbandonedHolds bounds the holds that outlast their calls. The earliest stay, because a call that began during an
	// outage cannot have been sealed.
	maxAbandonedHolds = 256
	// sealMargin allows for an error in the estimate of the cluster's time.
	sealMargin = 2 * time.Second
	// maxBlockhashLifetime exceeds the time in which Solana accepts a blockhash, even at 600 ms a block.
	maxBlockhashLifetime = 90 * time.Second
)

// startHoldRenewal calls renewHold, which may be nil, every holdRenewalInterval until stop is called.
func startHoldRenewal(ctx context.Context, renewHold func(context.Context)) (stop context.CancelFunc) {
	if renewHold == nil {
		return func() {}
	}
	ctx, stop = context.WithCancel(ctx)
	go func() {
		for ctxtime.Sleep(ctx, holdRenewalInterval) == nil {
			renewHold(ctx)
		}
	}()
	return stop
}

type holdKey struct {
	wallet    api.Address
	requestID string
}

// abandonedHolds has the renewals of the payments whose calls have ended before the cluster's verdict.
type abandonedHolds struct {
	mutex     sync.Mutex
	stopByKey map[holdKey]*context.CancelFunc
}

// startRenewal runs renew in the background for at most timeout, in place of an earlier renewal of key.
func (h *abandonedHolds) startRenewal(ctx context.Context, key holdKey, timeout time.Duration, renew func(context.Context)) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if stopEarlier := h.stopByKey[key]; stopEarlier != nil {
		(*stopEarlier)()
	} else if len(h.stopByKey) >= maxAbandonedHolds {
		return
	}
	ctx, stop := context.WithTimeout(ctx, timeout)
	h.stopByKey[key] = &stop
	go func() {
		defer stop()
		renew(ctx)
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if h.stopByKey[key] == &stop {
			delete(h.stopByKey, key)
		}
	}()
}

// keepFundsHeld has relay hold the funds of a payment that may be signed although its call has ended. That lasts until the
// payment is delivered or its bytes expire, or until the cluster shows that it has not sealed them in time.
func (w *Wallet) keepFundsHeld(relay *Relay, request api.PreflightRequest) {
	timeout, sealDeadline := defaultAuthorizationValidity, time.Now().Add(preflightLifetime+sealMargin)
	if w.address.Chain == api.ChainSolana {
		timeout = maxBlockhashLifetime
	}
	relay.abandonedHolds.startRenewal(w.client.background, holdKey{w.address, request.RequestID}, timeout, func(ctx context.Context) {
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		startHoldRenewal(ctx, func(ctx context.Context) {
			if isFailedPreflight(w.callRelay(ctx, relay, "v1/holds", &request.Wallet, &request, new(struct{}))) {
				stop()
			}
		})
		if ctxtime.Sleep(ctx, time.Until(sealDeadline)) != nil {
			return
		}
		// The call may have repeated a payment that was signed long before.
		if payment := w.waitForVerdict(ctx, request.RequestID); payment != nil && payment.Status == api.StatusSigned {
			_ = ctxtime.Sleep(ctx, payment.DecidedAt.Add(timeout).Sub(w.client.clusterClock.estimateTime()))
		}
	})
}

// waitForVerdict reads a payment through any outage until it is not signing. It returns nil if there is none, or if ctx ends.
func (w *Wallet) waitForVerdict(ctx context.Context, requestID string) *api.Payment {
	for {
		switch payment, err := w.GetPayment(ctx, requestID, 0); {
		case getProblemCode(err) == api.ProblemNotFound, getProblemCode(err) == api.ProblemForbidden:
			return nil
		case err == nil && payment.Status != api.StatusSigning:
			return payment
		case ctxtime.Sleep(ctx, holdRenewalInterval) != nil:
			return nil
		}
	}
}
