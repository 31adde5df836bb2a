package ledger

import (
	"bytes"
	"slices"
	"sync"

	"github.com/cuvane/cuvane/internal/core/logformat"
)

const (
	// MinPreparedSize is the size from which a request takes about a millisecond to parse. An entry that
	// holds only payments is smaller.
	MinPreparedSize = 192 << 10
	// maxParsedCalls bounds the memory of preparations that ended too late, or whose entry was overwritten.
	maxParsedCalls = 2
)

// parsedCalls caches results of logformat.SignedCall.ParseAt for the current entry version. It is safe for
// concurrent use. A hit and a miss give the same request, so it does not affect the ledger's state.
type parsedCalls struct {
	mutex    sync.Mutex
	requests []*logformat.Request
	// lastMissed is the signature of the latest call that Apply had to parse itself.
	lastMissed [64]byte
}

// NewPreparation returns a task that parses the large requests of entry, so that Apply need not. The task
// may run on any goroutine, at any time, or never. entry must not change.
func (l *Ledger) NewPreparation(entry []byte) func() {
	return func() {
		commands, _ := new(logformat.CommandDecoder).DecodeCommands(entry) // Apply handles a malformed entry.
		for _, command := range commands {
			if call, isCall := command.(*logformat.SignedCall); isCall && len(call.Body) >= MinPreparedSize {
				if request, err := call.ParseAt(logformat.CurrentEntryVersion); err == nil {
					l.parsed.add(request)
				}
			}
		}
	}
}

func (p *parsedCalls) add(request *logformat.Request) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if request.Signature != p.lastMissed {
		p.requests = append(slices.Delete(p.requests, 0, max(len(p.requests)+1-maxParsedCalls, 0)), request)
	}
}

// parse is call.ParseAt(version).
func (p *parsedCalls) parse(call *logformat.SignedCall, version logformat.EntryVersion) (*logformat.Request, error) {
	if len(call.Body) >= MinPreparedSize && version == logformat.CurrentEntryVersion {
		if request := p.take(call); request != nil {
			return request, nil
		}
	}
	return call.ParseAt(version)
}

// take compares every field, because a leader can put any signature on any body.
func (p *parsedCalls) take(call *logformat.SignedCall) *logformat.Request {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for i, request := range p.requests {
		if c := request.GetSignedCall(); c.Signature == call.Signature && c.Key == call.Key && c.Timestamp == call.Timestamp &&
			c.Kind == call.Kind && c.Target == call.Target && bytes.Equal(c.Body, call.Body) {
			p.requests = slices.Delete(p.requests, i, i+1)
			return request
		}
	}
	p.lastMissed = call.Signature
	return nil
}
