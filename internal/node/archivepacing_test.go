package node

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestArchiveRateFollowsTheLog(t *testing.T) {
	const retention, largeSize = 6 * time.Hour, 6 * 3600 << 20
	for name, test := range map[string]struct {
		logSize             uint64
		isDiskLow, isUrgent bool
		expected            time.Duration
	}{
		"1 MiB a second":    {logSize: largeSize, expected: time.Second / 4},
		"a backlog":         {logSize: 10 * largeSize, expected: time.Second / 40},
		"a short log":       {logSize: 1, expected: time.Second},
		"a low disk":        {logSize: largeSize, isDiskLow: true},
		"a leaving replica": {logSize: largeSize, isUrgent: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			store := &recordingStore{startedAt: time.Now()}
			r := newTestRetirements(store, "", func() uint64 { return 1000 })
			r.pacer.setRate(test.logSize, retention, test.isDiskLow)
			write := func(string) error {
				r.pacer.waitForBytes(1 << 20)
				return nil
			}
			measure := func() (uint64, error) { return 0, nil }
			var err error
			if test.isUrgent {
				err = r.writeToAnyDirectory(0, write, measure)
			} else {
				err = r.writeToArchiveDirectory(write, measure)
			}
			if elapsed := time.Since(store.startedAt); err != nil || elapsed != test.expected {
				t.Errorf("%s: 1 MiB took %v with error %v, expected %v", name, elapsed, err, test.expected)
			}
		})
	}
}

func TestLogIsNotMeasuredIfAllOfItFits(t *testing.T) {
	for freeBytes, isMeasured := range map[uint64]bool{recordedLogSize + 49: true, recordedLogSize + 50: false} {
		store := &recordingStore{measureErr: errStalled}
		err := newTestRetirements(store, "", func() uint64 { return freeBytes }).checkLocalSpace(func() (uint64, error) { return store.MeasureArchive(nil, 0) })
		if (err != nil) != isMeasured {
			t.Errorf("with %d bytes free the error is %v, expected the measurement's only if %t", freeBytes, err, isMeasured)
		}
	}
}
