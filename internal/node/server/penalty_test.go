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
