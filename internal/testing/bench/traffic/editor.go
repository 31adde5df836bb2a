package traffic

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/bench/faults"
	"github.com/cuvane/cuvane/internal/testing/bench/loadclient"
	"github.com/cuvane/cuvane/internal/testing/history"
)

const (
	// editWindow bounds the versions of one policy that are sent but not acknowledged.
	editWindow = 16
	// editSpacing makes it likely that versions on separate connections arrive in order.
	editSpacing    = 2 * time.Millisecond
	editRetryDelay = 10 * time.Millisecond
	// editTimeout is how long an editor goes without an acknowledgement before it gives up.
	editTimeout = 2 * time.Minute
)

// editor sends the versions of one policy with the go-back-N protocol. Waiting for each acknowledgement
// would limit a policy to about 7 edits a second at a 70 ms round trip. A version that overtakes its
// predecessor gets a 409; the editor then finishes its pass through the window and starts another. The successor of a
// frozen version needs the freeze_id of its acknowledgement, so the window ends at a frozen version.
type editor struct {
	generator   *Generator
	call        loadclient.Call
	acknowledge func(version uint64, received history.Time)
	lastVersion uint64 // used only by the dispatcher

	mutex        sync.Mutex
	acknowledged uint64
	freezeID     *api.Hash     // that of version acknowledged, or nil unless it is frozen
	pending      []pendingEdit // pending[i] has version acknowledged+1+i
	next         uint64        // the next version to send in this pass
	pass         int
	needsPass    bool
	isRunning    bool
	hasFailed    bool
	lastProgress time.Time
}

type pendingEdit struct {
	// encode returns the body, which names the freeze of the previous version unless freezeID is nil.
	encode   func(freezeID *api.Hash) ([]byte, error)
	isFrozen bool
	due      time.Time
}

func newEditor(g *Generator, owner *business, target string, acknowledge func(uint64, history.Time)) *editor {
	return &editor{generator: g, call: owner.newAdminCall(http.MethodPut, target), acknowledge: acknowledge, lastVersion: 1, acknowledged: 1}
}

func (e *editor) allocateVersion() uint64 {
	e.lastVersion++
	return e.lastVersion
}

// enqueue adds the policy whose version was allocated last.
func (e *editor) enqueue(ctx context.Context, edit pendingEdit) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.hasFailed {
		return
	}
	e.pending = append(e.pending, edit)
	if !e.isRunning {
		e.isRunning, e.lastProgress = true, time.Now()
		e.generator.followUps.Go(func() {
			for e.sendNext(ctx) && faults.SleepUntil(ctx, time.Now().Add(editSpacing)) == nil {
				continue
			}
		})
	}
}

// fail gives up on the policy. The caller holds mutex.
func (e *editor) fail(err error) {
	if !e.hasFailed {
		e.generator.reportError(fmt.Errorf("PUT %s after version %d: %w", e.call.Target, e.acknowledged, err))
	}
	e.hasFailed = true
}

// sendNext starts at most one call, and returns false once nothing is pending.
func (e *editor) sendNext(ctx context.Context) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.pending) > 0 && time.Since(e.lastProgress) > editTimeout {
		e.fail(fmt.Errorf("no acknowledgement in %s", editTimeout))
	}
	if len(e.pending) == 0 || e.hasFailed {
		e.isRunning = false
		return false
	}
	e.next = max(e.next, e.acknowledged+1)
	window := e.pending[:min(len(e.pending), editWindow)]
	if index := slices.IndexFunc(window, func(edit pendingEdit) bool { return edit.isFrozen }); index >= 0 {
		window = window[:index+1]
	}
	if e.next > e.acknowledged+uint64(len(window)) {
		if !e.needsPass {
			return true
		}
		e.next, e.pass, e.needsPass = e.acknowledged+1, e.pass+1, false
	}
	call, version, pass := e.call, e.next, e.pass
	var err error
	if call.Body, err = window[version-e.acknowledged-1].encode(e.freezeID); err != nil {
		e.fail(err)
		return true
	}
	e.next++
	e.generator.followUps.Go(func() {
		response, _ := e.generator.Client.Do(ctx, call)
		if response.Status != http.StatusOK {
			time.Sleep(editRetryDelay)
		}
		e.handleResponse(response, version, pass)
	})
	return true
}

// handleResponse gets the zero Response for a call that timed out.
func (e *editor) handleResponse(response loadclient.Response, version uint64, pass int) {
	if response.Status == http.StatusOK {
		e.acknowledge(version, e.generator.ConvertTime(response.Received))
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if version <= e.acknowledged {
		return
	}
	switch response.Status {
	case http.StatusOK:
		var inForce struct {
			FreezeID *api.Hash `json:"freeze_id"`
		}
		if err := json.Unmarshal(response.Body, &inForce); err != nil {
			e.fail(err)
		}
		e.freezeID = inForce.FreezeID
		for _, edit := range e.pending[:version-e.acknowledged] {
			e.generator.Samples.recordEdit(response.Received.Sub(edit.due))
		}
		e.pending, e.acknowledged, e.lastProgress = e.pending[version-e.acknowledged:], version, time.Now()
	case 0, http.StatusConflict, http.StatusTooManyRequests:
		e.needsPass = e.needsPass || pass == e.pass
	default:
		e.fail(response.ParseProblem())
	}
}
