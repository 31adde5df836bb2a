package recovery

import (
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// A signature of a direct round may have been returned although no log has its seal. Its sum is then on the disks of four
// operators. So each report lists its replicas' votes, and a plan seals the undecided payments with them.

// Vote is a logformat.Vote in a file.
type Vote struct {
	member
	R      []byte   `json:"r"`
	Masked api.Hash `json:"masked"`
}

// member is one position of one direct round.
type member struct {
	Index    uint64             `json:"index"`
	Hash     api.Hash           `json:"hash"`
	Position logformat.Position `json:"position"`
}

func (m member) getRound() logformat.RoundID { return logformat.RoundID{Index: m.Index, Hash: m.Hash} }

func (v *Vote) getSum() logformat.Sum { return logformat.Sum{R: v.R, Masked: [32]byte(v.Masked)} }

func describeVotes(votes []logformat.Vote) (described []Vote) {
	for _, vote := range votes {
		described = append(described, Vote{member{vote.Round.Index, vote.Round.Hash, vote.Position}, vote.Sum.R, api.Hash(vote.Sum.Masked)})
	}
	return described
}

// checkVotes rejects what would make a plan's command malformed.
func checkVotes(votes []Vote) error {
	for _, vote := range votes {
		//guard:reject I9 TestApproveRejectsAMalformedVote
		if vote.Position >= logformat.MaxRoundSize || len(vote.R) == 0 || len(vote.R) > logformat.MaxRSize {
			return fmt.Errorf("a vote at index %d has position %d and an r of %d bytes: expected at most %d, and 1 to %d bytes",
				vote.Index, vote.Position, len(vote.R), logformat.MaxRoundSize-1, logformat.MaxRSize)
		}
	}
	return nil
}

// voteSelection collects the distinct votes that fit one logformat.Recovery.
type voteSelection struct {
	votes    []Vote
	byMember map[member]memberVotes
	rounds   map[logformat.RoundID]bool
	// size is at least the number of bytes that votes take in the command.
	size int
}

type memberVotes struct {
	sums []logformat.Sum
	// operators holds those that have added one of sums.
	operators cluster.OperatorSet
}

// add takes a vote of reporters, which is one operator, or none for an earlier plan. Each operator adds one sum to a member, so
// that none can displace another's.
func (s *voteSelection) add(vote Vote, reporters cluster.OperatorSet) {
	known, sum, round := s.byMember[vote.member], vote.getSum(), vote.getRound()
	if slices.ContainsFunc(known.sums, sum.Equal) {
		return
	}
	size := s.size + len(sum.Append(nil)) + 2 // The position and the number of sums.
	if !s.rounds[round] {
		size += len(round.Append(nil)) + 1
	}
	//guard:reject I3 TestInventedVotesDisplaceNoOther
	if known.operators&reporters != 0 || len(known.sums) == logformat.MaxSumCount || size > logformat.MaxDroppedSealsSize {
		return
	}
	s.byMember[vote.member] = memberVotes{append(known.sums, sum), known.operators | reporters}
	s.votes, s.rounds[round], s.size = append(s.votes, vote), true, size
}

// addVotes gives p the votes of logs, and of earlier plans, whose reporters may have lost them since. It takes one of each log in
// turn, so that a report with invented votes gets only its share of the command.
func (p *Plan) addVotes(logs []Log, earlier []PreviousPlan) {
	selection, longestCount := voteSelection{byMember: make(map[member]memberVotes), rounds: make(map[logformat.RoundID]bool)}, 0
	for _, log := range logs {
		longestCount = max(longestCount, len(log.Votes))
	}
	for i := range longestCount {
		for j := range logs {
			if log := &logs[j]; i < len(log.Votes) {
				selection.add(log.Votes[i], cluster.NewOperatorSet(log.getNode().Operator()))
			}
		}
	}
	for _, plan := range earlier {
		for _, vote := range plan.Seals.Votes {
			//guard:effect I3 TestRestartedRecoveryKeepsTheVotesOfTheFirstPlan
			selection.add(vote, 0)
		}
	}
	p.Seals.Votes = selection.votes
}

// groupVotes returns votes as a logformat.Recovery has them, and their size in it.
func groupVotes(votes []Vote) (rounds []logformat.SealRound, size int) {
	roundIndexes, memberIndexes := make(map[logformat.RoundID]int), make(map[member]int)
	for _, vote := range votes {
		id := vote.getRound()
		if _, found := roundIndexes[id]; !found {
			roundIndexes[id], rounds = len(rounds), append(rounds, logformat.SealRound{Round: id})
		}
		members := &rounds[roundIndexes[id]].Members
		if _, found := memberIndexes[vote.member]; !found {
			memberIndexes[vote.member], *members = len(*members), append(*members, logformat.MemberSums{Position: vote.Position})
		}
		sums := &(*members)[memberIndexes[vote.member]].Sums
		*sums = append(*sums, vote.getSum())
	}
	for i := range rounds {
		size += len(rounds[i].Append(nil))
	}
	return rounds, size
}
