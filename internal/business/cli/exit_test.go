package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
)

// TestExitCodesOfFaults covers the outcomes that a healthy cluster does not give to the scripts.
func TestExitCodesOfFaults(t *testing.T) {
	for _, test := range []struct {
		err      error
		expected int
	}{
		{fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, context.DeadlineExceeded), 5},
		{getVerdict(&api.Payment{Status: api.StatusSigning}), 5},
		{fmt.Errorf("read: %w", context.DeadlineExceeded), 9},
		{api.NewProblem(api.ProblemOverloaded, "busy"), 9},
		{getVerdict(&api.Payment{Status: api.StatusFailed}), 10},
		{&client.QuotaError{Problem: api.NewProblem(api.ProblemQuotaExceeded, "full")}, 13},
		{&api.Problem{Code: "unknown_code"}, 1},
	} {
		if coded, _ := errors.AsType[*exitError](newExitError(test.err)); coded.GetExitCode() != test.expected {
			t.Errorf("%v has exit code %d, expected %d", test.err, coded.GetExitCode(), test.expected)
		}
	}
}

func TestNoExitCodeDeniesAnEarlierEffect(t *testing.T) {
	for err, expected := range map[error]int{
		context.DeadlineExceeded:                            5,
		api.NewProblem(api.ProblemOverloaded, "busy"):       5,
		api.NewProblem(api.ProblemVersionConflict, "stale"): 6,
	} {
		if coded, _ := errors.AsType[*exitError](adjustExitAfterEffect(newExitError(err))); coded.GetExitCode() != expected {
			t.Errorf("%v has exit code %d after an effect, expected %d", err, coded.GetExitCode(), expected)
		}
	}
}

func TestRemovedAgentIsNotToldToRepeatTheCommand(t *testing.T) {
	for err, expectsRepeat := range map[error]bool{client.ErrOutcomeUnknown: true, client.ErrAccessRevoked: false} {
		coded, _ := errors.AsType[*exitError](newExitError(fmt.Errorf("pay: %w", err)))
		if coded.GetExitCode() != 5 || strings.Contains(coded.Error(), "repeat this command") != expectsRepeat {
			t.Errorf("%q has exit code %d, expected 5 and advice to repeat: %t", coded, coded.GetExitCode(), expectsRepeat)
		}
	}
}
