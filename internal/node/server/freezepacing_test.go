package server_test

import (
	"sync"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func TestFreezesOfALargePolicyTakeTurns(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newSerialFixture(t, 0)
	putLargeBusinessPolicy(f, api.MaxListedPayees)
	const freezeCount, maxRunningCount = 10, 3
	runningCount, resume := blockSubmissions(f, func(request *logformat.Request) bool { return request.Kind == logformat.FreezeBusiness })
	var calls sync.WaitGroup
	defer calls.Wait()
	defer resume()
	for range freezeCount {
		calls.Go(func() {
			if response, err := f.httpClient.Do(f.newRequest(admin, "POST", businessPath+"/freeze", nil)); err == nil {
				_ = response.Body.Close()
			}
		})
	}
	waitUntil(t, "freezes run", func() bool { return runningCount.Load() >= maxRunningCount })
	f.expect(429, admin, "POST", businessPath+"/freeze", nil, "freezes of large policies")
	f.expect(200, admin, "POST", walletPath+"/freeze", nil)
}
