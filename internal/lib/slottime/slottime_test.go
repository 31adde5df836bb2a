package slottime

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestMeasurementIsKeptForAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		measurements.Purge()
		for index, step := range []struct {
			delay    time.Duration
			samples  []Sample
			err      error
			expected time.Duration
		}{
			{0, []Sample{{600, 60}}, nil, 100 * time.Millisecond},
			{59 * time.Second, []Sample{{1200, 60}}, nil, 100 * time.Millisecond},
			{time.Second, []Sample{{1200, 60}}, nil, 50 * time.Millisecond},
			{time.Minute, []Sample{{60, 60}}, nil, Default},
			{time.Minute, []Sample{{0, 60}}, nil, Default},
			{time.Minute, []Sample{{600, 0}}, nil, Default},
			{time.Minute, nil, nil, Default},
			{time.Minute, nil, errors.New("method not found"), Default},
		} {
			time.Sleep(step.delay)
			if actual := MeasureDuration(t.Context(), "server", func(context.Context) ([]Sample, error) { return step.samples, step.err }); actual != step.expected {
				t.Errorf("step %d: MeasureDuration = %s, expected %s", index, actual, step.expected)
			}
		}
	})
}
