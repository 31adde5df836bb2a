package mockchain

import (
	"bytes"
	"encoding/json"
	"math/big"
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum/common"

	"github.com/cuvane/cuvane/api"
)

// topicFilter holds the alternatives for one topic. An empty one matches any.
type topicFilter map[common.Hash]bool

func (f *topicFilter) UnmarshalJSON(data []byte) error {
	if bytes.HasPrefix(data, []byte(`"`)) {
		data = slices.Concat([]byte("["), data, []byte("]"))
	}
	var topics []common.Hash
	err := json.Unmarshal(data, &topics)
	*f = make(topicFilter)
	for _, topic := range topics {
		(*f)[topic] = true
	}
	return err
}

type logFilter struct {
	FromBlock, ToBlock string
	Topics             [3]topicFilter
}

// listLogsFrom requires mutex.
func (c *Chain) listLogsFrom(block int64) []baseLog {
	logs := c.history.baseLogs
	return logs[sort.Search(len(logs), func(i int) bool { return int64(logs[i].BlockNumber) >= block }):]
}

// findLogs requires mutex.
func (c *Chain) findLogs(filter logFilter) any {
	logs, lastBlock := []baseLog{}, parseBlock(filter.ToBlock)
	for _, log := range c.listLogsFrom(parseBlock(filter.FromBlock)) {
		if int64(log.BlockNumber) > lastBlock {
			break
		}
		if slices.EqualFunc(filter.Topics[:], log.Topics, func(allowed topicFilter, topic common.Hash) bool { return len(allowed) == 0 || allowed[topic] }) {
			logs = append(logs, log)
		}
	}
	return logs
}

// getBaseBalance undoes the transfers after block. It requires mutex.
func (c *Chain) getBaseBalance(owner common.Address, block int64) uint64 {
	balance, topic := uint64(c.balances[convertBaseAddress(owner)]), common.BytesToHash(owner[:])
	for _, log := range c.listLogsFrom(block + 1) {
		if log.Topics[0] == transferTopic && log.Topics[1] == topic {
			balance += new(big.Int).SetBytes(log.Data).Uint64()
		}
		if log.Topics[0] == transferTopic && log.Topics[2] == topic {
			balance -= new(big.Int).SetBytes(log.Data).Uint64()
		}
	}
	return balance
}

// recordBaseDeposit requires mutex.
func (c *Chain) recordBaseDeposit(owner api.Address, amount api.Amount) {
	deposit := newBaseTransaction(common.BigToHash(big.NewInt(int64(len(c.history.baseLogs)))), nil)
	c.addLog(deposit, encodeWord(new(big.Int).SetUint64(uint64(amount))), transferTopic, common.Hash{}, common.BytesToHash(owner.Bytes[:common.AddressLength]))
}
