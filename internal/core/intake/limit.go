package intake

import (
	"math"
	"time"

	"github.com/cuvane/cuvane/internal/core/replica"
)

const (
	// The running payments show spare capacity while they take less than probeDelay, probeRoundTripCount round trips and
	// probeWriteCount log writes. With a slow operator, probeUnmaskRatio times Delays.Unmask replaces the last two.
	probeDelay                                             = 200 * time.Millisecond
	probeRoundTripCount, probeWriteCount, probeUnmaskRatio = 5, 4, 2
	// probeDecay is the part of paymentLimit.probedSize that outlasts a tick without an estimate.
	probeDecay = 0.95
	// probePauseTicks lets the payments that a pool has served complete after its ceiling has ended.
	probePauseTicks = int(maxLatency / replica.TickInterval)
)

// paymentLimit bounds a chain's window while Config.GetPaymentLimit has an estimate. That comes from the rate which OT has
// delivered, and so from the demand that the limit itself has admitted. A low one would never rise, so the limit also probes.
type paymentLimit struct {
	estimate, ceiling int
	// probedSize is the number of running payments that recent completions have justified.
	probedSize float64
	// pauseTicks is the time until probedSize may rise again.
	pauseTicks int
	// idleRoundTrip follows Delays.RoundTrip, except for a rise that the load explains.
	idleRoundTrip time.Duration
}

func newPaymentLimit() paymentLimit { return paymentLimit{estimate: math.MaxInt, ceiling: math.MaxInt} }

func (l *paymentLimit) getSize() int { return min(max(l.estimate, int(l.probedSize)), l.ceiling) }

// setCeiling follows update, and precedes window.endTick. Payments that the rest of a pool serves complete quickly, but say nothing about the rate of OT.
func (l *paymentLimit) setCeiling(ceiling int, w *window) {
	l.ceiling, l.probedSize, l.pauseTicks = ceiling, min(l.probedSize, float64(ceiling)), max(l.pauseTicks-1, 0)
	if ceiling < int(w.size) && w.completionCount > 0 {
		l.pauseTicks = probePauseTicks
	}
}

// update must precede window.endTick, which forgets the tick's completions.
func (l *paymentLimit) update(estimate int, delays Delays, w *window, hasBacklog bool) {
	l.idleRoundTrip = min(max(l.idleRoundTrip, SubtractInputDelay(delays.RoundTrip, delays.Queue)), delays.RoundTrip)
	if l.estimate = estimate; estimate == math.MaxInt {
		l.probedSize *= probeDecay
		return
	}
	if w.completionCount == 0 {
		return
	}
	latency := w.getTickLatency()
	target := min(probeDelay+max(probeRoundTripCount*l.idleRoundTrip+probeWriteCount*delays.Write, probeUnmaskRatio*delays.Unmask), maxLatency)
	// Each completion is replaced by up to two payments.
	change := float64(w.completionCount) * (min(target.Seconds()/latency.Seconds(), 2) - 1)
	if change < 0 {
		l.probedSize = max(0, l.probedSize+change)
	} else if hasBacklog && l.pauseTicks == 0 {
		l.probedSize = min(max(l.probedSize, float64(estimate))+change, w.size)
	}
}
