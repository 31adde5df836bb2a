package console

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"net/http"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/passkey"
	"github.com/cuvane/cuvane/internal/lib/ctxtime"
)

const (
	freezeRetryDelay    = time.Second
	maxKnownCallers     = 10_000
	maxRetriesPerCaller = 100
)

// problemCopyRejected is the console's code for a rejected freeze of which another copy may have taken effect. The page does not repeat it.
const problemCopyRejected api.ProblemCode = "copy_rejected"

// A freezeRetrier repeats unanswered freezes until ctx ends, whether or not their page stays open.
type freezeRetrier struct {
	ctx   context.Context
	mutex sync.Mutex
	// activeByCaller has only keys whose role the cluster has confirmed, because anyone can make a passkey.
	activeByCaller *lru.Cache[api.Key, map[freezeCall]bool]
	// activeOfUnknownCallers is shared by all other keys. After a restart during an outage, no role can be confirmed.
	activeOfUnknownCallers map[freezeCall]bool
}

type freezeCall struct{ business, wallet, id string }

func newFreezeRetrier(ctx context.Context) *freezeRetrier {
	cache, _ := lru.New[api.Key, map[freezeCall]bool](maxKnownCallers) // It fails only without a positive size.
	return &freezeRetrier{ctx: ctx, activeByCaller: cache, activeOfUnknownCallers: make(map[freezeCall]bool)}
}

func (r *freezeRetrier) addCaller(key api.Key) {
	r.activeByCaller.ContainsOrAdd(key, make(map[freezeCall]bool))
}

// sendFreeze returns the result of send. If that is no verdict, it repeats send in the background.
func (r *freezeRetrier) sendFreeze(ctx context.Context, key api.Key, call freezeCall, send func(context.Context) error) error {
	err := send(ctx)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	active, isKnown := r.activeByCaller.Get(key)
	if !isKnown {
		active = r.activeOfUnknownCallers
	}
	if lacksVerdict(err) && !active[call] && len(active) < maxRetriesPerCaller {
		active[call] = true
		go func() {
			r.repeatFreeze(send)
			r.mutex.Lock()
			defer r.mutex.Unlock()
			delete(active, call)
		}()
	}
	return err
}

func (r *freezeRetrier) repeatFreeze(send func(context.Context) error) {
	ctx, cancel := context.WithTimeout(r.ctx, passkey.MaxRenewalAge)
	defer cancel()
	for ctxtime.Sleep(ctx, freezeRetryDelay) == nil {
		if !lacksVerdict(send(ctx)) {
			return
		}
	}
}

// lacksVerdict reports whether a call ended with err before the cluster had answered it.
func lacksVerdict(err error) bool {
	return errors.Is(err, client.ErrUnavailable) || errors.Is(err, context.Canceled)
}

// freezePolicy derives the freeze's key from the page's random call_id, so that every attempt and every host has the same one.
func (c *caller) freezePolicy(request *http.Request) (any, error) {
	wallet, err := getWalletFilter(request)
	if err != nil {
		return nil, err
	}
	call := freezeCall{c.Business, wallet, request.URL.Query().Get(api.CallIDParameter)}
	if err := api.CheckID(api.CallIDParameter, call.id); err != nil {
		return nil, newInvalidRequest(err)
	}
	seed := sha256.Sum256([]byte(call.id))
	sender := c.Client.WithFreezeCallKey(client.PrivateKey(ed25519.NewKeyFromSeed(seed[:])))
	err = c.freezes.sendFreeze(request.Context(), sender.PublicKey(), call, func(ctx context.Context) (err error) {
		if wallet == "" {
			_, err = sender.FreezeBusiness(ctx, c.Business)
		} else {
			_, err = sender.FreezeWallet(ctx, c.Business, wallet)
		}
		return err
	})
	if errors.Is(err, client.ErrOutcomeUnknown) && !lacksVerdict(err) {
		detail := "The cluster rejected a repetition, as it does if the admins have lifted this freeze: " + err.Error()
		err = &api.Problem{Status: http.StatusConflict, Code: problemCopyRejected, Detail: detail}
	}
	return voteResult{}, err
}
