package model

import "hash/maphash"

// protocol is the system of one shard under a scenario.
type protocol struct {
	scenario
	logs logTree
	seed maphash.Seed
	// visit takes the successors of the state that is being expanded.
	visit func(step, state)
	// successor is the buffer in which takeStep builds one.
	successor state
}

func newProtocol(config scenario) *protocol {
	return &protocol{scenario: config, logs: logTree{{}}, seed: maphash.MakeSeed()}
}

func (p *protocol) getInitialState() (s state) {
	for i := range operatorCount - p.dishonestCount - p.downCount {
		s.replicas[i].role = roleVoter
	}
	return s
}

// computeFingerprint adds the replicas' hashes, so their order does not matter.
func (p *protocol) computeFingerprint(s *state) uint64 {
	fingerprint := maphash.Comparable(p.seed, s.sharedState)
	for _, r := range s.replicas {
		fingerprint += maphash.Comparable(p.seed, r)
	}
	return fingerprint
}

func (p *protocol) visitSuccessors(s *state, visit func(step, state)) {
	p.visit = visit
	if !p.hasForks {
		p.visitCommits(s)
	}
	for i := range s.replicas {
		if s.replicas[i].role != roleDown {
			p.visitReplicaSteps(s, i)
		}
	}
	if !s.isCompleting {
		p.visitSignerSteps(s)
		p.visitFaults(s)
		p.visitCompletionStarts(s)
	}
}

// takeStep visits the state that results from change, unless that changes nothing. The second argument of
// change is the replica of actor, or nil for noActor.
func (p *protocol) takeStep(s *state, actor int, action string, change func(*state, *replica)) {
	next := &p.successor
	*next = *s
	var r *replica
	if actor != noActor {
		r = &next.replicas[actor]
	}
	if change(next, r); *next != *s {
		p.visit(step{actor, action}, *next)
	}
}
