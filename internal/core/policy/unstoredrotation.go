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

// ListUnstoredSuccessors returns the keys whose own sums include passed, the sums of key at its UnstoredRotation. It follows
// only the links that a lost payment follows.
func (load AgentLoader) ListUnstoredSuccessors(key api.Key) (successors []api.Key, passed AgentTotals) {
	spending := load(key)
	spending.KeepUnstoredRotation()
	passed = spending.Unstored.Passed
	for key = spending.Unstored.NewKey; key != (api.Key{}) && len(successors) < maxSuccessorCount; key = spending.Successor {
		if successors, spending = append(successors, key), load(key); !spending.HasUnstoredRotation() {
			break
		}
	}
	return successors, passed
}

// addUnstoredOverlaps returns newSide with the own sums of oldSide's keys that it has through an UnstoredRotation.
func (load AgentLoader) addUnstoredOverlaps(oldSide, newSide map[api.Key]AgentTotals, now int64) map[api.Key]AgentTotals {
	result := maps.Clone(newSide)
	for _, key := range slices.SortedFunc(maps.Keys(oldSide), compareKeys) {
		successors, passed := load.ListUnstoredSuccessors(key)
		if slices.ContainsFunc(successors, func(successor api.Key) bool { return hasKey(newSide, successor) }) {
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
