package settlement

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/gagliardetto/solana-go"

	"github.com/cuvane/cuvane/internal/business/chainrpc"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	solanachain "github.com/cuvane/cuvane/internal/core/chain/solana"
)

const blocksPerSecond = 5

func TestBackdatedBlockIsFoundAmongFastBlocks(t *testing.T) {
	options := evm.AuthorizationOptions{ValidBefore: testValidBefore, Nonce: [32]byte{31: testNonce}}
	payment := newPayment(baseTransfer, must(evm.New(manifest.Base).BuildAuthorization(baseTransfer, options)), 65)
	m := methods{
		"eth_chainId": "0x2105", "eth_call": formatWord(1), "eth_getLogs": newLogSearch(blocksPerSecond * (signedAt - 11*3600)),
		"eth_getTransactionByHash":  encodeBatchTransaction(chainrpc.MulticallAddress),
		"eth_getTransactionReceipt": newSuccessReceipt(newUseLog(baseTransfer.Wallet, testNonce), newTransferLog(usdcToken, 5)),
		"eth_getBlockByNumber": func(p []any) any {
			number := uint64(blocksPerSecond * finalizedAt)
			if p[0] != "finalized" {
				number = hexutil.MustDecodeUint64(p[0].(string))
			}
			return object{"number": hexutil.Uint64(number), "timestamp": hexutil.Uint64(number / blocksPerSecond)}
		},
	}
	expectOutcome(t, must(NewChecker(t.Context(), manifest, "", startServer(t, m), nil)), payment, baseTransfer.Wallet, Settled)
}

// No block has the blockhash, which proves that it is older only if the search has covered all of them.
func TestBlockhashSearchCoversTwoHoursOfFastBlocks(t *testing.T) {
	payment := newPayment(solanaTransfer, must(solanachain.BuildTransfer(solanaTransfer, solanachain.BuildOptions{})), 64)
	for minuteCount, isCovered := range map[uint64]bool{110: true, 130: false} {
		scanner, slots := blockScanner{BlockCache: NewBlockCache()}, make([]uint64, minuteCount*60*blocksPerSecond)
		for slot := range slots {
			slots[slot] = uint64(slot)
			scanner.headers.Add(slots[slot], blockHeader{BlockTime: signedAt - int64(len(slots)-slot)/blocksPerSecond, Blockhash: &solana.Hash{1}})
		}
		validSlots, err := scanner.selectValidSlots(t.Context(), must(DecodeTransfer(payment, solanaTransfer.Wallet)), slots)
		if (err == nil) != isCovered || isCovered && !slices.Equal(validSlots, slots[:maxBlockhashAge]) {
			t.Errorf("%d minutes of blocks give %d slots and the error %v", minuteCount, len(validSlots), err)
		}
	}
}
