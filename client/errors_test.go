package client

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestFailedPreflightIsNoUnknownOutcome(t *testing.T) {
	for code, expected := range map[api.ProblemCode]bool{"insufficient_funds": false, api.ProblemUnavailable: true, api.ProblemOverloaded: true} {
		if err := wrapErrorAfterEffect(fmt.Errorf("build: %w", &RelayError{Code: code})); errors.Is(err, ErrOutcomeUnknown) != expected {
			t.Errorf("error = %v, expected a match of ErrOutcomeUnknown = %t", err, expected)
		}
	}
}
