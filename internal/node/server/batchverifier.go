package server

import (
	"bytes"
	"runtime"
	"sync"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/crypto/zip215"
)

// verificationBatchSize is the size from which a larger batch saves nothing.
const verificationBatchSize = 64

// batchVerifier verifies the signatures of concurrent calls together. Its zero value is ready for use.
type batchVerifier struct {
	mutex sync.Mutex
	// open is the batch that accepts further signatures, if any.
	open *verificationBatch
}

type verificationBatch struct {
	items   []zip215.Item
	isValid [verificationBatchSize]bool
	done    chan struct{}
}

// verify makes the first caller of a batch verify it, after the other runnable goroutines could join it.
// Batches therefore grow with the load on the CPUs, and an idle node adds no delay.
func (v *batchVerifier) verify(item zip215.Item) bool {
	v.mutex.Lock()
	if v.open == nil {
		v.open = &verificationBatch{done: make(chan struct{})}
	}
	batch, index := v.open, len(v.open.items)
	if batch.items = append(batch.items, item); len(batch.items) == verificationBatchSize {
		v.open = nil
	}
	v.mutex.Unlock()
	if index == 0 {
		runtime.Gosched()
		v.mutex.Lock()
		if v.open == batch {
			v.open = nil
		}
		v.mutex.Unlock()
		zip215.VerifyBatch(batch.items, batch.isValid[:])
		close(batch.done)
	}
	<-batch.done
	return batch.isValid[index]
}

// verifyInBatch is isAuthentic at a fraction of its cost, if many calls use it at once.
func (s *Server) verifyInBatch(c *call) bool {
	if !c.isVerified {
		c.messageBuffer = api.AppendSigningText(c.messageBuffer[:0], s.clusterID, c.method, c.target, c.timestamp, c.body)
		c.isVerified = s.verifier.verify(zip215.Item{PublicKey: c.key, Message: c.messageBuffer, Signature: c.signature})
	}
	return c.isVerified
}

// isVerifiedInBatch reports whether verifyInBatch has verified the signing text of request, which is c parsed.
// The other replicas rebuild that text from the request's fields, so the call's own bytes do not suffice.
func (s *Server) isVerifiedInBatch(c *call, request *logformat.Request) bool {
	//guard:reject I1 TestOnlyTheVerifiedRequestSkipsVerification only=isVerified
	if !c.isVerified || c.routeIndex != paymentRoute {
		return false
	}
	size := len(c.messageBuffer)
	texts := request.AppendSigningText(c.messageBuffer, cluster.ID(s.clusterID))
	c.messageBuffer = texts[:size]
	return bytes.Equal(texts[:size], texts[size:])
}
