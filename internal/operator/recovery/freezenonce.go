package recovery

import (
	"github.com/cuvane/cuvane/api"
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
			if logged.Nonce >= nonce && p.hasSignedSince(applied.GetManifest().Epoch, statement, logged.Signature) {
				nonce = logged.Nonce + 1
			}
		}
	}
	return nonce, applied.err
}

// hasSignedSince reports whether signature is this operator's, and of firstEpoch or a later key epoch. Earlier keys may have leaked.
func (p *Participant) hasSignedSince(firstEpoch api.KeyEpoch, statement []byte, signature [64]byte) bool {
	manifests, operator := p.credentials.Manifests, p.node.Operator()
	for manifest := range manifests.All() {
		if manifest.Epoch >= firstEpoch && !manifests.HasDeparted(operator, manifest.Epoch) && manifest.VerifyStatement(operator, statement, signature) {
			return true
		}
	}
	return false
}
