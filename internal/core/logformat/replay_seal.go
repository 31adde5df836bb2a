package logformat

import (
	"encoding/binary"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// Up to EntryVersion3, each seal and each record was a command of its own. Nodes only read those.

// AppendSeal appends the command for seal, whose Keys must be zero.
func AppendSeal(commands []byte, seal Seal) []byte {
	commands = binary.AppendUvarint(append(commands, tagSeal), uint64(seal.Payment))
	commands = append(append(commands, seal.Digest[:]...), byte(seal.Signers))
	return append(codec.AppendBytes(commands, seal.R), seal.Masked[:]...)
}

func readSeal(d *codec.Decoder) (seal Seal) {
	seal.Payment = PaymentID(d.ReadUvarint())
	d.ReadFixed(seal.Digest[:])
	seal.Signers, seal.R = cluster.OperatorSet(d.ReadUint8()), d.ReadBytes()
	d.ReadFixed(seal.Masked[:])
	return seal
}

// AppendRecord appends the command for record.
func AppendRecord(commands []byte, record Record) []byte {
	commands = binary.AppendUvarint(append(commands, tagRecord), uint64(record.Payment))
	return append(codec.AppendBool(codec.AppendBytes(commands, record.Signature), record.OmitsR), byte(record.Faulty))
}

func readRecord(d *codec.Decoder) Record {
	return Record{PaymentID(d.ReadUvarint()), d.ReadBytes(), d.ReadBool(), cluster.OperatorSet(d.ReadUint8())}
}
