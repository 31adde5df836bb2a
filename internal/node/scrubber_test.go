package node

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvane/cuvane/internal/node/config"
)

func TestSimultaneousPassesShareTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		paced, startedAt := newScrubber(nil, &config.Node{ScrubMiBPerSecond: new(2)}, nil), time.Now()
		var passes sync.WaitGroup
		for _, readSize := range []int{4 << 10, 5 << 20} {
			passes.Go(func() {
				for range 10 << 20 / readSize {
					if err := paced.waitForBytes(t.Context(), readSize); err != nil {
						t.Error(err)
					}
				}
			})
		}
		if passes.Wait(); time.Since(startedAt) != 10*time.Second {
			t.Errorf("20 MiB took %v at 2 MiB/s", time.Since(startedAt))
		}
	})
}
