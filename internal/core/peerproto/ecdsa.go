package peerproto

import "github.com/cuvane/cuvane/internal/core/codec"

// ECDSAMessage carries one message of package dkls from one signer's node to another's. It is secret
// from everyone else, so it is never relayed.
type ECDSAMessage struct {
	Data []byte
	// IsBulk selects the connection. It is not encoded.
	IsBulk bool
}

func (*ECDSAMessage) getKind() messageKind              { return kindECDSA }
func (m *ECDSAMessage) appendTo(data []byte) []byte     { return codec.AppendBytes(data, m.Data) }
func (m *ECDSAMessage) readFrom(decoder *codec.Decoder) { m.Data = decoder.ReadAliasedBytes() }
