package node

import (
	"cmp"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/node/storage/objectstore"
)

func TestTimeLeftFollowsTheRateOfTheCurrentTransfer(t *testing.T) {
	var rate transferRate
	for second, step := range []struct {
		copiedSize, missingSize uint64
		expectedSeconds         int64
	}{{0, 0, 0}, {0, 600, 0}, {200, 1000, 10}, {600, 601, 4}, {1201, 0, 0}, {1201, 50, 0}, {1221, 30, 3}} {
		rate.addSample(time.Unix(int64(second), 0), step.copiedSize, step.missingSize > 0)
		transfer := cmp.Or(rate.describeTransfer(1, step.missingSize), new(api.Transfer))
		if actual := *cmp.Or(transfer.SecondsLeft, new(int64)); actual != step.expectedSeconds {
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
			err := segmentStore{objects: slowStore{delays: []time.Duration{shortDelay, shortDelay, lastDelay}}}.List("", func(string) {})
			if (err != nil) != (lastDelay == longDelay) {
				t.Errorf("a listing whose last delay is %s has error %v", lastDelay, err)
			}
		}
	})
}
