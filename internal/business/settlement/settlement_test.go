package settlement

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/gagliardetto/solana-go"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	solanachain "github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

// In both mocks, the number of a block is its Unix time.
const signedAt, finalizedAt = 1_000_000, 1_100_000

var (
	manifest       = &cluster.Manifest{Base: cluster.NewDefaultBaseSettings()}
	solanaTransfer = newTransfer("7D4MQRRLH58EidSpnA7nwEfsXVfSfDSXvLrV5ynRXajF", "BkrccJRuheE6Jcp3mnVNjvoPZzm64bvvnxo4g6pv5baV")
	baseTransfer   = newTransfer("0x"+strings.Repeat("11", 20), "0x"+strings.Repeat("22", 20))
)

type (
	object = map[string]any
	// methods maps a method to its result, an error, or a function of the parameters that returns either.
	methods map[string]any
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newTransfer(wallet, payee string) chain.Transfer {
	return chain.Transfer{Wallet: must(api.ParseAddress(wallet)), Payee: must(api.ParseAddress(payee)), Amount: 5}
}

func newPayment(transfer chain.Transfer, transaction []byte, signatureSize int) *api.Payment {
	return &api.Payment{
		Status: api.StatusSigned, Intent: api.Intent{Payee: transfer.Payee, Amount: transfer.Amount}, Transaction: transaction,
		Signature: bytes.Repeat([]byte{1}, signatureSize), CreatedAt: time.Unix(signedAt, 0), DecidedAt: time.Unix(signedAt, 0),
	}
}

func startServer(t *testing.T, m methods) string {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		var call struct {
			ID     any
			Method string
			Params []any
		}
		_ = json.NewDecoder(request.Body).Decode(&call)
		result := m[call.Method]
		if handle, ok := result.(func([]any) any); ok {
			result = handle(call.Params)
		}
		answer := object{"jsonrpc": "2.0", "id": call.ID, "result": result}
		if err, ok := result.(error); ok {
			answer = object{"jsonrpc": "2.0", "id": call.ID, "error": object{"code": -32000, "message": err.Error()}}
		}
		_ = json.NewEncoder(response).Encode(answer)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func expectOutcome(t *testing.T, checker *Checker, payment *api.Payment, wallet api.Address, expected Outcome) Result {
	t.Helper()
	result, err := checker.CheckTransfer(t.Context(), must(DecodeTransfer(payment, wallet)))
	if err != nil || result.Outcome != expected {
		t.Errorf("CheckTransfer() = %+v, %v, expected %s", result, err, expected)
	}
	return result
}

type mockSolana struct {
	methods
	history      []object
	transactions map[any]any
	account      string
	// hiddenCount is the number of oldest transactions that getSignaturesForAddress omits.
	hiddenCount atomic.Int32
	// missingSlots has the blocks that the server lacks.
	missingSlots slotRange
	// blockhashSlot is the block that has the zero blockhash, and executionSlot the one that has all transactions.
	blockhashSlot, executionSlot int64
}

func newMockSolana(wallet api.Address) *mockSolana {
	account, _, _ := solana.FindAssociatedTokenAddress(wallet.Bytes, solana.MPK("EPjFWdd5AufqSSqeM2qN1xzybapC8G4wEGGkZwyTDt1v"))
	m := &mockSolana{account: account.String(), history: []object{}, transactions: map[any]any{}, blockhashSlot: signedAt - 1, executionSlot: signedAt + 1}
	m.methods = methods{
		"getGenesisHash": "5eykt4UsFv8P8NJdTREpY1vzqKqZKvdpKuc147dw2N9d", "getSlot": finalizedAt, "getFirstAvailableBlock": 0,
		"getBlockTime":     func(p []any) any { return int64(p[0].(float64)) },
		"getTransaction":   func(p []any) any { return m.transactions[p[0]] },
		"isBlockhashValid": newValidity(finalizedAt, false),
		"getBlocks":        m.listBlocks,
		"getBlock":         m.getBlock,
		"getSignaturesForAddress": func(p []any) any {
			if p[0] != m.account {
				return errors.New("unexpected account")
			}
			start := 1 + slices.IndexFunc(m.history, func(entry object) bool { return entry["signature"] == p[1].(object)["before"] })
			return m.history[start:min(start+2, len(m.history)-int(m.hiddenCount.Load()))]
		},
		"getAccountInfo": func([]any) any {
			if len(m.history) == 0 {
				return newValidity(finalizedAt, nil)
			}
			return newValidity(finalizedAt+1, object{"lamports": len(m.history), "data": []any{binary.LittleEndian.AppendUint64(make([]byte, 64), uint64(len(m.history))), "base64"}})
		},
		"getSignatureStatuses": func(p []any) any {
			statuses := []any{nil}
			for _, entry := range m.history {
				if entry["signature"] == p[0].([]any)[0] && p[1].(object)["searchTransactionHistory"] == true {
					statuses[0] = object{"err": entry["err"], "confirmationStatus": "finalized"}
				}
			}
			return newValidity(finalizedAt, statuses)
		},
	}
	return m
}

// The mock's chain has no block in a slot with this remainder.
const skipPeriod, skippedRemainder = 16, 7

func (m *mockSolana) listBlocks(p []any) any {
	slots := []uint64{}
	for slot := uint64(p[0].(float64)); slot <= uint64(p[1].(float64)); slot++ {
		if slot%skipPeriod != skippedRemainder && (slot < m.missingSlots.first || slot > m.missingSlots.last) {
			slots = append(slots, slot)
		}
	}
	return slots
}

func (m *mockSolana) getBlock(p []any) any {
	slot := int64(p[0].(float64))
	var blockhash solana.Hash
	binary.BigEndian.PutUint64(blockhash[24:], uint64(slot-m.blockhashSlot))
	block := object{"blockTime": slot, "blockHeight": slot - (slot+skipPeriod-skippedRemainder)/skipPeriod, "blockhash": blockhash}
	ids, transactions := []any{}, []any{}
	if slot == m.executionSlot {
		ids, transactions = slices.AppendSeq(ids, maps.Keys(m.transactions)), slices.AppendSeq(transactions, maps.Values(m.transactions))
	}
	switch p[1].(object)["transactionDetails"] {
	case "signatures":
		block["signatures"] = ids
	case "full":
		block["transactions"] = transactions
	}
	return block
}

func newValidity(slot int, isValid any) object {
	return object{"context": object{"slot": slot}, "value": isValid}
}

// executeMessage adds a transaction whose signatures all consist of signatureByte. The first one creates the account,
// and each adds 1 to its balances.
func (m *mockSolana) executeMessage(message []byte, signatureByte byte, failure any) {
	signerCount := message[message[0]>>7]
	signatures := bytes.Repeat([]byte{signatureByte}, 64*int(signerCount))
	encoding := slices.Concat([]byte{signerCount}, signatures, message)
	if message[0] == 0x81 {
		encoding = slices.Concat(message, signatures)
	}
	id := solana.SignatureFromBytes(signatures[:64]).String()
	meta := object{}
	for prefix, balance := range map[string]int{"pre": len(m.history), "post": len(m.history) + 1} {
		var tokenBalances []object
		for index := range 64 {
			tokenBalances = append(tokenBalances, object{"accountIndex": index, "uiTokenAmount": object{"amount": fmt.Sprint(balance)}})
		}
		meta[prefix+"Balances"], meta[prefix+"TokenBalances"] = slices.Repeat([]int{balance}, 64), tokenBalances
	}
	m.history = slices.Insert(m.history, 0, object{"signature": id, "err": failure, "blockTime": signedAt + len(m.history)})
	m.transactions[id] = object{"meta": meta, "transaction": []string{base64.StdEncoding.EncodeToString(encoding), "base64"}}
}

func (m *mockSolana) executeSimilarTransfers(options solanachain.BuildOptions) {
	for range 3 {
		options.Blockhash[0] = byte(10 + len(m.history))
		m.executeMessage(must(solanachain.BuildTransfer(solanaTransfer, options)), options.Blockhash[0], nil)
	}
}

func TestSolanaOutcomes(t *testing.T) {
	for _, shape := range []string{"wallet pays", "facilitator pays", "failed"} {
		options, idByte := solanachain.BuildOptions{Memo: "constant"}, byte(1)
		if shape == "facilitator pays" {
			options.FeePayer, idByte = api.Address{Chain: api.ChainSolana, Bytes: [32]byte{9}}, 2
		}
		payment := newPayment(solanaTransfer, must(solanachain.BuildTransfer(solanaTransfer, options)), 64)
		if shape == "failed" {
			payment.Status, payment.Signature = api.StatusFailed, nil
		}
		for name, test := range map[string]struct {
			overrides methods
			expected  Outcome
		}{
			"executed":                   {nil, Settled},
			"executed during the check":  {nil, Settled},
			"executed with an error":     {nil, Reverted},
			"absent":                     {nil, Expired},
			"valid blockhash":            {methods{"isBlockhashValid": newValidity(finalizedAt, true)}, Open},
			"blockhash may be too new":   {methods{"getSlot": signedAt + 10}, Open},
			"validity from an old slot":  {methods{"isBlockhashValid": newValidity(signedAt, false)}, Unknown},
			"null validity":              {methods{"isBlockhashValid": newValidity(finalizedAt, nil)}, Unknown},
			"pruned history":             {methods{"getFirstAvailableBlock": signedAt + 10}, Unknown},
			"null history":               {methods{"getSignaturesForAddress": nil}, Unknown},
			"history is not available":   {methods{"getSignaturesForAddress": errors.New("no history")}, Unknown},
			"null first available block": {methods{"getFirstAvailableBlock": nil}, Unknown},
		} {
			t.Run(shape+"/"+name, func(t *testing.T) {
				m := newMockSolana(solanaTransfer.Wallet)
				m.executeSimilarTransfers(options)
				switch name {
				case "executed":
					m.executeMessage(payment.Transaction, idByte, nil)
				case "executed with an error":
					m.executeMessage(payment.Transaction, idByte, object{"InstructionError": []any{0, object{"Custom": 1}}})
				case "executed during the check":
					m.methods["isBlockhashValid"] = func([]any) any {
						m.executeMessage(payment.Transaction, idByte, nil)
						m.executeSimilarTransfers(options)
						return newValidity(finalizedAt+1, false)
					}
				}
				m.executeSimilarTransfers(options)
				maps.Copy(m.methods, test.overrides)
				result := expectOutcome(t, must(NewChecker(t.Context(), manifest, startServer(t, m.methods), "", nil)), payment, solanaTransfer.Wallet, test.expected)
				if id := solana.SignatureFromBytes(bytes.Repeat([]byte{idByte}, 64)).String(); test.expected == Settled && result.TransactionID != id {
					t.Errorf("TransactionID = %q, expected %q", result.TransactionID, id)
				}
			})
		}
	}
}

func TestEveryAcceptedSolanaMessageIsFoundWithoutItsID(t *testing.T) {
	acceptedCount := 0
	for line := range bytes.Lines(must(os.ReadFile("../../core/chain/solana/testdata/cases.jsonl"))) {
		var vector struct {
			Name, Expect string
			Wallet       api.Address
			Message      []byte
		}
		if err := json.Unmarshal(line, &vector); err != nil {
			t.Fatal(err)
		}
		if vector.Expect != "accept" {
			continue
		}
		acceptedCount++
		t.Run(vector.Name, func(t *testing.T) {
			m, payment := newMockSolana(vector.Wallet), newPayment(solanaTransfer, vector.Message, 0)
			payment.Status = api.StatusFailed
			m.executeMessage(vector.Message, 2, nil)
			expectOutcome(t, must(NewChecker(t.Context(), manifest, startServer(t, m.methods), "", nil)), payment, vector.Wallet, Settled)
			withoutTransactions := maps.Clone(m.methods)
			withoutTransactions["getTransaction"] = nil
			expectOutcome(t, must(NewChecker(t.Context(), manifest, startServer(t, withoutTransactions), "", nil)), payment, vector.Wallet, Unknown)
		})
	}
	if acceptedCount == 0 {
		t.Error("the corpus has no accepted message")
	}
}

func newMockBase(finalized uint64) methods {
	return methods{"eth_chainId": "0x2105", "eth_getBlockByNumber": func(p []any) any {
		if p[0] == "finalized" {
			p[0] = hexutil.Uint64(finalized)
		}
		return object{"number": p[0], "timestamp": p[0]}
	}}
}

func formatWord(value any) string { return fmt.Sprintf("0x%064x", value) }

func TestAuthorizationOutcomes(t *testing.T) {
	const validBefore, usedAt = signedAt + 3000, signedAt + 2999
	options := evm.AuthorizationOptions{ValidBefore: validBefore, Nonce: [32]byte{31: 7}}
	payment := newPayment(baseTransfer, must(evm.New(manifest.Base).BuildAuthorization(baseTransfer, options)), 65)
	wallet := formatWord(baseTransfer.Wallet.Bytes[:20])
	newReceipt := func(amounts ...int) object {
		logs := []object{newUseLog(baseTransfer.Wallet, 7)}
		for _, amount := range amounts {
			logs = append(logs, object{
				"address": "0x833589fcd6edb6e08f4c7c32d4f71b54bda02913", "data": formatWord(amount),
				"topics": []string{"0xddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef", wallet, formatWord(baseTransfer.Payee.Bytes[:20])},
			})
		}
		return newSuccessReceipt(logs...)
	}
	used := methods{
		"eth_call": func(p []any) any {
			if p[0].(object)["data"] != "0xe94a0102"+wallet[2:]+formatWord(7)[2:] {
				return errors.New("execution reverted")
			}
			return formatWord(1)
		},
		"eth_getLogs": func(p []any) any {
			filter := p[0].(object)
			topics := []any{"0x98de503528ee59b575ef0c0a2576a82497bfc029a5685b209e9ec333479b10a5", wallet, formatWord(7)}
			if hexutil.MustDecodeUint64(filter["fromBlock"].(string)) > usedAt || hexutil.MustDecodeUint64(filter["toBlock"].(string)) < usedAt ||
				!slices.Equal(filter["topics"].([]any), topics) {
				return []object{}
			}
			return []object{{"logIndex": "0x4", "transactionHash": formatWord(9)}}
		},
		"eth_getTransactionReceipt": newReceipt(5),
		"eth_getTransactionByHash":  object{"input": fmt.Sprintf("0xe3ee160e%064x%064x%064x", 0, validBefore, 7)},
	}
	for name, test := range map[string]struct {
		finalized uint64
		overrides methods
		expected  Outcome
	}{
		"used":                       {finalizedAt, nil, Settled},
		"unused at validBefore":      {validBefore, methods{"eth_call": formatWord(0)}, Expired},
		"unused one second earlier":  {validBefore - 1, methods{"eth_call": formatWord(0)}, Open},
		"no contract":                {finalizedAt, methods{"eth_call": "0x"}, Unknown},
		"pruned state":               {finalizedAt, methods{"eth_call": errors.New("missing trie node")}, Unknown},
		"pruned logs":                {finalizedAt, methods{"eth_getLogs": []object{}}, Unknown},
		"used for another amount":    {finalizedAt, methods{"eth_getTransactionReceipt": newReceipt(6, 5)}, Replaced},
		"used with another validity": {finalizedAt, methods{"eth_getTransactionByHash": object{"input": formatWord(7)}}, Unknown},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMockBase(test.finalized)
			maps.Copy(m, used)
			maps.Copy(m, test.overrides)
			expectOutcome(t, must(NewChecker(t.Context(), manifest, "", startServer(t, m), nil)), payment, baseTransfer.Wallet, test.expected)
		})
	}
}

func TestTransactionOutcomes(t *testing.T) {
	receipts := map[any]any{}
	createPayment := func(nonce, fee uint64, status string) *api.Payment {
		options := evm.TransactionOptions{Nonce: nonce, GasLimit: 100_000, MaxFeePerGas: fee}
		payment := newPayment(baseTransfer, must(evm.New(manifest.Base).BuildTransaction(baseTransfer, options)), 65)
		var transaction types.Transaction
		if err := transaction.UnmarshalBinary(must(evm.AttachSignature(payment.Transaction, payment.Signature))); err != nil {
			t.Fatal(err)
		}
		if status != "" {
			receipts[transaction.Hash().Hex()] = object{"status": status, "blockNumber": hexutil.Uint64(signedAt), "logs": []object{newTransferLog(usdcToken, 5)}}
		}
		return payment
	}
	payments := []*api.Payment{createPayment(3, 1, ""), createPayment(2, 2, "0x1"), createPayment(2, 1, ""), createPayment(1, 1, "0x0"), createPayment(0, 1, "")}
	m := newMockBase(finalizedAt)
	m["eth_getTransactionCount"], m["eth_getTransactionReceipt"] = "0x3", func(p []any) any { return receipts[p[0]] }
	listPayments := func(string) iter.Seq2[api.Payment, error] {
		return func(yield func(api.Payment, error) bool) {
			for _, payment := range payments {
				if !yield(*payment, nil) {
					return
				}
			}
		}
	}
	// A new checker for each payment shows that no outcome depends on the export's order or filters.
	for i, expected := range []Outcome{Open, Settled, Replaced, Reverted, Unknown} {
		expectOutcome(t, must(NewChecker(t.Context(), manifest, "", startServer(t, m), listPayments)), payments[i], baseTransfer.Wallet, expected)
	}
}

func TestServerOfAnotherNetworkIsRejected(t *testing.T) {
	testnet := &cluster.Manifest{Solana: cluster.SolanaDevnet, Base: cluster.NewSepoliaBaseSettings()}
	for _, urls := range [][2]string{{startServer(t, newMockSolana(solanaTransfer.Wallet).methods), ""}, {"", startServer(t, newMockBase(finalizedAt))}} {
		if _, err := NewChecker(t.Context(), testnet, urls[0], urls[1], nil); err == nil || !strings.Contains(err.Error(), "another network") {
			t.Errorf("NewChecker(%q) = %v, expected an error that names the network", urls, err)
		}
	}
}
