// Package slottime measures the duration of Solana's slots, on which the lifetime of a blockhash depends.
package slottime

import (
	"context"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	// BlockhashLifetime is the number of blocks for which Solana accepts a blockhash. Each takes at least one slot.
	BlockhashLifetime = 150
	// Default stands in for a measurement. It is the target of SIMD-0525.
	Default = 200 * time.Millisecond
	// Method is the JSON-RPC method whose result is a list of samples, newest first. Its parameter is their number.
	Method = "getRecentPerformanceSamples"

	fetchTimeout      = time.Second
	maxMeasurementAge = time.Minute
)

// Sample is an element of the result of Method.
type Sample struct {
	SlotCount uint32 `json:"numSlots"`
	Seconds   uint16 `json:"samplePeriodSecs"`
}

type measurement struct {
	duration time.Duration
	madeAt   time.Time
}

var measurements, _ = lru.New[string, measurement](256) // Only a size below 1 is an error.

// MeasureDuration returns the recent duration of a slot, but at most Default, which is also the result if the server gives
// none: slow slots can speed up again within a blockhash's lifetime. It calls fetchSamples about once a minute for each serverURL.
func MeasureDuration(ctx context.Context, serverURL string, fetchSamples func(context.Context) ([]Sample, error)) time.Duration {
	if cached, isCached := measurements.Get(serverURL); isCached && time.Since(cached.madeAt) < maxMeasurementAge {
		return cached.duration
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), fetchTimeout)
	defer cancel()
	duration := Default
	if samples, err := fetchSamples(ctx); err == nil && len(samples) > 0 && samples[0].SlotCount > 0 && samples[0].Seconds > 0 {
		duration = min(duration, time.Duration(samples[0].Seconds)*time.Second/time.Duration(samples[0].SlotCount))
	}
	measurements.Add(serverURL, measurement{duration, time.Now()})
	return duration
}
