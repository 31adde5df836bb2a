package peerproto

import (
	"encoding/binary"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// MaxReportedSums bounds the sums of one member in a VoteReport.
const MaxReportedSums = 2

// VoteQuery asks a replica for its VoteReport of a direct round; see package vote.
type VoteQuery struct {
	Round logformat.RoundID
	// Number is zero in a leader's query. Otherwise the sender is about to sign the Void at the cleared level.
	Number uint64
	// Head and Certificate are set with Number. They are the result of fork.Releaser.ShowCertificate for the Close.
	Head        SignedHead
	Certificate Certificate
}

func (*VoteQuery) getKind() messageKind { return kindVoteQuery }

func (m *VoteQuery) appendTo(data []byte) []byte {
	if data = binary.AppendUvarint(m.Round.Append(data), m.Number); m.Number == 0 {
		return data
	}
	return m.Certificate.Append(m.Head.Append(data))
}

func (m *VoteQuery) readFrom(decoder *codec.Decoder) {
	if m.Round, m.Number = logformat.ReadRoundID(decoder), decoder.ReadUvarint(); m.Number != 0 {
		m.Head, m.Certificate = ReadSignedHead(decoder), ReadCertificate(decoder)
	}
}

// VoteReport is all that a replica knows about one direct round.
type VoteReport struct {
	Round logformat.RoundID
	// Query is the Number of the VoteQuery that the report answers. It is zero in a report to the leader.
	Query uint64
	// IsRetired says that another replica may have voted for the sender's operator since.
	IsRetired bool
	// MayHaveVoted holds the members for which the sender has a vote, or may have deleted one.
	MayHaveVoted logformat.Members
	// Sums is in ascending order of position. A member in MayHaveVoted has the sender's own sum, and any other has those that it has heard.
	Sums []logformat.MemberSums
	// MissingSigners holds the round's signers from which the sender has no reply.
	MissingSigners cluster.OperatorSet
	// Applied and Cleared are the sender's signatures of the Void at those levels, if any.
	Applied, Cleared logformat.VoidSignature
}

func (*VoteReport) getKind() messageKind { return kindVoteReport }

func (m *VoteReport) appendTo(data []byte) []byte {
	data = m.MayHaveVoted.Append(codec.AppendBool(binary.AppendUvarint(m.Round.Append(data), m.Query), m.IsRetired))
	data = binary.AppendUvarint(data, uint64(len(m.Sums)))
	for _, member := range m.Sums {
		data = logformat.AppendSums(append(data, byte(member.Position)), member.Sums)
	}
	return m.Cleared.Append(m.Applied.Append(append(data, byte(m.MissingSigners))))
}

func (m *VoteReport) readFrom(decoder *codec.Decoder) {
	m.Round, m.Query, m.IsRetired = logformat.ReadRoundID(decoder), decoder.ReadUvarint(), decoder.ReadBool()
	m.MayHaveVoted = logformat.ReadMembers(decoder)
	for i := range decoder.ReadCount(2) {
		member := logformat.MemberSums{Position: logformat.ReadPosition(decoder), Sums: logformat.ReadSums(decoder)}
		if len(member.Sums) == 0 || len(member.Sums) > MaxReportedSums || i > 0 && member.Position <= m.Sums[i-1].Position {
			decoder.Fail("report lacks ascending positions with 1 to MaxReportedSums sums each")
			return
		}
		m.Sums = append(m.Sums, member)
	}
	m.MissingSigners = cluster.OperatorSet(decoder.ReadUint8())
	m.Applied, m.Cleared = logformat.ReadVoidSignature(decoder), logformat.ReadVoidSignature(decoder)
	if m.Applied.Level == logformat.VoidCleared || m.Cleared.Level == logformat.VoidApplied {
		decoder.Fail("report has a void signature of the wrong level")
	}
}
