package relay

import (
	"fmt"
	"testing"

	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func TestThousandBusinessesLeaveRoomForAnother(t *testing.T) {
	var totalCount uint64
	for range 1000 {
		for ownCount := uint64(0); isWithinShare(ownCount, totalCount, 1, maxOpenDeliveries); ownCount++ {
			totalCount++
		}
	}
	var violation error
	if !isWithinShare(0, totalCount, 1, maxOpenDeliveries) {
		violation = fmt.Errorf("a business without deliveries is refused at %d open ones", totalCount)
	}
	knownbug.ExpectFailure(t, violation)
}
