package knownbug

import (
	"errors"
	"testing"
)

type errorRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *errorRecorder) Error(...any) { r.hasFailed = true }

func TestExpectFailureFailsOnlyWithoutAViolation(t *testing.T) {
	for _, violation := range []error{nil, errors.New("the cap is exceeded")} {
		recorder := &errorRecorder{TB: t}
		if ExpectFailure(recorder, violation); recorder.hasFailed != (violation == nil) {
			t.Errorf("hasFailed is %t for violation %v", recorder.hasFailed, violation)
		}
	}
}
