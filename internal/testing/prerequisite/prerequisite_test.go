package prerequisite

import (
	"io/fs"
	"testing"
)

type outcomeRecorder struct {
	testing.TB
	outcome string
}

func (r *outcomeRecorder) Fatalf(string, ...any) { r.outcome += "failed" }
func (r *outcomeRecorder) Skipf(string, ...any)  { r.outcome += "skipped" }

func TestMissingPrerequisiteFailsOnlyInCI(t *testing.T) {
	for _, test := range []struct {
		ci       string
		err      error
		expected string
	}{{"true", nil, ""}, {"", nil, ""}, {"true", fs.ErrPermission, "failed"}, {"", fs.ErrPermission, "skipped"}} {
		t.Setenv("CI", test.ci)
		recorder := &outcomeRecorder{TB: t}
		if Require(recorder, "a mount", test.err); recorder.outcome != test.expected {
			t.Errorf("the outcome for CI=%q and error %v is %q, expected %q", test.ci, test.err, recorder.outcome, test.expected)
		}
	}
}
