package history

import (
	"cmp"
	"slices"
	"sort"

	"github.com/cuvane/cuvane/api"
)

// instant is a bound on when the cluster took a step. Log time orders steps, and client time orders
// the steps within one millisecond of log time, which lasts long after a clock jumps back.
type instant struct{ log, client Time }

func (a instant) compare(b instant) int {
	return cmp.Or(cmp.Compare(a.log, b.log), cmp.Compare(a.client, b.client))
}

// timeline is a list of weighted instants with prefix sums.
type timeline []timelineEvent

type timelineEvent struct {
	instant
	weight api.Amount // after accumulate, the sum up to and including this event
}

func (t timeline) accumulate() {
	slices.SortFunc(t, func(a, b timelineEvent) int { return a.compare(b.instant) })
	for i := 1; i < len(t); i++ {
		t[i].weight += t[i-1].weight
	}
}

// sumBefore returns the weight of the events strictly before bound.
func (t timeline) sumBefore(bound instant) api.Amount {
	if count := sort.Search(len(t), func(i int) bool { return t[i].compare(bound) >= 0 }); count > 0 {
		return t[count-1].weight
	}
	return 0
}

// sumThrough returns the weight of the events at or before bound.
func (t timeline) sumThrough(bound instant) api.Amount {
	return t.sumBefore(instant{bound.log, bound.client + 1})
}

// holdSet holds the periods in which payments count against a limit.
type holdSet struct{ starts, ends timeline }

func (s *holdSet) add(start, end instant, weight api.Amount) {
	s.starts = append(s.starts, timelineEvent{start, weight})
	s.ends = append(s.ends, timelineEvent{end, weight})
}

func (s *holdSet) accumulate() {
	s.starts.accumulate()
	s.ends.accumulate()
}

// checkLimit checks that the payments never exceeded l, and that none was refused while l had room.
func (c *checker) checkLimit(l *limit, payments []*record) {
	if !c.canBind(l, payments) {
		return
	}
	c.checkSeals(l, payments)
	c.checkReservations(l, payments)
	if !l.mayOvercount {
		c.checkRefusals(l, payments)
	}
}

// canBind reports whether l refused one of the payments or is below their total under some version.
func (c *checker) canBind(l *limit, payments []*record) bool {
	var total api.Amount
	for _, r := range payments {
		if r.state == StateRefused && c.getReason(r.reason) == l.reason {
			return true
		}
		total += l.getWeight(r)
	}
	return slices.ContainsFunc(l.caps, func(bound *api.Amount) bool { return bound != nil && *bound < total })
}

// checkSeals checks the sealed sum after each seal against the cap of that seal's policy version. It
// is exact to one micro-dollar: seals that tie in log time and version are under the same cap, so their
// order does not matter. A pinned payment can be sealed after others of later versions, whose cap may be
// higher. Its own cap does not bound those.
func (c *checker) checkSeals(l *limit, payments []*record) {
	seals := slices.DeleteFunc(slices.Clone(payments), func(r *record) bool { return !r.isCharged() })
	slices.SortFunc(seals, func(a, b *record) int {
		return cmp.Or(cmp.Compare(a.decidedAt, b.decidedAt), cmp.Compare(l.getVersion(a), l.getVersion(b)), cmp.Compare(a.id, b.id))
	})
	var sum api.Amount
	oldest, latestVersion := 0, uint32(0)
	for i, r := range seals {
		for ; l.getExpiry(seals[oldest].decidedAt) <= r.decidedAt; oldest++ {
			sum -= l.getWeight(seals[oldest])
		}
		sum += l.getWeight(r)
		version, boundedSum := l.getVersion(r), sum
		bound := l.caps[version-1]
		if latestVersion = max(latestVersion, version); bound != nil && sum > *bound && version < latestVersion {
			for _, earlier := range seals[oldest:i] {
				if l.getVersion(earlier) > version {
					boundedSum -= l.getWeight(earlier)
				}
			}
		}
		if bound != nil && boundedSum > *bound {
			c.report(P2, r, "was sealed at %s and brought the sum to %v, above the limit of %v (%s)",
				r.decidedAt, l.formatSum(boundedSum), l.formatSum(*bound), l.reason)
		}
	}
}

// wasReserved reports whether the answers prove that the payment passed its first evaluation.
func wasReserved(r *record) bool {
	return r.isAccepted() && (r.state != StateRefused || r.wasPending || r.wasApproved || r.decidedAt > r.createdAt)
}

// checkReservations checks each reservation against the payments that certainly counted at that
// moment. This finds open reservations that were left out of a cap, even if they were never sealed.
func (c *checker) checkReservations(l *limit, payments []*record) {
	var certain holdSet
	for _, r := range payments {
		if !wasReserved(r) {
			continue
		}
		start, end := instant{r.createdAt, r.acceptedBy}, instant{r.decidedAt, r.awaitingAt}
		if r.isCharged() {
			end = instant{l.getExpiry(r.decidedAt), 0}
		} else if r.state == StateOpen {
			end = instant{max(r.createdAt, c.getEarliestLogTime(r.awaitingAt)), r.awaitingAt}
		}
		if l.reason == api.ReasonRateLimitExceeded && (c.mayNeedApproval(r) || c.mayHaveBeenInterrupted(r)) {
			start = instant{cmp.Or(r.decidedAt, never), r.finalizedBy} // A rate ignores payments that wait.
		}
		if start.compare(end) < 0 {
			certain.add(start, end, l.getWeight(r))
		}
	}
	certain.accumulate()
	for _, r := range payments {
		if !wasReserved(r) {
			continue
		}
		started := certain.starts.sumBefore(instant{r.createdAt, r.sent})
		ended := certain.ends.sumThrough(instant{r.createdAt, r.acceptedBy})
		sum := started - min(started, ended) + l.getWeight(r)
		first, last := l.findVersions(r.sent, r.acceptedBy)
		if !slices.ContainsFunc(l.caps[first-1:last], func(bound *api.Amount) bool { return bound == nil || sum <= *bound }) {
			c.report(P2, r, "was reserved at %s and brought the sum to at least %v, above the limit of %v (%s)",
				r.createdAt, l.formatSum(sum), l.formatSum(*l.caps[last-1]), l.reason)
		}
	}
}

// mayHaveReserved reports whether the payment can have counted against a limit at any time.
func (c *checker) mayHaveReserved(r *record) bool {
	if r.state != StateRefused || wasReserved(r) {
		return r.defect == 0
	}
	// The payment was refused in the millisecond of its creation. A rule of the policy does that at the
	// first evaluation, unless an edit caused a second one.
	if reason := c.getReason(r.reason); !isLimitReason(reason) && !slices.Contains(requestReasons, reason) {
		return r.defect == 0
	}
	w := &c.wallets[r.wallet]
	firstWallet, _ := w.policies.findVersions(r.sent, r.sent)
	firstBusiness, _ := c.businesses[w.business].policies.findVersions(r.sent, r.sent)
	return r.defect == 0 && (r.walletVersion > firstWallet || r.businessVersion > firstBusiness)
}

// checkRefusals checks each refusal by l against all payments that can have counted at that moment.
func (c *checker) checkRefusals(l *limit, payments []*record) {
	var possible holdSet
	for _, r := range payments {
		if !c.mayHaveReserved(r) {
			continue
		}
		start, end := instant{r.createdAt, r.sent}, instant{never, never}
		switch {
		case r.state == StateUnknown:
			start.log = c.getEarliestLogTime(r.sent)
		case r.state == StateRefused:
			end = instant{r.decidedAt, r.finalizedBy}
		case r.isCharged():
			end = instant{l.getExpiry(r.decidedAt).Add(l.expirySlack) - 1, never}
		}
		possible.add(start, end, l.getWeight(r))
	}
	possible.accumulate()
	for _, r := range payments {
		if r.state != StateRefused || c.getReason(r.reason) != l.reason {
			continue
		}
		sum := possible.starts.sumThrough(instant{r.decidedAt, r.finalizedBy}) - possible.ends.sumBefore(instant{r.decidedAt, r.awaitingAt})
		isExact := true
		if !c.mayHaveReserved(r) {
			sum, isExact = sum.Add(l.getWeight(r))
		}
		switch bound := l.caps[l.getVersion(r)-1]; {
		case !isExact || bound != nil && sum > *bound || l.hasOtherCause != nil && l.hasOtherCause(r):
		case bound == nil:
			c.reportWrongRefusal(r, "was refused with %s, but policy version %d has no such limit", l.reason, l.getVersion(r))
		default:
			c.reportWrongRefusal(r, "was refused with %s at %s, but would have brought the sum to at most %v of %v",
				l.reason, r.decidedAt, l.formatSum(sum), l.formatSum(*bound))
		}
	}
}
