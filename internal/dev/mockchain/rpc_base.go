package mockchain

import (
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/cuvane/cuvane/internal/dev/mockchain/chainapi"
)

var (
	transferTopic          = crypto.Keccak256Hash([]byte("Transfer(address,address,uint256)"))
	authorizationUsedTopic = crypto.Keccak256Hash([]byte("AuthorizationUsed(address,bytes32)"))
)

type baseLog struct {
	Address         common.Address `json:"address"`
	Topics          []common.Hash  `json:"topics"`
	Data            hexutil.Bytes  `json:"data"`
	LogIndex        hexutil.Uint   `json:"logIndex"`
	TransactionHash common.Hash    `json:"transactionHash"`
	BlockNumber     hexutil.Uint64 `json:"blockNumber"`
}

// baseTransaction has the fields of both a transaction and its receipt.
type baseTransaction struct {
	Hash        common.Hash     `json:"transactionHash"`
	BlockNumber hexutil.Uint64  `json:"blockNumber"`
	Status      hexutil.Uint64  `json:"status"`
	To          *common.Address `json:"to"`
	Input       hexutil.Bytes   `json:"input"`
	Logs        []baseLog       `json:"logs"`
}

func newBaseTransaction(hash common.Hash, input []byte) *baseTransaction {
	return &baseTransaction{Hash: hash, BlockNumber: hexutil.Uint64(getCurrentBlock()), Status: 1, Input: input}
}

// addLog requires mutex. A batch that lasts into the next block moves there, so that the logs stay in order.
func (c *Chain) addLog(t *baseTransaction, data []byte, topics ...common.Hash) {
	t.BlockNumber = hexutil.Uint64(getCurrentBlock())
	log := baseLog{c.networks.base.token, topics, data, hexutil.Uint(len(t.Logs)), t.Hash, t.BlockNumber}
	t.Logs, c.history.baseLogs = append(t.Logs, log), append(c.history.baseLogs, log)
}

func (c *Chain) listBaseMethods() map[string]rpcMethod {
	getTransaction := newReadMethod(c, func(hash common.Hash) any { return c.history.baseByID[hash] })
	return map[string]rpcMethod{
		"eth_chainId":               newConstantMethod((*hexutil.Big)(c.networks.base.chainID)),
		"eth_getBalance":            newConstantMethod(hexutil.Uint64(1e19)),
		"eth_maxPriorityFeePerGas":  newConstantMethod(hexutil.Uint64(1)),
		"eth_getCode":               newConstantMethod(hexutil.Bytes{0}),
		"eth_getTransactionByHash":  getTransaction,
		"eth_getTransactionReceipt": getTransaction,
		"eth_getTransactionCount":   newReadMethod(c, func(sender common.Address) any { return hexutil.Uint64(c.getAccountNonce(sender)) }),
		"eth_getBlockByNumber":      newReadMethod(c, describeBlock),
		"eth_getLogs":               newReadMethod(c, c.findLogs),
		"eth_call":                  c.callContract,
		"eth_sendRawTransaction":    c.sendBatch,
	}
}

// parseBlock takes every tag for the latest block.
func parseBlock(numberOrTag string) int64 {
	if number, err := hexutil.DecodeUint64(numberOrTag); err == nil {
		return int64(number)
	}
	return getCurrentBlock()
}

func describeBlock(numberOrTag string) any {
	number := parseBlock(numberOrTag)
	return object{"number": hexutil.Uint64(number), "timestamp": hexutil.Uint64(number), "baseFeePerGas": hexutil.Uint64(1)}
}

// getAccountNonce returns the sender's first unused account nonce. It requires mutex.
func (c *Chain) getAccountNonce(sender common.Address) uint64 {
	for c.spentNonces[spentNonce{convertBaseAddress(sender), formatAccountNonce(new(big.Int).SetUint64(c.history.accountNonces[sender]))}] {
		c.history.accountNonces[sender]++
	}
	return c.history.accountNonces[sender]
}

// recordBaseTransfer adds the events of an executed submission to batch or, if that is nil, to a transaction of
// its own. It requires mutex.
func (c *Chain) recordBaseTransfer(decoded transfer, submission chainapi.SignedTransaction, batch *baseTransaction) {
	executed, message, from := batch, decoded.base, common.BytesToHash(decoded.wallet.Bytes[:common.AddressLength])
	if batch == nil {
		executed = wrapSubmission(message, submission)
		c.history.baseByID[executed.Hash] = executed
	}
	if message.sender != nil {
		c.addLog(executed, nil, authorizationUsedTopic, from, message.authorizationNonce)
	}
	c.addLog(executed, encodeWord(message.amount), transferTopic, from, common.BytesToHash(message.payee[:]))
}

// wrapSubmission returns the transaction that carries a submission. That of an authorization has only its
// arguments as the input.
func wrapSubmission(message *baseMessage, submission chainapi.SignedTransaction) *baseTransaction {
	if message.sender != nil {
		return newBaseTransaction(crypto.Keccak256Hash(submission.Signature), slices.Concat(encodeWord(message.sender.Big()), encodeWord(message.payee.Big()),
			encodeWord(message.amount), encodeWord(message.validAfter), encodeWord(message.validBefore), message.authorizationNonce[:]))
	}
	var fields []any
	_ = rlp.DecodeBytes(submission.Message[1:], &fields) // decodeMessage has decoded it.
	signature := submission.Signature
	signed, _ := rlp.EncodeToBytes(append(fields, signature[64], new(big.Int).SetBytes(signature[:32]), new(big.Int).SetBytes(signature[32:64])))
	return newBaseTransaction(crypto.Keccak256Hash([]byte{dynamicFeeType}, signed), nil)
}
