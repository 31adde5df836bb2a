package evm_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/big"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/consensus/ethash"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster/devclustertest"
	"github.com/cuvane/cuvane/internal/dev/mockchain/chainapi"
)

// buildTokenCode returns a contract that has only transfer(address,uint256). An owner's balance is in
// the storage slot with the owner's address.
func buildTokenCode() []byte {
	const revertOffset, bodyOffset = 3, 9
	p := program.New().Push(bodyOffset).Op(vm.JUMP, vm.JUMPDEST).Push(0).Push(0).Op(vm.REVERT, vm.JUMPDEST)
	p.Push(0).Op(vm.CALLDATALOAD).Push(224).Op(vm.SHR).Push(crypto.Keccak256([]byte("transfer(address,uint256)"))[:4])
	p.Op(vm.SUB).Push(revertOffset).Op(vm.JUMPI)
	p.Push(36).Op(vm.CALLDATALOAD, vm.DUP1, vm.CALLER, vm.SLOAD) // the stack is amount, amount, balance
	p.Op(vm.DUP2, vm.DUP2, vm.LT).Push(revertOffset).Op(vm.JUMPI, vm.SUB, vm.CALLER, vm.SSTORE)
	p.Push(4).Op(vm.CALLDATALOAD, vm.SLOAD, vm.ADD).Push(4).Op(vm.CALLDATALOAD, vm.SSTORE)
	return p.ReturnData(common.BigToHash(common.Big1).Bytes()).Bytes()
}

// executeInEVM runs a raw transaction in a block of a chain on which wallet has balance, and returns
// the token balances of wallet and payee afterwards.
func executeInEVM(t *testing.T, raw []byte, wallet, payee common.Address, balance api.Amount) (balances [2]api.Amount) {
	t.Helper()
	final := executeBlock(t, types.GenesisAlloc{
		wallet: {Balance: big.NewInt(params.Ether)}, settings.Token: newToken(wallet, big.NewInt(int64(balance))),
	}, raw)
	for i, owner := range [...]common.Address{wallet, payee} {
		balances[i] = api.Amount(final.GetState(settings.Token, common.BytesToHash(owner[:])).Big().Uint64())
	}
	return balances
}

func newToken(owner common.Address, balance *big.Int) types.Account {
	return types.Account{Code: buildTokenCode(), Storage: map[common.Hash]common.Hash{common.BytesToHash(owner[:]): common.BigToHash(balance)}}
}

func decodeTransaction(raw []byte) *types.Transaction {
	transaction := new(types.Transaction)
	return must(transaction, transaction.UnmarshalBinary(raw))
}

// executeBlock requires that all raw transactions succeed on a chain with the given accounts, and returns the state after them.
func executeBlock(t *testing.T, accounts types.GenesisAlloc, transactions ...[]byte) *state.StateDB {
	t.Helper()
	config := *params.AllEthashProtocolChanges
	config.ChainID = new(big.Int).SetUint64(settings.ChainID)
	genesis := &core.Genesis{Config: &config, Alloc: accounts}
	database, blocks, receipts := core.GenerateChainWithGenesis(genesis, ethash.NewFaker(), 1, func(_ int, block *core.BlockGen) {
		for _, raw := range transactions {
			block.AddTx(decodeTransaction(raw))
		}
	})
	for i, receipt := range receipts[0] {
		if receipt.Status != types.ReceiptStatusSuccessful {
			t.Fatalf("receipt %d has status %d, expected success", i, receipt.Status)
		}
	}
	blockchain := must(core.NewBlockChain(database, genesis, ethash.NewFaker(), nil))
	t.Cleanup(blockchain.Stop)
	must(blockchain.InsertChain(blocks))
	return must(blockchain.State())
}

// openBaseWallet creates a wallet that may pay transfer.Payee.
func openBaseWallet(t *testing.T, description *devcluster.Description) (*client.Client, *client.Wallet) {
	_, agent := createBaseWallet(t, description)
	return agent, must(agent.OpenWallet(t.Context(), "acme", "buyer"))
}

func createBaseWallet(t *testing.T, description *devcluster.Description) (admin, agent *client.Client) {
	config := client.Config{
		ClusterID: description.ClusterID, RootCAs: must(client.LoadRootCAs(description.CAFile)), Key: must(client.LoadKey(description.PlatformKeyFile)),
	}
	for _, node := range description.Nodes {
		config.URLs = append(config.URLs, node.URL)
	}
	platform := must(client.Connect(t.Context(), config))
	admin, agent = platform.WithKey(client.GenerateKey()), platform.WithKey(client.GenerateKey())
	must(platform.PutBusiness(t.Context(), "acme", api.BusinessPolicy{Version: 1, Admins: []api.Key{admin.PublicKey()}, Approvers: []api.Key{admin.PublicKey()}}))
	must(admin.CreateWallets(t.Context(), "acme", []api.NewWallet{{ID: "buyer", Chain: api.ChainBase, Policy: api.WalletPolicy{
		Version: 1, Agents: []api.Key{agent.PublicKey()}, Payees: []api.Address{transfer.Payee}, PerPaymentLimit: 100 * api.Dollar, DailyCap: 100 * api.Dollar,
	}}}))
	return admin, agent
}

func TestDefaultValidityFollowsThePolicy(t *testing.T) {
	ctx := t.Context()
	nodes := must(devcluster.Start(ctx, devcluster.Options{Directory: t.TempDir(), Binary: devclustertest.BuildBinary(t), ShardCount: 1}))
	defer nodes.Close()
	admin, agent := createBaseWallet(t, nodes.Description())
	intent, builder := api.Intent{Asset: api.AssetUSDC, Payee: transfer.Payee, Amount: api.Dollar}, agent.NewBaseAuthorizationBuilder(0)
	policy := must(admin.GetWallet(ctx, "acme", "buyer")).Policy
	setLimit := func(seconds uint32) {
		policy.Version, policy.MaxAuthorizationSeconds = policy.Version+1, &seconds
		must(admin.PutWalletPolicy(ctx, "acme", "buyer", policy))
	}
	setLimit(300)
	wallet := must(agent.OpenWallet(ctx, "acme", "buyer"))
	expectAccepted := func(requestID string) {
		t.Helper()
		if _, err := wallet.StartPayment(ctx, requestID, intent, builder); err != nil {
			t.Error(err)
		}
	}
	expectAccepted("initial-limit")
	_, err := wallet.StartPayment(ctx, "explicit-validity", intent, agent.NewBaseAuthorizationBuilder(10*time.Minute))
	if _, isInvalid := errors.AsType[*client.InvalidTransactionError](err); !isInvalid {
		t.Errorf("error = %v, expected an InvalidTransactionError", err)
	}
	setLimit(120)
	var requestCount atomic.Int32
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteHeaderField: func(name string, values []string) {
		if name == ":path" && !strings.Contains(values[0], "/payments/") {
			requestCount.Add(1)
		}
	}})
	var group sync.WaitGroup
	for i := range 30 {
		group.Go(func() { expectAccepted(fmt.Sprint("lowered-limit-", i)) })
	}
	group.Wait()
	if count := requestCount.Load(); count != 0 {
		t.Errorf("the payments sent %d dry runs or reads of the wallet, expected none", count)
	}

	policy.Approvals = []api.ApprovalTier{{Above: api.Dollar, Required: 1}}
	setLimit(3600)
	expectAccepted("first-after-raise") // Its answer shows that the policy has changed.
	for _, requestID := range []string{"probe", "after-probe"} {
		minExpiry := uint64(time.Now().Unix() + 590)
		payment := must(wallet.Pay(ctx, requestID, intent, builder))
		if expiry := must(evm.DecodeReplayTerms(payment.Transaction)).Authorization.ValidBefore; expiry < minExpiry {
			t.Errorf("validBefore of %q = %d, expected at least %d", requestID, expiry, minExpiry)
		}
	}

	intent.Amount = 2 * api.Dollar
	expectAccepted("approved")
	must(admin.DecidePayment(ctx, "acme", "buyer", "approved", api.DecisionApprove, intent))
	setLimit(120)
	expectAccepted("approved")

	setLimit(3600)
	wallet, intent.Amount = must(agent.OpenWallet(ctx, "acme", "buyer")), api.Dollar
	setLimit(120)
	expectAccepted("first-after-fall")
}

func TestClusterPaysOnBase(t *testing.T) {
	ctx := t.Context()
	nodes := must(devcluster.Start(ctx, devcluster.Options{Directory: t.TempDir(), Binary: devclustertest.BuildBinary(t), ShardCount: 1}))
	defer nodes.Close()
	agent, wallet := openBaseWallet(t, nodes.Description())
	intent := api.Intent{Asset: api.AssetUSDC, Payee: transfer.Payee, Amount: transfer.Amount}
	const funds = 100 * api.Dollar

	authorized := must(wallet.Pay(ctx, "authorization", intent, agent.NewBaseAuthorizationBuilder(0)))
	key := must(crypto.SigToPub(must(hashWithGeth(authorized.Transaction)), authorized.Signature))
	if recovered := crypto.PubkeyToAddress(*key); recovered != convertAddress(wallet.PayerAddress()) {
		t.Errorf("go-ethereum recovers %s, expected %s", recovered, wallet.PayerAddress())
	}
	_, err := wallet.SubmitPayment(ctx, "respelled", api.PaymentRequest{Intent: intent, Transaction: sortAndIndent(string(authorized.Transaction))})
	if refused, _ := errors.AsType[*client.RefusedError](err); refused == nil || refused.Code != api.ReasonDuplicateTransaction {
		t.Errorf("another spelling of a signed authorization gave %v, expected duplicate_transaction", err)
	}

	// The remaining three may never have signed together.
	if err := errors.Join(nodes.Kill(authorized.Signers[0]), nodes.Kill(authorized.Signers[1])); err != nil {
		t.Fatal(err)
	}
	if retried := must(wallet.Pay(ctx, "authorization", intent, agent.NewBaseAuthorizationBuilder(0))); !bytes.Equal(retried.Signature, authorized.Signature) {
		t.Errorf("a retry returned signature %x, expected %x", retried.Signature, authorized.Signature)
	}
	called := must(wallet.Pay(ctx, "call", intent, agent.NewBaseTransferBuilder(func(context.Context, api.Address) (client.BaseTransactionOptions, error) {
		return client.BaseTransactionOptions{MaxFeePerGas: params.GWei, MaxPriorityFeePerGas: 1}, nil
	})))
	balances := executeInEVM(t, must(client.EncodeBaseTransaction(called)), convertAddress(wallet.PayerAddress()), convertAddress(intent.Payee), funds)
	if expected := [...]api.Amount{funds - intent.Amount, intent.Amount}; balances != expected {
		t.Errorf("the wallet and the payee have %v in the EVM, expected %v", balances, expected)
	}

	standIn := chainapi.NewClient(nodes.Description().VerifierURL)
	if err := standIn.Fund(ctx, wallet.PayerAddress(), funds); err != nil {
		t.Fatal(err)
	}
	for _, payment := range []*api.Payment{authorized, called} {
		receipt := must(standIn.Submit(ctx, chainapi.SignedTransaction{Chain: api.ChainBase, Message: payment.Transaction, Signature: payment.Signature}))
		if receipt.Status != chainapi.StatusExecuted {
			t.Errorf("the verifier answered payment %q with %+v", payment.RequestID, receipt)
		}
	}
}
