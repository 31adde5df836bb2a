package evm_test

import (
	"errors"
	"math/big"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster/devclustertest"
)

// transactionPool is the "eth" service of an RPC server that collects the transactions of one wallet.
type transactionPool chan []byte

func (transactionPool) ChainId() hexutil.Uint64              { return hexutil.Uint64(settings.ChainID) } //nolint:revive // The RPC method has this name.
func (transactionPool) GasPrice() hexutil.Uint64             { return params.GWei / 2 }
func (transactionPool) MaxPriorityFeePerGas() hexutil.Uint64 { return 1 }

// Call returns the word 1, which is a successful transfer and an L1 data fee of one wei.
func (transactionPool) Call(map[string]any, string) common.Hash { return common.Hash{31: 1} }

func (transactionPool) GetBalance(_, _ string) *hexutil.Big {
	return (*hexutil.Big)(new(big.Int).Mul(big.NewInt(40), big.NewInt(params.Ether)))
}

func (p transactionPool) GetTransactionCount(_, _ string) hexutil.Uint64 {
	return hexutil.Uint64(len(p))
}

func (p transactionPool) SendRawTransaction(raw hexutil.Bytes) string {
	p <- raw
	return "0x"
}

func TestCommandWithdrawsEachAssetInEVM(t *testing.T) {
	binary, directory := devclustertest.BuildBinary(t), t.TempDir()
	nodes := must(devcluster.Start(t.Context(), devcluster.Options{Directory: directory, Binary: binary, ShardCount: 1}))
	defer nodes.Close()
	pool, handler := make(transactionPool, 3), rpc.NewServer()
	must(0, handler.RegisterName("eth", pool))
	server := httptest.NewServer(handler)
	defer server.Close()
	runCommand := func(expectedCode int, arguments string) {
		command := exec.CommandContext(t.Context(), binary, strings.Fields(arguments)...)
		command.Dir, command.Env = directory, append(os.Environ(), "CUVANE_CONFIG_DIR="+filepath.Join(directory, "cli"), "CUVANE_BASE_RPC_URL="+server.URL)
		if output, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != expectedCode {
			t.Fatalf("cuvane %s ended with %s, expected %d: %s", arguments, command.ProcessState, expectedCode, output)
		}
	}
	runCommand(0, "key generate admin agent")
	runCommand(0, "profile set dev --dev dev.json --key admin --business acme")
	runCommand(0, "business create acme --admin admin")
	runCommand(0, "wallet create buyer --chain base --agent agent --per-payment-limit 1 --daily-cap 1 --payee "+walletText)

	const withdraw = "withdraw --yes --to " + payeeText + " buyer "
	otherToken, payee := common.Address{7}, common.HexToAddress(payeeText)
	units := new(big.Int).Mul(big.NewInt(20), big.NewInt(params.Ether)) // above 2^64
	runCommand(0, withdraw+"dollars --amount 12.5")
	runCommand(0, withdraw+"tokens --asset "+otherToken.Hex()+" --units "+units.String())
	runCommand(0, withdraw+"coins --asset ETH --amount 20")
	runCommand(1, withdraw+"costly --asset ETH --amount 1 --max-fee 1")
	runCommand(8, "show buyer costly") // The invalid bytes were not submitted.

	for _, node := range nodes.Description().Nodes {
		config := append(must(os.ReadFile(node.ConfigFile)), "\n[deny]\npayees = [\""+payeeText+"\"]\n"...)
		must(0, errors.Join(os.WriteFile(node.ConfigFile, config, 0o600), nodes.Stop(int(node.Operator)), nodes.Restart(int(node.Operator))))
	}
	must(0, nodes.WaitReady(t.Context()))
	runCommand(3, withdraw+"denied --asset ETH --amount 1")

	transactions := [][]byte{<-pool, <-pool, <-pool}
	first := decodeTransaction(transactions[0])
	wallet := must(types.Sender(types.LatestSignerForChainID(first.ChainId()), first))
	final := executeBlock(t, types.GenesisAlloc{
		wallet: {Balance: new(big.Int).Lsh(units, 1)}, settings.Token: newToken(wallet, units), otherToken: newToken(wallet, units),
	}, transactions...)
	slot := common.BytesToHash(payee[:])
	dollars, tokens, coins := final.GetState(settings.Token, slot).Big(), final.GetState(otherToken, slot).Big(), final.GetBalance(payee).ToBig()
	if dollars.Uint64() != 12_500_000 || tokens.Cmp(units) != 0 || coins.Cmp(units) != 0 {
		t.Errorf("the payee has %s micro-dollars, %s token units and %s wei, expected 12500000 and twice %s", dollars, tokens, coins, units)
	}
}
