package signer

import (
	"errors"
	"testing"

	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// Two stores with the same random source stand for a process and a snapshot of its memory.
func TestResumedSnapshotReusesNoNonce(t *testing.T) {
	original, log := newTestNonceStore(1)
	resumed, _ := newTestNonceStore(1)
	for _, store := range []*nonceStore{original, resumed} {
		store.open(testLink)
		store.generate([]nonceRequest{{link: testLink, count: 2}})
	}
	id := log.messages[0].FirstID
	var violation error
	if used, reused := original.take(testLink, id), resumed.take(testLink, id); reused != nil && reused.Commitment() == used.Commitment() {
		violation = errors.New("a resumed snapshot gives out a nonce that the original has used")
	}
	knownbug.ExpectFailure(t, violation)

	// An honest peer has closed the connection, which ends the exposure.
	reconnected := testLink
	reconnected.ConnectionID++
	resumed.erase(testLink)
	if resumed.open(reconnected); resumed.take(testLink, id+1) != nil || resumed.take(reconnected, id+1) != nil {
		t.Error("a nonce of the snapshot has outlasted its connection")
	}
}
