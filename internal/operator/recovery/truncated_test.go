package recovery

import (
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/core/logformat"
)

func TestPlanConsumesTruncatedRequestsThatItsSourceLacks(t *testing.T) {
	requests := []logformat.DroppedSeal{newDroppedSeal("later")}
	for excessEntryCount, expected := range [][]logformat.DroppedSeal{nil, requests} {
		p := newParticipants()
		reports := inspectFork(t, p)[1:3]
		for _, report := range reports {
			log := &report.Logs[0]
			log.Truncated = TruncatedEntries{LastIndex: log.LastIndex + uint64(excessEntryCount), LastTerm: log.LastTerm, Requests: requests}
		}
		if actual := approveEdited(t, p, reports, 0).Plans[0].Seals.Dropped; !slices.Equal(actual, expected) {
			t.Errorf("with %d entries beyond the source the plan consumes %v, expected %v", excessEntryCount, actual, expected)
		}
	}
}
