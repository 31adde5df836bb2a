package coordinator

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

func TestEliminationExcludesAnyTwoFaultySigners(t *testing.T) {
	const now = time.Minute
	maxFailureCounts := [...]int{0, 2, 6}
	for self := range cluster.AllOperators.All() {
		for faulty := range cluster.AllOperators {
			for signers := range cluster.AllOperators {
				if faulty.Len() > 2 || faulty.Contains(self) || !signers.IsQuorum() {
					continue
				}
				tracker := new(suspectTracker)
				for count := 1; signers&faulty != 0; count++ {
					if count > maxFailureCounts[faulty.Len()] {
						t.Fatalf("operator %d had %d failures with faulty signers %05b", self, count, faulty)
					}
					tracker.addBadSet(signers.Without(self), now)
					signers = cluster.AllOperators &^ tracker.getSuspects(now)
				}
				if suspects := tracker.getSuspects(now + suspectAvoidDuration); suspects != 0 {
					t.Fatalf("the suspects are %05b after suspectAvoidDuration, expected none", suspects)
				}
			}
		}
	}
}
