package peerproto

import (
	"encoding/binary"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// MaxReceiptKeys bounds ReceiptRequest.Keys, and so the path of a receipt to eight hashes.
const MaxReceiptKeys = 256

// VerdictKey names a verdict that a replica can look up in its ledger.
type VerdictKey struct {
	// Business, Wallet and RequestID name a payment. Without RequestID they name the wallet's address.
	Business, Wallet, RequestID string
	// Holders is set only for an address: the operators that the sender's ledger shows as holders of its shares.
	Holders cluster.OperatorSet
	// IsFailure is set only for a payment, and asks for its api.HashFailureLeaf.
	IsFailure bool
	// Acknowledgement is set if Business is empty. It is the api.HashAcknowledgementLeaf of an admin request.
	Acknowledgement api.Hash
}

// IsAddress reports whether k names a wallet's address.
func (k *VerdictKey) IsAddress() bool { return k.Business != "" && k.RequestID == "" }

// ReceiptRequest asks a replica to sign the Merkle root of the verdicts that its own ledger has for Keys.
type ReceiptRequest struct {
	// Index is a log index at which the sender's ledger has all the verdicts.
	Index uint64
	Level api.ReceiptLevel
	Keys  []VerdictKey
}

func (*ReceiptRequest) getKind() messageKind { return kindReceiptRequest }

func (m *ReceiptRequest) appendTo(data []byte) []byte {
	data = binary.AppendUvarint(appendLevel(binary.AppendUvarint(data, m.Index), m.Level), uint64(len(m.Keys)))
	for i := range m.Keys {
		key := &m.Keys[i]
		if data = codec.AppendBytes(data, key.Business); key.Business == "" {
			data = append(data, key.Acknowledgement[:]...)
		} else {
			data = codec.AppendBytes(codec.AppendBytes(data, key.Wallet), key.RequestID)
		}
		if key.IsAddress() {
			data = append(data, byte(key.Holders))
		} else if key.Business != "" {
			data = codec.AppendBool(data, key.IsFailure)
		}
	}
	return data
}

func (m *ReceiptRequest) readFrom(decoder *codec.Decoder) {
	m.Index, m.Level = decoder.ReadUvarint(), readLevel(decoder)
	keyCount := decoder.ReadCount(1)
	if keyCount == 0 || keyCount > MaxReceiptKeys {
		decoder.Fail("receipt request has no keys, or more than MaxReceiptKeys")
		return
	}
	m.Keys = make([]VerdictKey, keyCount)
	for i := range m.Keys {
		key := &m.Keys[i]
		if key.Business = decoder.ReadString(); key.Business == "" {
			decoder.ReadFixed(key.Acknowledgement[:])
		} else {
			key.Wallet, key.RequestID = decoder.ReadString(), decoder.ReadString()
		}
		if key.IsAddress() {
			key.Holders = cluster.OperatorSet(decoder.ReadUint8())
		} else if key.Business != "" {
			key.IsFailure = decoder.ReadBool()
		}
	}
}

func (m *ReceiptRequest) measureKeys() (size int) {
	for i := range m.Keys {
		key := &m.Keys[i]
		size += len(key.Business) + len(key.Wallet) + len(key.RequestID) + len(key.Acknowledgement)
	}
	return size
}

// ReceiptReply answers a ReceiptRequest. A replica that lacks one of the verdicts sends none.
type ReceiptReply struct {
	Root  api.Hash
	Level api.ReceiptLevel
	Epoch api.KeyEpoch
	// Signature is the operator's, in Epoch, on api.AppendReceiptStatement or, for addresses, on api.AppendWalletsStatement.
	Signature [64]byte
}

func (*ReceiptReply) getKind() messageKind { return kindReceiptReply }

func (m *ReceiptReply) appendTo(data []byte) []byte {
	data = binary.AppendUvarint(appendLevel(append(data, m.Root[:]...), m.Level), uint64(m.Epoch)+1)
	return append(data, m.Signature[:]...)
}

func (m *ReceiptReply) readFrom(decoder *codec.Decoder) {
	decoder.ReadFixed(m.Root[:])
	m.Level, m.Epoch = readLevel(decoder), decoder.ReadKeyEpoch()-1
	decoder.ReadFixed(m.Signature[:])
}

func appendLevel(data []byte, level api.ReceiptLevel) []byte {
	return codec.AppendBool(data, level == api.LevelCleared)
}

func readLevel(d *codec.Decoder) api.ReceiptLevel {
	if d.ReadBool() {
		return api.LevelCleared
	}
	return api.LevelApplied
}
