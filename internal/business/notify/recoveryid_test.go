package notify

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
)

// Two recoveries from one backup append their freezes at the same index and time.
func TestFreezesOfTwoRecoveriesHaveDifferentIDs(t *testing.T) {
	listIDs := func(recoveryID, sequenceOffset uint64) (ids [2]string) {
		change := &api.Change{BusinessPolicy: &api.BusinessPolicy{Frozen: true}, LostSince: time.UnixMilli(1)}
		for i, message := range listMessages(api.Hash{}, new(Endpoint), &api.Event{Sequence: sequenceOffset + 5, Change: change, RecoveryID: recoveryID}, sequenceOffset) {
			ids[i] = message.computeID()
		}
		return ids
	}
	first, second, repeated := listIDs(1000, 1000), listIDs(2000, 2000), listIDs(1000, 3000)
	if first[0] == second[0] || first[1] == second[1] || repeated != first {
		t.Errorf("the IDs are %v and %v, and %v after a renumbering: expected only the first and the last to be equal", first, second, repeated)
	}
}
