package peers

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

const (
	// ClockStepTimeout is how long a step of the cluster's time must last to be accepted.
	ClockStepTimeout = 5 * time.Minute
	// MaxClockJitter is the largest change of the cluster's time, in milliseconds, that is never treated as a step.
	MaxClockJitter = 5000
	// minReportCount other operators are a quorum with this node.
	minReportCount = cluster.Threshold - 1
	// reportMargin, in milliseconds, exceeds the error of a peer's reported time. Without it, nodes that adopt each
	// other's time would add up those errors.
	reportMargin = int64(2 * maxRoundTrip / time.Millisecond)
	// maxClockSampleAge bounds the round trip of a status whose times count. One that has waited in a socket, as during a pause
	// of this node, would set the cluster's time back by that wait.
	maxClockSampleAge = MaxClockJitter * time.Millisecond
)

// clusterClock derives the cluster's time from the operators' clocks (I9). Each offset converts this node's
// monotonic clock, in milliseconds, to Unix time.
type clusterClock struct {
	// offset is valid if hasQuorum is set.
	offset    int64
	hasQuorum bool
	// steadyOffset is the latest offset that was not part of a step, or zero. It outlasts the loss of a quorum.
	steadyOffset int64
	// steadyOperators have had a clock near steadyOffset since this node accepted it. The set is empty if the node
	// started during a step, and knows steadyOffset only from reports.
	steadyOperators cluster.OperatorSet
	// stepStartedAt is when the clocks stepped away from steadyOffset, or zero.
	stepStartedAt time.Duration
	// confirmedOffset is the latest offset that three operators' clocks had at once, to within MaxClockJitter, or zero.
	confirmedOffset int64
	// ceilingOffset is the highest median that the clocks behind steadyOffset leave possible. The median can rise to it when
	// operators connect, without a step of any clock.
	ceilingOffset int64
	// stepOffset is the latest offset of a step by at most api.MaxClockSkew that has not been accepted yet, or zero.
	stepOffset int64
}

// IsClockNear reports whether two Unix times in milliseconds differ by at most api.MaxClockSkew.
func IsClockNear(a, b int64) bool {
	return computeDistance(a, b) <= uint64(api.MaxClockSkew.Milliseconds())
}

// IsFarAhead reports whether the Unix time a exceeds b by more than api.MaxClockSkew.
func IsFarAhead(a, b int64) bool { return a > b && !IsClockNear(a, b) }

// SupportsTime reports whether sample is near candidate, and nearer to it than to alternative. All are in milliseconds.
func SupportsTime(sample, candidate, alternative int64) bool {
	return IsClockNear(sample, candidate) && computeDistance(sample, candidate) < computeDistance(sample, alternative)
}

// computeDistance is exact even if a peer sent a value that overflows the signed difference.
func computeDistance(a, b int64) uint64 { return uint64(max(a, b)) - uint64(min(a, b)) }

// HasCorrectClock reports false if peer's clock is known to be too far from cluster time for it to sign.
func (v *View) HasCorrectClock(peer *Peer) bool {
	return !v.clock.hasQuorum || IsClockNear(peer.Status.WallTime, v.clock.offset+peer.receivedAt.Milliseconds())
}

// GetClusterTime returns the median of the operators' clocks in Unix milliseconds. Unless three operators agree
// with that median, or while one contradicts a step of three by more than api.MaxClockSkew,
// it returns this node's own clock and false.
func (t *Table) GetClusterTime() (int64, bool) {
	now, _, hasQuorum := t.GetClusterTimes()
	return now, hasQuorum
}

// GetClusterTimes is GetClusterTime, and also returns what the time would be without a step that has not been accepted yet.
func (t *Table) GetClusterTimes() (now, steady int64, hasQuorum bool) {
	clock, elapsed := &t.GetView().clock, t.clock.GetMonotonicTime().Milliseconds()
	if clock.steadyOffset != 0 {
		steady = clock.steadyOffset + elapsed
	}
	if !clock.hasQuorum {
		return t.clock.GetWallTime(), steady, false
	}
	return clock.offset + elapsed, steady, true
}

// GetConfirmedTime returns the cluster's time if three clocks have agreed on it, and otherwise this node's own. Three
// operators that have never agreed follow their slowest clock.
func (t *Table) GetConfirmedTime() int64 {
	clock := &t.GetView().clock
	//guard:require I5 sim.TestSignerAbstainsIfTheAgentHasExpiredByItsClock only=confirmedOffset
	if clock.hasQuorum && computeDistance(clock.offset, clock.confirmedOffset) <= MaxClockJitter {
		return clock.offset + t.clock.GetMonotonicTime().Milliseconds()
	}
	return t.clock.GetWallTime()
}

// update returns the successor of c for the peers' latest statuses.
func (c clusterClock) update(now time.Duration, self cluster.Operator, peers []Peer) clusterClock {
	// The time that two other operators have reached restores what this node forgot in a restart or missed in a suspension.
	var reported int64
	reports := listOffsets(peers, self, func(peer *Peer) int64 { return peer.Status.SteadyTime })
	if len(reports) >= minReportCount {
		reported = reports[len(reports)-minReportCount]
	}
	next := clusterClock{steadyOffset: cmp.Or(c.steadyOffset, reported), steadyOperators: c.steadyOperators, confirmedOffset: c.confirmedOffset, ceilingOffset: c.ceilingOffset}
	preferred := cmp.Or(c.stepOffset, next.steadyOffset) // Log time may have followed the step.
	if reported > preferred+reportMargin {
		preferred = reported
	}
	var highest int64
	if next.offset, highest, next.hasQuorum = computeMedianOffset(peers, preferred, next.steadyOffset); !next.hasQuorum {
		c.offset, c.hasQuorum, c.stepStartedAt = 0, false, 0
		return c
	}
	if findOperators(peers, func(offset int64) bool { return computeDistance(offset, next.offset) <= MaxClockJitter }).Len() >= cluster.Threshold {
		next.confirmedOffset = next.offset
	}
	stepStartedAt := cmp.Or(c.stepStartedAt, now)
	agreeing := slices.DeleteFunc(reports, func(offset int64) bool { return !SupportsTime(offset, next.offset, next.steadyOffset) })
	isStep := next.steadyOffset != 0 && next.hasStepped() && len(agreeing) < minReportCount
	majority := findOperatorsNear(peers, next.offset)
	if !isStep || now-stepStartedAt >= ClockStepTimeout {
		if !IsClockNear(next.offset, next.steadyOffset) {
			next.steadyOperators = 0
		}
		if next.steadyOffset != 0 { // The ceiling never widens, so the loss of clocks hides no later step.
			highest = min(highest, c.ceilingOffset)
		}
		next.ceilingOffset = max(next.offset, highest)
		next.steadyOffset, next.steadyOperators = next.offset, next.steadyOperators|majority
		return next
	}
	if next.stepStartedAt = stepStartedAt; IsClockNear(next.offset, next.steadyOffset) {
		next.stepOffset = next.offset
	}
	//guard:effect I9 TestStepOfThreeClocksIsAcceptedOnlyIfItLasts
	next.hasQuorum = IsClockNear(next.offset, next.steadyOffset) || next.findContradictingOperators(peers) == 0 || next.isCorrection(majority)
	return next
}

// hasStepped reports whether offset is far from steadyOffset, or more than MaxClockJitter ahead of it and of ceilingOffset.
func (c clusterClock) hasStepped() bool {
	return !IsClockNear(c.offset, c.steadyOffset) || c.offset > max(c.steadyOffset, c.ceilingOffset)+MaxClockJitter
}

// findContradictingOperators returns the operators that have a node whose own clock supports steadyOffset against offset.
func (c clusterClock) findContradictingOperators(peers []Peer) cluster.OperatorSet {
	return findOperators(peers, func(offset int64) bool { return SupportsTime(offset, c.steadyOffset, c.offset) })
}

// isCorrection reports whether the median moved to majority because one or two clocks joined others that never had
// the steady time. A node that started during the step did not see which clocks moved, and requires four.
func (c clusterClock) isCorrection(majority cluster.OperatorSet) bool {
	if c.steadyOperators == 0 {
		return majority.Len() > cluster.Threshold
	}
	return (majority & c.steadyOperators).Len() < cluster.Threshold
}

// CheckClockStep returns an error while the clocks have no quorum because an operator contradicts their step.
func (v *View) CheckClockStep() error {
	clock := &v.clock
	if clock.hasQuorum || clock.stepStartedAt == 0 {
		return nil
	}
	step := (time.Duration(clock.offset-clock.steadyOffset) * time.Millisecond).Round(time.Second)
	return fmt.Errorf("the clocks of operators %v stepped by %v, and those of operators %v did not: correct the wrong clocks, or the step counts after %v",
		findOperatorsNear(v.Peers, clock.offset).ListNumbers(), step, clock.findContradictingOperators(v.Peers).ListNumbers(), ClockStepTimeout)
}

// computeMedianOffset returns an offset that the median of all five clocks can have, given those that are connected.
// It chooses the one nearest to preferred, or else to previous, so that the loss of a clock never moves the time.
// Without those it chooses the lowest, so two fast clocks never move log time, which cannot go back.
// It reports whether three clocks are near the result, so that at least one honest clock is. highest is the highest such offset.
func computeMedianOffset(peers []Peer, preferred, previous int64) (median, highest int64, hasQuorum bool) {
	offsets := listOffsets(peers, 0, func(peer *Peer) int64 { return peer.Status.WallTime })
	if len(offsets) < cluster.Threshold {
		return 0, 0, false
	}
	lowest, highest := offsets[len(offsets)-cluster.Threshold], offsets[cluster.Threshold-1]
	for _, candidate := range [...]int64{preferred, previous, lowest} {
		//guard:require I9 TestTwoWrongClocksCannotMoveClusterTime
		if median = min(max(candidate, lowest), highest); findOperatorsNear(peers, median).Len() >= cluster.Threshold {
			return median, highest, true
		}
	}
	return 0, 0, false
}

// computeOffset takes a Unix time from the peer's latest status.
func (p *Peer) computeOffset(reportedTime int64) int64 {
	return reportedTime + (p.RoundTrip/2 - p.receivedAt).Milliseconds()
}

// extrapolateClocks returns status with the times that the peer's latest status implies for now.
func (p *Peer) extrapolateClocks(status peerproto.NodeStatus, now time.Duration) *peerproto.NodeStatus {
	elapsed := now.Milliseconds() - p.receivedAt.Milliseconds()
	status.WallTime, status.SteadyTime = p.Status.WallTime+elapsed, 0
	if p.Status.SteadyTime != 0 {
		status.SteadyTime = p.Status.SteadyTime + elapsed
	}
	return &status
}

// listOffsets returns, in ascending order, the highest offset among the nodes of each operator but excluded.
// getTime returns zero for a peer that has reported none.
func listOffsets(peers []Peer, excluded cluster.Operator, getTime func(*Peer) int64) (offsets []int64) {
	var previous cluster.Operator
	for i := range peers {
		peer := &peers[i]
		switch operator, offset := peer.ID.Operator(), peer.computeOffset(getTime(peer)); {
		case getTime(peer) == 0 || operator == excluded:
		case operator == previous:
			offsets[len(offsets)-1] = max(offsets[len(offsets)-1], offset)
		default:
			offsets, previous = append(offsets, offset), operator
		}
	}
	slices.Sort(offsets)
	return offsets
}

// findOperatorsNear returns the operators that have a node whose own clock is near offset.
func findOperatorsNear(peers []Peer, offset int64) cluster.OperatorSet {
	return findOperators(peers, func(nodeOffset int64) bool { return IsClockNear(nodeOffset, offset) })
}

// findOperators returns the operators that have a node whose own clock's offset satisfies matches.
func findOperators(peers []Peer, matches func(offset int64) bool) (operators cluster.OperatorSet) {
	for i := range peers {
		if peer := &peers[i]; peer.receivedAt != 0 && matches(peer.computeOffset(peer.Status.WallTime)) {
			operators = operators.With(peer.ID.Operator())
		}
	}
	return operators
}

// DescribeLogTimeAhead returns the message for a shard whose log time is ahead of clusterTime.
func DescribeLogTimeAhead(shard cluster.Shard, logTime, clusterTime int64) string {
	return fmt.Sprintf("the log time of shard %d is %s, which is %d s ahead of the cluster's time, because three operators' clocks were ahead",
		shard, time.UnixMilli(logTime).UTC().Format(time.RFC3339), (logTime-clusterTime)/1000)
}
