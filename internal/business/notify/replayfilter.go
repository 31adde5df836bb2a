package notify

import "sync"

// A replayFilter keeps a subscription that restarts after a deferral from sending delivered messages again.
type replayFilter struct {
	// lastSequence is that of the latest event whose deliveries have started. Only the polling goroutine uses it.
	lastSequence uint64
	// undeliveredIDs has the started messages that the endpoint has not accepted.
	undeliveredIDs sync.Map
}

// isDelivered takes the ID of a message of the event with sequence.
func (f *replayFilter) isDelivered(sequence uint64, id string) bool {
	_, isUndelivered := f.undeliveredIDs.Load(id)
	return sequence <= f.lastSequence && !isUndelivered
}
