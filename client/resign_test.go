package client

import (
	"testing"
	"time"
)

func TestOnlyReadsAndPaymentsAreSignedAgain(t *testing.T) {
	now := time.Now()
	for request, expected := range map[*call]bool{{}: true, {isMutation: true, resolvesConflict: true}: true, {isMutation: true}: false} {
		if !request.needsSignature(time.Time{}, now) || request.needsSignature(now.Add(-2*resignInterval), now) != expected {
			t.Errorf("call %+v: expected a first signature, and a second one to be %t", request, expected)
		}
	}
}
