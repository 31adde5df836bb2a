package server

import (
	"math"
	"runtime"
	"sync"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/intake"
	"github.com/cuvane/cuvane/internal/crypto/zip215"
)

const (
	// verificationBatchSize is the number of signatures from which a larger batch is no cheaper for each.
	verificationBatchSize = 64
	// maxVerificationWait leaves a call that has waited for so long the time to run.
	maxVerificationWait = callTimeout / 2
)

// verifier is the queue of the calls whose signature this node has not checked. Connections take turns, and at most half
// of the cores verify. A goroutine for each call would compete with the shards' event loops, and so move their leaders.
// The memoryBudgets and the limits on calls bound its length. Its zero value is ready for use.
type verifier struct {
	mutex       sync.Mutex
	queue       intake.Queue[*verification]
	workerCount int
	// nextExpiryAt is when the queue is next searched for calls that have waited for maxVerificationWait.
	nextExpiryAt time.Time
}

type verification struct {
	item      intake.Item[*verification]
	call      *call
	expiresAt time.Time
	// checkNeeded returns an error if the call need not be verified any more. It may be nil.
	checkNeeded  func() error
	handleResult func(error)
}

// startVerification passes handleResult nil, intake.ErrBadSignature, intake.ErrOverloaded or the error of checkNeeded,
// on another goroutine. handleResult must not block, and c must not change before it is called.
func (s *Server) startVerification(c *call, checkNeeded func() error, handleResult func(error)) {
	if c.hasLargeBody() { // Its hash would delay a batch, and costs no more than its transfer did.
		go func() { handleResult(convertVerdict(s.isAuthentic(c))) }()
		return
	}
	pending := &verification{call: c, expiresAt: time.Now().Add(maxVerificationWait), checkNeeded: checkNeeded, handleResult: handleResult}
	group := uint64(c.source.Node) << 1
	if c.isRead { // However many connections read, commands get half of the turns.
		group++
	}
	pending.item = intake.Item[*verification]{Value: pending, Path: intake.Path{group, uint64(c.source.Connection), uint64(c.routeIndex)}, Cost: 1}
	v := &s.verifier
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.queue.Push(&pending.item, 0)
	if waitingCount, _ := v.queue.GetCosts(); waitingCount > v.workerCount*verificationBatchSize && v.workerCount < max(1, runtime.GOMAXPROCS(0)/2) {
		v.workerCount++
		go s.runVerifier()
	}
}

// verifyCall is startVerification for a goroutine that waits. A call is verified only once.
func (s *Server) verifyCall(c *call, checkNeeded func() error) error {
	if c.isVerified {
		return nil
	}
	results := make(chan error, 1)
	s.startVerification(c, checkNeeded, func(err error) { results <- err })
	err := <-results
	c.isVerified = err == nil
	return err
}

func convertVerdict(isValid bool) error {
	//guard:reject I1 TestForgedReadIsRejected
	if !isValid {
		return intake.ErrBadSignature
	}
	return nil
}

func (s *Server) runVerifier() {
	for {
		batch, expired, isRunning := s.verifier.takeBatch()
		for _, item := range expired {
			item.Value.handleResult(intake.ErrOverloaded)
		}
		if !isRunning {
			return
		}
		s.verifyBatch(batch)
		runtime.Gosched() // The calls of this batch run before those of the next.
	}
}

// takeBatch ends the worker if the queue is empty.
func (v *verifier) takeBatch() (batch []*verification, expired []*intake.Item[*verification], isRunning bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if now := time.Now(); !now.Before(v.nextExpiryAt) {
		v.nextExpiryAt = now.Add(maxVerificationWait / 8)
		expired = v.queue.RemoveWaiting(func(pending *verification) bool { return !now.Before(pending.expiresAt) })
	}
	for len(batch) < verificationBatchSize {
		item := v.queue.Take(math.MaxInt, intake.Shares{1, 1, 1})
		if item == nil {
			break
		}
		v.queue.Release(item)
		batch = append(batch, item.Value)
	}
	if len(batch) == 0 {
		v.workerCount--
	}
	return batch, expired, len(batch) > 0
}

func (s *Server) verifyBatch(batch []*verification) {
	items, batched := make([]zip215.Item, 0, len(batch)), batch[:0]
	for _, pending := range batch {
		if pending.checkNeeded != nil {
			if err := pending.checkNeeded(); err != nil {
				pending.handleResult(err)
				continue
			}
		}
		if c := pending.call; len(c.passkeyProof) > 0 {
			pending.handleResult(convertVerdict(s.isAuthentic(c)))
		} else {
			items, batched = append(items, zip215.Item{PublicKey: c.key, Message: s.buildSigningText(c), Signature: c.signature}), append(batched, pending)
		}
	}
	isValid := make([]bool, len(items))
	zip215.VerifyBatch(items, isValid)
	for i, pending := range batched {
		pending.handleResult(convertVerdict(isValid[i]))
	}
}

func (s *Server) buildSigningText(c *call) []byte {
	return api.AppendSigningText(make([]byte, 0, 256+len(c.target)), s.clusterID, c.method, c.target, c.timestamp, c.body)
}

// isAuthentic checks c's signature without a turn.
func (s *Server) isAuthentic(c *call) bool { return s.verifySignature(c, s.buildSigningText(c)) }
