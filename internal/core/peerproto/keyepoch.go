package peerproto

import (
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// EpochProposal passes an encoded cluster.Proposal to the replicas of shard 0.
type EpochProposal struct{ Data []byte }

func (*EpochProposal) getKind() messageKind              { return kindEpochProposal }
func (m *EpochProposal) appendTo(data []byte) []byte     { return codec.AppendBytes(data, m.Data) }
func (m *EpochProposal) readFrom(decoder *codec.Decoder) { m.Data = decoder.ReadBytes() }

// EpochAttestations holds the attestations that the sender has collected for one entry; see package keyepoch.
type EpochAttestations struct {
	Statement logformat.SwitchStatement
	// Signatures holds, at index i-1, that of each operator i in Attesters.
	Attesters  cluster.OperatorSet
	Signatures [cluster.OperatorCount][64]byte
}

func (*EpochAttestations) getKind() messageKind { return kindEpochAttestations }

func (m *EpochAttestations) appendTo(data []byte) []byte {
	data = append(m.Statement.Append(data), byte(m.Attesters))
	for operator := range m.Attesters.All() {
		data = append(data, m.Signatures[operator-1][:]...)
	}
	return data
}

func (m *EpochAttestations) readFrom(decoder *codec.Decoder) {
	m.Statement.Read(decoder)
	m.Attesters = cluster.OperatorSet(decoder.ReadUint8())
	for operator := range m.Attesters.All() {
		decoder.ReadFixed(m.Signatures[operator-1][:])
	}
}
