package node

import (
	"math"
	"testing"
	"time"
)

func TestDiskForecast(t *testing.T) {
	const day, gigabyte = 24 * time.Hour, 1e9
	growSteadily := func(elapsed time.Duration) float64 { return 100 * gigabyte * elapsed.Hours() / 24 }
	for name, test := range map[string]struct {
		duration, copyEnd time.Duration
		getUsedBytes      func(elapsed time.Duration) float64
		// expectedDays is zero for no forecast.
		expectedDays float64
	}{
		"steady growth":       {duration: 3 * day, getUsedBytes: growSteadily, expectedDays: 7},
		"the first two hours": {duration: 119 * time.Minute, getUsedBytes: growSteadily},
		"no growth":           {duration: day, getUsedBytes: func(time.Duration) float64 { return gigabyte }},
		"a byte in a minute":  {duration: day, getUsedBytes: func(elapsed time.Duration) float64 { return elapsed.Minutes() }},
		"a daily cleanup":     {duration: 60 * time.Hour, getUsedBytes: func(elapsed time.Duration) float64 { return growSteadily(elapsed % day) }},
		"growth that ended":   {duration: 3 * day, getUsedBytes: func(elapsed time.Duration) float64 { return growSteadily(min(elapsed, 2*day)) }},
		"a rebuild": {duration: 13 * time.Hour, copyEnd: time.Hour, expectedDays: 4.5, getUsedBytes: func(elapsed time.Duration) float64 {
			return 500*gigabyte*min(elapsed.Hours(), 1) + growSteadily(max(elapsed-time.Hour, 0))
		}},
	} {
		var forecast diskForecast
		for elapsed := time.Duration(0); elapsed <= test.duration; elapsed += forecastInterval {
			forecast.addSample(time.Unix(0, 0).Add(elapsed), uint64(1000*gigabyte-test.getUsedBytes(elapsed)), elapsed <= test.copyEnd)
		}
		var days float64
		if seconds := forecast.secondsLeft.Load(); seconds != nil {
			days = float64(*seconds) / day.Seconds()
		}
		if math.Abs(days-test.expectedDays) > 0.01 {
			t.Errorf("%s: the disk is full in %.2f days, expected %v", name, days, test.expectedDays)
		}
	}
}
