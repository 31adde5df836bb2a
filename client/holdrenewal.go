package client

import (
	"context"
	"sync"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/lib/ctxtime"
)

// holdRenewalInterval paces further preflights while a submission has no answer. A payment that is sealed in time can
// be signed after an outage that outlasts its call, so its funds must stay held until its bytes expire.
const holdRenewalInterval = 3 * time.Second

// maxBlockhashValidity is that of 150 slow blocks.
const maxBlockhashValidity = 90 * time.Second

type holdKey struct {
	wallet    api.Address
	requestID string
}

// holdRenewals maps a holdKey to the *context.CancelFunc of its running renewal.
var holdRenewals sync.Map

// startHoldRenewal calls renewHold, which may be nil, every holdRenewalInterval. That ends with stop, with the client, and at
// the next renewal or the delivery of requestID.
func (w *Wallet) startHoldRenewal(requestID string, renewHold func(context.Context)) (stop func()) {
	if renewHold == nil {
		return func() {}
	}
	ctx, cancel := context.WithCancel(w.client.background)
	key := holdKey{w.address, requestID}
	if previous, isRunning := holdRenewals.Swap(key, &cancel); isRunning {
		(*previous.(*context.CancelFunc))()
	}
	go func() {
		defer holdRenewals.CompareAndDelete(key, &cancel)
		for ctxtime.Sleep(ctx, holdRenewalInterval) == nil {
			renewHold(ctx)
		}
	}()
	return cancel
}

func (w *Wallet) stopHoldRenewal(requestID string) {
	if cancel, isRunning := holdRenewals.Load(holdKey{w.address, requestID}); isRunning {
		(*cancel.(*context.CancelFunc))()
	}
}
