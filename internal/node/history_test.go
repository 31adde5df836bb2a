package node

import (
	"cmp"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvane/cuvane/internal/node/storage/objectstore"
)

func TestCopyProgressExtrapolatesSinceThePeak(t *testing.T) {
	var progress copyProgress
	for second, step := range []struct {
		missingSize     int
		expectedSeconds int64
	}{{0, 0}, {600, 0}, {1000, 0}, {900, 10}, {900, 19}, {400, 3}, {0, 0}, {50, 0}} {
		progress.update(step.missingSize, time.Unix(int64(second), 0))
		if actual := *cmp.Or(progress.secondsLeft.Load(), new(int64)); actual != step.expectedSeconds {
			t.Errorf("at second %d, %d s are left, expected %d", second, actual, step.expectedSeconds)
		}
	}
}

// slowStore lists one object after each of its delays.
type slowStore struct {
	objectstore.Store
	delays []time.Duration
}

func (s slowStore) List(ctx context.Context, _ string, visit func(string, int64) error) (err error) {
	for _, delay := range s.delays {
		select {
		case <-time.After(delay):
			err = cmp.Or(err, visit("object", 1))
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return err
}

func TestListingTimesOutOnlyWithoutProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shortDelay, longDelay = segmentWriteTimeout - time.Second, segmentWriteTimeout + time.Second
		for _, lastDelay := range []time.Duration{shortDelay, longDelay} {
			err := segmentStore{slowStore{delays: []time.Duration{shortDelay, shortDelay, lastDelay}}}.List("", func(string) {})
			if (err != nil) != (lastDelay == longDelay) {
				t.Errorf("a listing whose last delay is %s has error %v", lastDelay, err)
			}
		}
	})
}
