package logformat

import (
	"encoding/binary"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// Divergence follows the FreezeAll or Renumbering of a recovery in entry version 3. It says from when on the recovered log may
// differ from a lost or dropped one that clients have followed. Its times are log times, and zero means never.
type Divergence struct {
	// Index is that of the only entry in which the command is valid.
	Index uint64
	// LossTime is at most the time of the first entry that only the other log has.
	LossTime uint64
	// RefusalTime is at most the time of the first entry that the other log may lack. That log may have signed the
	// payments that were refused since, and have decided those that were sealed since in another way.
	RefusalTime uint64
	// Signatures holds operator i's signature at index i-1, or zeros. At least cluster.Threshold must be valid.
	Signatures [cluster.OperatorCount][64]byte
}

// AppendStatement appends the bytes that each of v.Signatures signs.
func (v *Divergence) AppendStatement(statement []byte, clusterID cluster.ID, shard cluster.Shard) []byte {
	statement = append(append(statement, "cuvane-divergence-v1\n"...), clusterID[:]...)
	return v.appendSignedFields(binary.BigEndian.AppendUint16(statement, uint16(shard)))
}

func (v *Divergence) appendSignedFields(data []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(data, v.Index), v.LossTime), v.RefusalTime)
}

// AppendDivergence appends the command for divergence.
func AppendDivergence(commands []byte, divergence *Divergence) []byte {
	commands = divergence.appendSignedFields(append(commands, tagDivergence))
	for i := range divergence.Signatures {
		commands = append(commands, divergence.Signatures[i][:]...)
	}
	return commands
}

func readDivergence(d *codec.Decoder) *Divergence {
	divergence := &Divergence{Index: d.ReadUvarint(), LossTime: d.ReadUvarint(), RefusalTime: d.ReadUvarint()}
	for i := range divergence.Signatures {
		d.ReadFixed(divergence.Signatures[i][:])
	}
	return divergence
}
