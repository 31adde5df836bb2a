package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func TestInspectionNeedsNoSegmentThatAnUnflushedEntryReads(t *testing.T) {
	runScript(t, func(s *scenario) {
		old := s.signOldPayment()
		s.submitOnce(old, old.requestID)
		s.runFor(time.Second)
		s.submitOnce(old, "duplicate")
		s.runFor(200 * time.Millisecond)
		s.killAll()
		s.monitor.references = nil
		survivor := s.nodes[4]
		segments := make(map[string][]byte)
		for _, name := range survivor.storage.segments.ListNames() {
			segments[name] = survivor.storage.segments.GetObject(name)
		}
		survivor.storage.segments.DeleteAll()
		_, err := survivor.newParticipant().InspectStore(stoppedStore{survivor.storage}, nil)
		s.require(err == nil || errors.Is(err, disk.ErrNotLoaded), "inspect failed for another reason: %v", err)
		knownbug.ExpectFailure(t, err)
		for name, object := range segments {
			mustSucceed(survivor.storage.segments.Put(name, object))
		}
		s.healAll()
	})
}
