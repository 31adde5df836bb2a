package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/cli/display"
	"github.com/cuvane/cuvane/internal/business/cli/review"
)

// The exit codes. Scripts depend on them, and docs/cli.md lists them.
const (
	exitInvalid        = 1
	exitDifferent      = 2
	exitRefused        = 3
	exitPending        = 4
	exitOutcomeUnknown = 5
	exitConflict       = 6
	exitForbidden      = 7
	exitNotFound       = 8
	exitUnavailable    = 9
	exitFailed         = 10
	exitNotExecuted    = 11
	exitUnreconciled   = 12
	exitQuotaExceeded  = 13
)

var problemExitCodes = map[api.ProblemCode]int{
	api.ProblemInvalidRequest:         exitInvalid,
	api.ProblemTooLarge:               exitInvalid,
	api.ProblemRequestIDConflict:      exitConflict,
	api.ProblemVersionConflict:        exitConflict,
	api.ProblemReconciliationRequired: exitUnreconciled,
	api.ProblemUnauthenticated:        exitForbidden,
	api.ProblemForbidden:              exitForbidden,
	api.ProblemNotFound:               exitNotFound,
	api.ProblemQuotaExceeded:          exitQuotaExceeded,
	api.ProblemIncompleteRequest:      exitUnavailable,
	api.ProblemOverloaded:             exitUnavailable,
	api.ProblemUnavailable:            exitUnavailable,
}

// exitError carries an exit code to main. Its message is safe to print on a terminal.
type exitError struct {
	code int
	err  error
}

func (e *exitError) Error() string { return display.EscapeLine(e.err.Error()) }

// GetExitCode returns the exit code of the process.
func (e *exitError) GetExitCode() int { return e.code }

func newExitError(err error) error {
	if err == nil {
		return nil
	}
	if coded, ok := errors.AsType[*exitError](err); ok {
		return &exitError{coded.code, err}
	}
	if pending, ok := errors.AsType[*client.PendingChangeError](err); ok && !pending.Change.NotBefore.IsZero() {
		return &exitError{exitPending, fmt.Errorf("%w; within 7 days after that time, an admin runs: cuvane change sign %s", err, abbreviateID(pending.Change.ID))}
	} else if ok {
		return &exitError{exitPending, fmt.Errorf("%w; another admin runs: cuvane change sign %s", err, abbreviateID(pending.Change.ID))}
	}
	if errors.Is(err, client.ErrAccessRevoked) {
		return &exitError{exitOutcomeUnknown, err}
	}
	if errors.Is(err, client.ErrOutcomeUnknown) {
		return &exitError{exitOutcomeUnknown, fmt.Errorf("%w; repeat this command unchanged", err)}
	}
	if failure, ok := errors.AsType[*client.RelayError](err); ok && problemExitCodes[failure.Code] == exitUnavailable {
		return &exitError{exitUnavailable, err}
	}
	if problem, ok := errors.AsType[*api.Problem](err); ok {
		return &exitError{max(problemExitCodes[problem.Code], exitInvalid), err}
	}
	if errors.Is(err, client.ErrUnavailable) || errors.Is(err, context.DeadlineExceeded) {
		return &exitError{exitUnavailable, err}
	}
	return &exitError{exitInvalid, err}
}

// adjustExitAfterEffect replaces the exit code that says that nothing changed, for a command whose earlier
// call has taken effect or may have.
func adjustExitAfterEffect(err error) error {
	if coded, ok := errors.AsType[*exitError](err); ok && coded.code == exitUnavailable {
		return newExitError(fmt.Errorf("%w: an earlier step may have taken effect: %s", client.ErrOutcomeUnknown, coded.err.Error()))
	}
	return err
}

func abbreviateID(id api.Hash) string { return id.String()[:review.MinIDPrefixLength] }
