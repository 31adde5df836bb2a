package sim

import (
	"encoding/binary"
	"errors"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/crypto/dkg"
	"github.com/cuvane/cuvane/internal/crypto/frost"
)

// chainModel is all that the simulation knows about one chain and its signature scheme. To simulate
// wallets of another chain, add it to newChains and chainModels.
type chainModel interface {
	// buildTransaction returns bytes that make transfer and that differ for each requestID. now is
	// Unix time in milliseconds.
	buildTransaction(transfer chain.Transfer, requestID string, now int64) []byte
	// identifyNonce returns a value that is equal for two shares only if they use one nonce.
	identifyNonce(share *sentShare) string
}

// shareChecker is a chainModel whose signature shares can be verified one by one.
type shareChecker interface {
	// isUnmasked reports whether the share is a valid signature share as it was sent.
	isUnmasked(share *sentShare, evaluation *ledger.Evaluation, key dkg.SourceKey) bool
}

var chainModels = map[api.Chain]chainModel{api.ChainSolana: solanaModel{}, api.ChainBase: baseModel{}}

func (w *world) newChains() map[api.Chain]chain.Chain {
	return map[api.Chain]chain.Chain{api.ChainSolana: solana.New(), api.ChainBase: evm.New(w.credentials.manifest.Base)}
}

func (w *world) drawAddress(id api.Chain) api.Address {
	address, value := api.Address{Chain: id}, drawBytes(w.source)
	copy(address.Bytes[:], value[:id.AddressSize()])
	return address
}

type solanaModel struct{}

func (solanaModel) buildTransaction(transfer chain.Transfer, requestID string, now int64) []byte {
	var blockhash [32]byte
	binary.BigEndian.PutUint64(blockhash[:], uint64(now))
	return must(solana.BuildTransfer(transfer, solana.BuildOptions{Blockhash: blockhash, Memo: requestID}))
}

func describeTask(share *sentShare) *frost.Task {
	task := &frost.Task{Signer: share.signer, Signers: share.request.Signers, Share: share.reply.Masked}
	parameters := share.request.Parameters[share.position*len(task.Commitments)*len(task.Commitments[0]):]
	for i := range task.Commitments {
		parameters = parameters[copy(task.Commitments[i][:], parameters):]
	}
	return task
}

func (solanaModel) identifyNonce(share *sentShare) string {
	task := describeTask(share)
	return string(task.Commitments[task.Signers.Rank(task.Signer)][:])
}

func (solanaModel) isUnmasked(share *sentShare, evaluation *ledger.Evaluation, key dkg.SourceKey) bool {
	task := describeTask(share)
	task.PublicKey, task.Message = evaluation.Address.Bytes, evaluation.Payload
	publicShare := must(dkg.DerivePublicShare(key.Batch, key.Dealings, key.Index, share.signer))
	err := frost.VerifyShare(task, [32]byte(publicShare))
	if !errors.Is(err, frost.ErrInvalidShare) {
		mustSucceed(err)
	}
	return err == nil
}
