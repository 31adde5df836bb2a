package main

import (
	"io"
	"os"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// This finds a misplaced marker or a renamed test without building any mutant.
func TestMarkersOfTheRepositoryAreValid(t *testing.T) {
	if err := runMutants(t.Context(), io.Discard, "../..", "", true); err != nil {
		t.Fatal(err)
	}
}

// The sample checks the lower bound twice, and its test lacks a case for the value 7.
const (
	sampleSource = `package sample

func accept(value int) (isValid bool) {
	FIRST
	if value < 0 || value == 7 || value > 9 {
		return false
	}
	SECOND
	isValid = value >= 0 && value != 5
	return isValid
	LAST
}
`
	sampleTest = `package sample

import "testing"

` + `func TestAccept(t *testing.T) {
	if accept(-1) || !accept(1) || accept(5) || accept(10) {
		t.Fatal("wrong verdict")
	}
}
`
)

func TestRunFailsUnlessEveryMutantIsKilled(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, c := range []struct{ first, second, last, expectedError string }{
		{first: "reject I1 TestAccept only=9", second: "require I1 sample.TestAccept only=5"},
		{second: "effect I1 TestAccept expect=wrong verdict"},
		{first: "reject I1 TestAccept only=0 group=sign", second: "require I1 TestAccept only=0 group=sign"},
		{first: "reject I1 TestAccept only=0", expectedError: "survived: I1 sample/sample.go:5 `value < 0`"},
		{first: "reject I1 TestAccept", expectedError: "survived: I1 sample/sample.go:5 `value == 7`"},
		{second: "effect I1 TestAccept expect=other message", expectedError: "unexpected failure"},
		{first: "reject I1 TestMissing", expectedError: "sample.go:4: there is no test sample.TestMissing"},
		{first: "reject I1 TestAccept only=missing", expectedError: "selects no operand"},
		{first: "reject I1", expectedError: "names no test"},
		{first: "deny I1 TestAccept", expectedError: "does not start with reject"},
		{last: "effect I1 TestAccept", expectedError: "no statement"},
	} {
		t.Run(c.first+c.second+c.last, func(t *testing.T) {
			source := sampleSource
			for placeholder, comment := range map[string]string{"FIRST": c.first, "SECOND": c.second, "LAST": c.last} {
				if comment != "" {
					comment = markerPrefix + comment
				}
				source = strings.Replace(source, placeholder, comment, 1)
			}
			t.Chdir(t.TempDir())
			if err := os.CopyFS(".", fstest.MapFS{
				"go.mod":                {Data: []byte("module example\n\ngo 1.26\n")},
				"sample/sample.go":      {Data: []byte(source)},
				"sample/sample_test.go": {Data: []byte(sampleTest)},
			}); err != nil {
				t.Fatal(err)
			}
			err := runMutants(t.Context(), io.Discard, "sample", "", false)
			if (err == nil) != (c.expectedError == "") || err != nil && !strings.Contains(err.Error(), c.expectedError) {
				t.Errorf("the error is %v, expected %q", err, c.expectedError)
			}
		})
	}
}
