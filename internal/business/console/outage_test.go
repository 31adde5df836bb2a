package console

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/client"
)

func TestUnknownOutcomeNamesItsCause(t *testing.T) {
	for cause, expected := range map[error]string{
		context.DeadlineExceeded:                   "not answering",
		errors.New("an earlier copy was executed"): "was executed",
	} {
		problem := describeError(fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, cause))
		if problem.Code != problemOutcomeUnknown || !strings.Contains(problem.Detail, expected) {
			t.Errorf("the problem is %v, expected %s with %q", problem, problemOutcomeUnknown, expected)
		}
	}
}
