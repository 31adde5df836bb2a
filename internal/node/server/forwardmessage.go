package server

import (
	"encoding/binary"
	"net/http"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// A message between servers is a version, a kind, the ID that the sender gave the call, and the
// fields of a call, a reply, a fragment or a ruleQuery. Durations are relative, because the nodes' clocks differ.
const (
	messageVersion = 4

	// messageOverhead is about the size of a call or a reply without its target and body.
	messageOverhead = 160

	messageCall      = 1
	messageReply     = 2
	messageFragment  = 3
	messageRuleQuery = 4
	// messageCancel has no fields, and ends the hold with its ID.
	messageCancel = 5
)

func appendMessageHeader(message []byte, kind uint8, id uint64) []byte {
	return binary.AppendUvarint(append(message, messageVersion, kind), id)
}

func readMessageHeader(d *codec.Decoder) (kind uint8, id uint64) {
	version, kind := d.ReadUint8(), d.ReadUint8()
	if version != messageVersion || kind < messageCall || kind > messageCancel {
		d.Fail("unknown message version or kind")
	}
	return kind, d.ReadUvarint()
}

// appendDuration rounds up to milliseconds, so a positive duration stays positive.
func appendDuration(message []byte, duration time.Duration) []byte {
	return binary.AppendUvarint(message, uint64(max(duration+time.Millisecond-1, 0).Milliseconds()))
}

func readDuration(d *codec.Decoder, limit time.Duration) time.Duration {
	return time.Duration(min(d.ReadUvarint(), uint64(limit.Milliseconds()))) * time.Millisecond
}

// appendCall encodes c as its caller signed it. mayRelay lets a receiver that is not the leader pass
// it on, once.
func appendCall(message []byte, id uint64, mayRelay bool, timeout time.Duration, c *call) []byte {
	message = codec.AppendBool(appendMessageHeader(message, messageCall, id), mayRelay)
	message = binary.AppendUvarint(codec.AppendBool(message, c.requiresReceipt), uint64(c.source.Connection))
	message = binary.AppendVarint(appendDuration(appendDuration(message, timeout), c.hold), c.clientDeadline)
	message = binary.AppendUvarint(codec.AppendBool(message, c.hasRecoveryTime), c.recoveryTime)
	message = codec.AppendBytes(codec.AppendBytes(message, c.method), c.target)
	message = codec.AppendBytes(append(append(message, c.key[:]...), c.signature[:]...), c.passkeyProof)
	return codec.AppendBytes(binary.AppendVarint(message, c.timestamp), c.body)
}

func readCall(d *codec.Decoder, c *call) (mayRelay bool) {
	mayRelay, c.requiresReceipt, c.source.Connection = d.ReadBool(), d.ReadBool(), uint32(d.ReadUvarint())
	c.deadline = time.Now().Add(readDuration(d, max(keyGenerationTimeout, max(maxHold, transferTimeout)+callTimeout)))
	c.hold, c.clientDeadline = readDuration(d, maxHold), d.ReadVarint()
	c.hasRecoveryTime, c.recoveryTime = d.ReadBool(), d.ReadUvarint()
	c.method, c.target = d.ReadString(), d.ReadString()
	d.ReadFixed(c.key[:])
	d.ReadFixed(c.signature[:])
	c.passkeyProof, c.timestamp, c.body = d.ReadBytes(), d.ReadVarint(), d.ReadBytes()
	return mayRelay
}

func appendReply(message []byte, id uint64, answer *response) []byte {
	message = binary.AppendUvarint(appendMessageHeader(message, messageReply, id), uint64(answer.status))
	message = appendDuration(binary.AppendUvarint(message, uint64(answer.leader)), answer.wait)
	message = appendDuration(message, answer.retryAfter)
	message = codec.AppendBool(message, answer.isUndelivered)
	message = appendDuration(appendDuration(message, answer.timing.leader), answer.timing.queue)
	return codec.AppendBytes(codec.AppendBytes(message, answer.receipt), answer.body)
}

func readReply(d *codec.Decoder) response {
	status := d.ReadUvarint()
	if status != statusNotLeader && (status < http.StatusOK || status > maxStatus) {
		d.Fail("invalid HTTP status")
	}
	answer := response{status: int(status), leader: cluster.NodeID(d.ReadUvarint()), wait: readDuration(d, api.MaxWait)}
	answer.retryAfter, answer.isUndelivered = readDuration(d, 24*time.Hour), d.ReadBool()
	answer.timing.leader, answer.timing.queue = readDuration(d, time.Hour), readDuration(d, time.Hour)
	if answer.receipt, answer.body = d.ReadBytes(), d.ReadBytes(); !isValidReceiptHeader(answer.receipt) {
		d.Fail("receipt is too long or is not printable ASCII")
	}
	return answer
}

func appendFragment(message []byte, id uint64, part fragment) []byte {
	message = binary.AppendUvarint(appendMessageHeader(message, messageFragment, id), part.transferID)
	return codec.AppendBytes(codec.AppendBool(binary.AppendUvarint(message, part.offset), part.isLast), part.data)
}

func readFragment(d *codec.Decoder) fragment {
	return fragment{transferID: d.ReadUvarint(), offset: d.ReadUvarint(), isLast: d.ReadBool(), data: d.ReadBytes()}
}
