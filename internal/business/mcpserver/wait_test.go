package mcpserver

import (
	"math"
	"testing"
	"time"
)

func TestGetPaymentWaitsAtMost30Seconds(t *testing.T) {
	for seconds, expected := range map[uint64]time.Duration{0: 0, 29: 29 * time.Second, 31: 30 * time.Second, math.MaxUint64: 30 * time.Second} {
		if actual := (getPaymentInput{WaitSeconds: seconds}).getWait(); actual != expected {
			t.Errorf("getWait = %s for wait_seconds %d, expected %s", actual, seconds, expected)
		}
	}
}
