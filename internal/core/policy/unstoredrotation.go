package policy

import (
	"maps"
	"slices"

	"github.com/cuvane/cuvane/api"
)

// An UnstoredRotation is a key's last rotation of entry version 4, which stores no Rotation. Passed is part of both keys' own sums.
type UnstoredRotation struct {
	NewKey api.Key
	Passed AgentTotals
}

// KeepUnstoredRotation must precede a change of Successor from entry version 5 on.
func (s *AgentSpending) KeepUnstoredRotation() {
	if s.HasUnstoredRotation() {
		s.MayOverlap, s.Unstored = true, UnstoredRotation{NewKey: s.Successor, Passed: s.AgentTotals}
	}
}

// GetUnstoredRotation returns the zero value if the key had no Successor at the end of entry version 4.
func (s AgentSpending) GetUnstoredRotation() UnstoredRotation {
	s.KeepUnstoredRotation()
	return s.Unstored
}

// HasSealedSinceUnstoredRotation reports whether the key's own total exceeds what it has passed.
func (s *AgentSpending) HasSealedSinceUnstoredRotation() bool {
	return subtractSaturating(s.Total, s.Inherited.Total) > s.GetUnstoredRotation().Passed.Total
}

// ListUnstoredSuccessors returns the keys whose own sums include passed, the sums of key at its UnstoredRotation. Entry version 4
// cleared the Successor of a key that inherited, so each link of the chain is later than the one before.
func (load AgentLoader) ListUnstoredSuccessors(key api.Key) (successors []api.Key, passed AgentTotals) {
	first := load(key).GetUnstoredRotation()
	for key = first.NewKey; key != (api.Key{}) && len(successors) < maxSuccessorCount; key = load(key).GetUnstoredRotation().NewKey {
		successors = append(successors, key)
	}
	return successors, first.Passed
}

// addUnstoredOverlaps returns newSide with the own sums of oldSide's keys that an UnstoredRotation has made part of another key's
// own sums. If oldSide has that key, it accounts for them.
func (load AgentLoader) addUnstoredOverlaps(oldSide, newSide map[api.Key]AgentTotals, now int64) map[api.Key]AgentTotals {
	result := maps.Clone(newSide)
	for _, key := range slices.SortedFunc(maps.Keys(oldSide), compareKeys) {
		successors, passed := load.ListUnstoredSuccessors(key)
		if slices.ContainsFunc(successors, func(successor api.Key) bool { return hasKey(newSide, successor) || hasKey(oldSide, successor) }) {
			result[key] = result[key].combine(passed, selectLarger, now)
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(newSide), compareKeys) {
		successors, passed := load.ListUnstoredSuccessors(key)
		for _, successor := range successors {
			result[successor] = result[successor].combine(passed, selectLarger, now)
		}
	}
	return result
}
