package peerproto

import (
	"encoding/binary"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/crypto/group"
)

// ForwardedDealing shows a dealing to an operator whose verdict is missing from the log. It carries the
// parameters of its batch, which the receiver may not have applied.
type ForwardedDealing struct {
	Batch    logformat.KeyBatchID
	Context  [32]byte
	Group    group.ID
	KeyCount uint8
	Dealer   cluster.Operator
	Data     []byte
}

func (*ForwardedDealing) getKind() messageKind { return kindForwardedDealing }

func (m *ForwardedDealing) appendTo(data []byte) []byte {
	data = append(binary.AppendUvarint(data, uint64(m.Batch)), m.Context[:]...)
	return codec.AppendBytes(append(data, byte(m.Group), m.KeyCount, byte(m.Dealer)), m.Data)
}

func (m *ForwardedDealing) readFrom(decoder *codec.Decoder) {
	m.Batch = logformat.KeyBatchID(decoder.ReadUvarint())
	decoder.ReadFixed(m.Context[:])
	m.Group, m.KeyCount, m.Dealer = group.ID(decoder.ReadUint8()), decoder.ReadUint8(), cluster.Operator(decoder.ReadUint8())
	m.Data = decoder.ReadBytes()
}

// DealingComplaint answers a ForwardedDealing whose shares are wrong with the sender's logformat.KeyComplaint.
type DealingComplaint struct{ KeyProposal }

func (*DealingComplaint) getKind() messageKind { return kindDealingComplaint }
