package server_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/node/server/servertest"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// The penalty of this body is 15 s, which outlasts the retry's wait.
func TestRetryOfAFailedLargeEditDoesNotWaitForItsPenalty(t *testing.T) {
	f := newSerialFixture(t, 0)
	var hasFailed atomic.Bool
	f.WrapSubmit(func(submit servertest.SubmitFunc) servertest.SubmitFunc {
		return func(ctx context.Context, request *logformat.Request) (ledger.Outcome, error) {
			if !hasFailed.Swap(true) {
				return ledger.Outcome{}, context.DeadlineExceeded
			}
			return submit(ctx, request)
		}
	})
	body := string(must(api.Encode(newWalletPolicy(2)))) + strings.Repeat(" ", 2<<20)
	request := f.newRequest(admin, "PUT", walletPath+"/policy", body)
	f.expectAnswer(503, f.copyRequest(request))

	response, err := f.httpClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	var violation error
	if response.StatusCode == http.StatusTooManyRequests {
		violation = errors.New("the retry got status 429, expected 200")
	} else if response.StatusCode != http.StatusOK {
		t.Fatalf("the retry got status %d, expected 200 or 429", response.StatusCode)
	}
	knownbug.ExpectFailure(t, violation)
}

// The body of a late conflict was replicated, so it keeps its penalty of 15 s.
func TestOnlyALateFreezeConflictKeepsItsPenalty(t *testing.T) {
	for isLate, expectedStatus := range map[bool]int{false: http.StatusConflict, true: http.StatusTooManyRequests} {
		f := newSerialFixture(t, 0)
		f.WrapSubmit(func(servertest.SubmitFunc) servertest.SubmitFunc {
			return func(context.Context, *logformat.Request) (ledger.Outcome, error) {
				conflict := api.NewProblem(api.ProblemVersionConflict, "injected")
				conflict.FreezeID = api.Hash{1}
				return ledger.Outcome{Problem: conflict, IsLateFreezeConflict: isLate}, nil
			}
		})
		body := string(must(api.Encode(newWalletPolicy(2)))) + strings.Repeat(" ", 2<<20)
		f.expect(http.StatusConflict, admin, "PUT", walletPath+"/policy", body)
		f.expect(expectedStatus, admin, "PUT", walletPath+"/policy", body)
	}
}
