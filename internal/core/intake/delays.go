package intake

import "time"

// A round trip or a log write includes at most maxRoundTripInputRatio times a node's input delay.
const maxRoundTripInputRatio = 6

// Delays are a node's recent measurements. The windows follow only Queue.
type Delays struct {
	// Queue is the mean time until a shard has processed an input, at this node or in the fastest quorum, whichever is longer.
	Queue time.Duration
	// RoundTrip is the lowest recent one to a quorum. It grows with the load.
	RoundTrip time.Duration
	// Write is the time in which a quorum makes a log write durable, after each node's SubtractInputDelay.
	Write time.Duration
	// Unmask is the result of coordinator.Service.MeasureUnmaskDelay.
	Unmask time.Duration
	// WorkerUtilization is the result of peers.View.ComputeWorkerUtilization.
	WorkerUtilization float64
}

// SubtractInputDelay returns the part of a round trip or a log write that a node's input delay does not explain.
func SubtractInputDelay(duration, input time.Duration) time.Duration {
	return max(0, duration-maxRoundTripInputRatio*input)
}
