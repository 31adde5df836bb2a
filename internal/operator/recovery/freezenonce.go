package recovery

import (
	"bytes"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// chooseFreezeNonce exceeds this operator's nonces after the commit index too. An earlier recovery's entry can be there, and
// the ledger would ignore the new freeze unless the clock had advanced since.
func (p *Participant) chooseFreezeNonce(applied *appliedLog, shard cluster.Shard) (uint64, error) {
	nonce := applied.ChooseFreezeNonce(p.node.Operator(), p.now())
	for index := applied.GetHead().Index + 1; index <= applied.stored.LastIndex; index++ {
		commands, _ := new(logformat.CommandDecoder).DecodeCommands(applied.readPayload(index)) // The ledger too stops at a malformed one.
		for _, command := range commands {
			var logged logformat.FreezeAll
			var statement []byte
			switch command := command.(type) {
			case *logformat.FreezeAll:
				logged, statement = *command, command.AppendStatement(nil, p.clusterID, shard)
			case *logformat.Renumbering:
				logged, statement = logformat.FreezeAll(*command), command.AppendStatement(nil, p.clusterID, shard)
			}
			// Ed25519 is deterministic, so the comparison excludes a nonce that another operator has forged.
			if logged.Nonce >= nonce && bytes.Equal(logged.Signature[:], p.signStatement(statement)) {
				nonce = logged.Nonce + 1
			}
		}
	}
	return nonce, applied.err
}
