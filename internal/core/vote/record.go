package vote

import (
	"fmt"
	"math/bits"

	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

const recordVersion = 1

// A vote holds a replica's sums in one round. It is immutable.
type vote struct {
	members logformat.Members
	// sums is indexed by position.
	sums []logformat.Sum
}

// recordState is a Voter's state for storing votes.
type recordState struct {
	lastKey uint64
	// voteCount is the number of members in all votes.
	voteCount int
	// records is reused for each write.
	records []disk.VoteRecord
}

// encodeRecord returns the data of the disk.VoteRecord of b.
func (b *ballot) encodeRecord() []byte {
	size := 64
	for position := range b.members.All() {
		size += 1 + len(b.sums[position].R) + len(b.sums[position].Masked)
	}
	data := b.members.Append(b.id.Append(append(make([]byte, 0, size), recordVersion)))
	for position := range b.members.All() {
		data = b.sums[position].Append(data)
	}
	return data
}

// readRecord reads what encodeRecord returned.
func readRecord(d *codec.Decoder) (id logformat.RoundID, stored vote) {
	d.ReadVersion(recordVersion)
	if id, stored.members = logformat.ReadRoundID(d), logformat.ReadMembers(d); stored.members == 0 {
		d.Fail("vote has no member")
	}
	stored.sums = make([]logformat.Sum, bits.Len64(uint64(stored.members)))
	for position := range stored.members.All() {
		stored.sums[position] = logformat.ReadSum(d)
	}
	return id, stored
}

func visitRecords(records []disk.VoteRecord, visit func(key uint64, id logformat.RoundID, stored vote)) error {
	for _, record := range records {
		d := codec.NewDecoder(record.Data)
		id, stored := readRecord(&d)
		if err := d.Finish(); err != nil {
			return fmt.Errorf("decode the stored votes with key %d: %w", record.Key, err)
		}
		visit(record.Key, id, stored)
	}
	return nil
}

// ListStoredVotes returns the votes in a replica's log, for the report of an offline recovery (rule 12). Some may be of payments
// that have ended.
func ListStoredVotes(log disk.LogState) (votes []logformat.Vote, err error) {
	err = visitRecords(log.Votes, func(_ uint64, id logformat.RoundID, stored vote) {
		for position := range stored.members.All() {
			votes = append(votes, logformat.Vote{Round: id, Position: position, Sum: stored.sums[position]})
		}
	})
	return votes, err
}

func (v *Voter) loadRecords(records []disk.VoteRecord) error {
	return visitRecords(records, func(key uint64, id logformat.RoundID, stored vote) {
		b := v.findOrAddBallot(id)
		//guard:effect I3 TestRestartedReplicaKeepsItsVote
		v.setVote(b, stored)
		b.key, v.lastKey = key, key
	})
}

func (v *Voter) setVote(b *ballot, cast vote) {
	b.vote, v.voteCount = cast, v.voteCount+cast.members.Len()
}

func (v *Voter) saveVotes(ballots []*ballot) {
	if len(ballots) == 0 {
		return
	}
	for _, b := range ballots {
		v.lastKey++
		b.key, v.records = v.lastKey, append(v.records, disk.VoteRecord{Key: v.lastKey, Data: b.encodeRecord()})
	}
	writeCount := v.config.Store.SaveVotes(v.records)
	for _, b := range ballots {
		b.writeCount = writeCount
	}
	clear(v.records)
	v.records = v.records[:0]
}

func (v *Voter) deleteVote(b *ballot) {
	if b.members != 0 {
		v.voteCount -= b.members.Len()
		v.config.Store.DeleteVotes(b.key)
	}
}

// ExportVotes returns all votes, synced or not, for a handover (rule 11).
func (v *Voter) ExportVotes() (data []byte) {
	for _, b := range v.ballots {
		if b.members != 0 {
			//guard:effect I3 sim.TestMovedVoterStillBlocksAVoid sim.TestMovedVotersPreventTheFailureOfAReturnedSignature
			data = append(data, b.encodeRecord()...)
		}
	}
	return data
}

// ImportVotes takes the result of ExportVotes from the operator's previous voter, and starts to store it. It must precede
// the Releaser's part of that handover, whose write then follows this one. After an error it has taken nothing.
func (v *Voter) ImportVotes(data []byte) error {
	var received []ballot
	d := codec.NewDecoder(data)
	for d.Len() > 0 && d.Err() == nil {
		id, stored := readRecord(&d)
		received = append(received, ballot{id: id, vote: stored})
	}
	if err := d.Finish(); err != nil {
		return fmt.Errorf("decode the votes of a handover: %w", err)
	}
	var added []*ballot
	for i := range received {
		if b := v.findOrAddBallot(received[i].id); b.members == 0 {
			v.setVote(b, received[i].vote)
			added = append(added, b)
		}
	}
	//guard:effect I3 TestSuccessorStoresTheVotesOfAHandover
	v.saveVotes(added)
	return nil
}
