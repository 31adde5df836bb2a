package model

import (
	"fmt"
	"slices"
)

// A step names one transition.
type step struct {
	// actor is the index of an honest operator, or noActor.
	actor  int
	action string
}

// noActor marks a step of the leader, of a round's signers or of the environment.
const noActor = -1

func (s step) String() string {
	if s.actor == noActor {
		return s.action
	}
	return fmt.Sprintf("%c: %s", 'A'+s.actor, s.action)
}

// A system is a finite graph of states of type S.
type system[S any] interface {
	getInitialState() S
	// visitSuccessors calls visit for each step from state, always in the same order.
	visitSuccessors(state *S, visit func(step, S))
	// computeFingerprint returns equal values for states that differ only in the names of the operators.
	computeFingerprint(state *S) uint64
	// findViolations returns the properties that state breaks. isTerminal says that it has no successor.
	findViolations(state *S, isTerminal bool) property
}

// A searchResult describes a finished search.
type searchResult struct {
	stateCount int
	// actions holds the action of each step that the search has taken.
	actions map[string]bool
	// violations is zero if all states keep the checked properties. Otherwise trace is a shortest path to one that does not.
	violations property
	trace      []step
}

// An edge leads to a state from the one with the number parent, of which it is the successor with the number ordinal.
type edge struct{ parent, ordinal int32 }

// searchStates visits the states of sys breadth first, until one breaks a property in checked. It stores only a 64-bit
// fingerprint of each visited state, so among n states it skips one with a probability of about n²/2⁶⁵.
func searchStates[S any](sys system[S], checked property) searchResult {
	result := searchResult{actions: make(map[string]bool)}
	level, edges := []S{sys.getInitialState()}, []edge{{}}
	visited := map[uint64]struct{}{sys.computeFingerprint(&level[0]): {}}
	var nextLevel []S
	var current edge
	var successor S
	visit := func(taken step, state S) {
		successor = state
		previousCount := len(visited)
		if visited[sys.computeFingerprint(&successor)] = struct{}{}; len(visited) > previousCount {
			nextLevel, edges, result.actions[taken.action] = append(nextLevel, state), append(edges, current), true
		}
		current.ordinal++
	}
	for ; len(level) > 0; level, nextLevel = nextLevel, level[:0] {
		for i := range level {
			current = edge{parent: int32(result.stateCount)}
			result.stateCount++
			sys.visitSuccessors(&level[i], visit)
			if result.violations = sys.findViolations(&level[i], current.ordinal == 0) & checked; result.violations != 0 {
				result.trace = rebuildTrace(sys, edges, current.parent)
				return result
			}
		}
	}
	return result
}

// rebuildTrace returns the steps from the initial state to the state with the number last.
func rebuildTrace[S any](sys system[S], edges []edge, last int32) (trace []step) {
	var ordinals []int32
	for ; last != 0; last = edges[last].parent {
		ordinals = append(ordinals, edges[last].ordinal)
	}
	state := sys.getInitialState()
	for _, ordinal := range slices.Backward(ordinals) {
		parent := state
		sys.visitSuccessors(&parent, func(taken step, successor S) {
			if ordinal--; ordinal == -1 {
				trace, state = append(trace, taken), successor
			}
		})
	}
	return trace
}
