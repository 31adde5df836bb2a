package traffic

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/testing/history"
)

// chainAdapter builds the bytes of a payment on one chain. The bytes depend only on the arguments, so
// they are rebuilt for retries and for the check instead of being stored. A further chain needs an
// entry in chainAdapters and a network in package mockchain.
type chainAdapter func(transfer chain.Transfer, requestID string, seed int64, sent history.Time) ([]byte, error)

var chainAdapters = map[api.Chain]chainAdapter{api.ChainSolana: buildSolanaTransfer, api.ChainBase: buildBaseTransfer}

var solanaChain = solana.NewForNetwork(solana.BuildOptions{}.Network)

func buildSolanaTransfer(transfer chain.Transfer, requestID string, seed int64, sent history.Time) ([]byte, error) {
	const slotDuration = 400 * time.Millisecond
	blockhash := deriveBytes(seed, domainBlockhash, uint64(sent/history.Time(slotDuration)), 0)
	return solana.BuildTransfer(transfer, solana.BuildOptions{Blockhash: blockhash, Memo: requestID})
}

var baseChain = evm.New(cluster.NewDefaultBaseSettings())

// buildBaseTransfer returns an EIP-1559 transaction for one request ID in eight, and otherwise an
// authorization with a nonce that the log cannot derive, as an x402 client sends.
func buildBaseTransfer(transfer chain.Transfer, requestID string, _ int64, sent history.Time) ([]byte, error) {
	const validity = 30 * time.Minute
	nonce := sha256.Sum256([]byte(requestID))
	if nonce[0]%8 == 0 {
		return baseChain.BuildTransaction(transfer, evm.TransactionOptions{
			Nonce: binary.BigEndian.Uint64(nonce[1:]) >> 1, GasLimit: 100_000, MaxFeePerGas: 50_000_000, MaxPriorityFeePerGas: 1_000_000,
		})
	}
	return baseChain.BuildAuthorization(transfer, evm.AuthorizationOptions{ValidBefore: uint64(sent.Add(validity)) / uint64(time.Second), Nonce: nonce})
}

// domain separates the kinds of value that derive from the seed.
type domain uint64

const (
	domainBlockhash domain = iota
	domainWalletPayee
	domainSharedPayee
	domainUnlistedPayee
)

func deriveBytes(seed int64, purpose domain, owner, index uint64) [32]byte {
	var input [32]byte
	for i, word := range [...]uint64{uint64(seed), uint64(purpose), owner, index} {
		binary.BigEndian.PutUint64(input[8*i:], word)
	}
	return sha256.Sum256(input[:])
}

func (g *Generator) deriveAddress(network api.Chain, purpose domain, owner, index int) api.Address {
	address, random := api.Address{Chain: network}, deriveBytes(g.workload.Seed, purpose, uint64(owner), uint64(index))
	copy(address.Bytes[:], random[:address.Chain.AddressSize()])
	return address
}

func (g *Generator) deriveAddresses(network api.Chain, purpose domain, owner, count int) []api.Address {
	addresses := make([]api.Address, count)
	for i := range addresses {
		addresses[i] = g.deriveAddress(network, purpose, owner, i)
	}
	return addresses
}

// deriveTokenAccounts saves each payment of a Solana wallet the derivation of its accounts.
func (w *wallet) deriveTokenAccounts() {
	const maxPayeeCount = 16 // Each payment searches them.
	if w.address.Chain != api.ChainSolana {
		return
	}
	w.account, w.payeeAccounts = solanaChain.DeriveAccount(w.address), make([]chain.Account, min(len(w.firstPolicy.Payees), maxPayeeCount))
	for i := range w.payeeAccounts {
		w.payeeAccounts[i] = solanaChain.DeriveAccount(w.firstPolicy.Payees[i])
	}
}

// deriveUnlistedPayee returns an address that no policy of the wallet lists.
func (g *Generator) deriveUnlistedPayee(wallet history.WalletID) api.Address {
	return g.deriveAddress(g.Population.GetChain(int(wallet)), domainUnlistedPayee, g.Population.Wallets[wallet].Number, 0)
}

// formatRequestID returns an ID such as "ord-9e3779b97f". Multiplying by an odd number modulo 2^40 is a
// bijection that spreads IDs like random ones, so the nodes' index gets no help from their order.
func formatRequestID(id history.PaymentID) string {
	var scrambled [8]byte
	binary.BigEndian.PutUint64(scrambled[:], uint64(id)*0x9e3779b97f)
	return string(hex.AppendEncode(append(make([]byte, 0, 16), "ord-"...), scrambled[3:]))
}

// DescribePayment returns the request ID and the latest transaction that were sent for a payment.
func (g *Generator) DescribePayment(id history.PaymentID) (requestID string, transaction []byte) {
	request := g.History.GetRequest(id)
	return g.buildTransaction(id, request, g.replacements.getBuildTime(id, request.Sent))
}

func (g *Generator) buildTransaction(id history.PaymentID, request history.Request, builtAt history.Time) (requestID string, transaction []byte) {
	requestID = formatRequestID(cmp.Or(request.ConflictsWith, id))
	w := &g.wallets[request.Wallet]
	transfer := chain.Transfer{Wallet: w.address, Source: w.account, Payee: request.Payee, Amount: request.Amount}
	if request.Defect != "" {
		transfer.Payee = g.deriveUnlistedPayee(request.Wallet)
	}
	if index := slices.Index(w.firstPolicy.Payees[:len(w.payeeAccounts)], transfer.Payee); index >= 0 {
		transfer.Destination = w.payeeAccounts[index]
	}
	transaction, err := chainAdapters[w.address.Chain](transfer, requestID, g.workload.Seed, builtAt)
	if err != nil {
		g.reportError(err)
	}
	return requestID, transaction
}
