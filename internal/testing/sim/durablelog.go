package sim

import (
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/vote"
)

// durableLog is the part of a replica's disk that a crash keeps.
type durableLog struct {
	commitIndex uint64
	votes       []logformat.Vote
}

// readDurableLog returns nil if n has no replica of the shard.
func (n *node) readDurableLog(id cluster.Shard) *durableLog {
	if n.storage.disks[id] == nil {
		return nil
	}
	stored := must(n.storage.disks[id].Log().Load())
	return &durableLog{max(stored.HardState.Commit, stored.BaseIndex), must(vote.ListStoredVotes(stored))}
}

func (l *durableLog) findVote(member roundMember) logformat.Sum {
	for i := 0; l != nil && i < len(l.votes); i++ {
		if stored := l.votes[i]; stored.Round == member.round && stored.Position == member.position {
			return stored.Sum
		}
	}
	return logformat.Sum{}
}
