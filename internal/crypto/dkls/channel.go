package dkls

import (
	"slices"
	"sync/atomic"

	"github.com/cuvane/cuvane/internal/crypto/party"
	"github.com/cuvane/cuvane/internal/crypto/supply"
)

// A channel produces the correlations of one ordered pair of nodes. Bob drives it:
//
//	Bob → Alice  base offer   ID: a random nonce
//	Alice → Bob  base reply   ID: the same nonce
//	Bob → Alice  trees        ID from here on: the hash of the offer and the reply
//	Bob → Alice  extension    any number of batches
//	Alice → Bob  multiply     one for each extension
//
// If both nodes allow the digit VOLE, the offer, the reply and multiply have their digit kinds, and gadget.go ends each batch.
//
// A message with another ID or out of sequence is left over from an earlier connection, or follows
// a lost one. It is ignored before any check, so an honest peer is never blamed for it. After a
// failed check, a channel ignores everything.

// channelEnds names the two nodes of a channel.
type channelEnds struct{ alice, bob party.NodeID }

// hashOffer covers the offer's kind, and deriveChannelID the reply's. So no key, seed or OT serves both VOLEs.
func (ends channelEnds) hashOffer(offer packet) digest {
	return hashValues("channel-offer", encodeIndex(ends.alice), encodeIndex(ends.bob), offer)
}

func deriveChannelID(offerHash digest, reply packet) digest {
	return hashValues("channel-id", offerHash[:], reply)
}

// batchID names a batch of a channel.
type batchID struct {
	channel digest
	index   uint64
}

// deriveCorrelationID returns the ID under which both ends store an instance of the batch in their correlation pool.
func (id batchID) deriveCorrelationID(instance int) digest {
	sequence := id.index*batchSize + uint64(instance)
	poolBatchID := hashValues("stock-batch", id.channel[:], encodeIndex(sequence/supply.BatchSize))
	return digest(supply.NewID([30]byte(poolBatchID[:]), int(sequence%supply.BatchSize)))
}

// channelOutput is the result of one step of either side.
type channelOutput struct {
	packets []packet
	// multiply, if set, computes the VOLEs of a batch. It may run beside the channel's later steps.
	multiply func() batchOutput
	err      error
}

// channelState is common to both sides.
type channelState struct {
	ends   channelEnds
	random *generator
	// allowsDigits is this node's setting, and usesDigits what the offer and the reply have agreed.
	allowsDigits, usesDigits bool
	hasFailed                atomic.Bool
	id                       digest
}

// recordFailure returns err.
func (c *channelState) recordFailure(err error) error {
	if err != nil {
		c.hasFailed.Store(true)
	}
	return err
}

// selectKind returns digitKind if isDigit, and otherwise bitKind.
func selectKind(isDigit bool, digitKind, bitKind messageKind) messageKind {
	if isDigit {
		return digitKind
	}
	return bitKind
}

// aliceChannel is Alice's side. Each offer restarts it with a fresh Δ.
type aliceChannel struct {
	channelState
	// choices and baseKeys are set between the offer and the trees, and sender afterwards.
	choices  block
	baseKeys *[baseOTCount]block
	sender   *extensionSender
}

func (c *aliceChannel) handlePacket(p packet) (output channelOutput) {
	switch {
	case c.hasFailed.Load():
		return output
	case p.getKind() == kindBaseOffer || p.getKind() == kindDigitOffer:
		output = c.handleOffer(p)
	case p.getKind() == kindTrees && p.getID() == c.id && c.baseKeys != nil:
		c.sender, output.err = newExtensionSender(c.id, c.choices, c.baseKeys, p.getBody())
		clear(c.baseKeys[:])
		c.choices, c.baseKeys = block{}, nil
	case p.getKind() == kindExtension && p.getID() == c.id && c.sender != nil:
		output = c.handleExtension(p)
	}
	output.err = c.recordFailure(output.err)
	return output
}

func (c *aliceChannel) handleOffer(offer packet) channelOutput {
	offerHash := c.ends.hashOffer(offer)
	choices := c.random.generateBlock()
	keys, body, err := receiveBaseOTs(c.random, offerHash, offer.getBody(), choices)
	if err != nil {
		return channelOutput{err: err}
	}
	//guard:require S10 TestDigitVOLENeedsBothSettings
	c.usesDigits = c.allowsDigits && offer.getKind() == kindDigitOffer
	reply := newPacket(selectKind(c.usesDigits, kindDigitReply, kindBaseReply), offer.getID(), body)
	c.id, c.choices, c.baseKeys, c.sender = deriveChannelID(offerHash, reply), choices, keys, nil
	return channelOutput{packets: []packet{reply}}
}

func (c *aliceChannel) handleExtension(p packet) channelOutput {
	id, message := p.splitBatch()
	//guard:reject S10 TestReplayedBatchIsIgnored
	if id.index != c.sender.batchCount {
		return channelOutput{}
	}
	batch, err := c.sender.extendBatch(message)
	if err != nil {
		return channelOutput{err: err}
	}
	task := &aliceTask{id: id, batch: batch, random: c.random.fork(), delta: c.sender.delta, usesDigits: c.usesDigits}
	return channelOutput{multiply: task.multiply}
}

// bobChannel is Bob's side.
type bobChannel struct {
	channelState
	// offer and baseSender are set between the offer and the reply, and receiver afterwards.
	offer      packet
	baseSender baseOTSender
	receiver   *extensionReceiver
	// requestedCount counts the batches ever requested, and pending holds those that await Alice.
	requestedCount uint64
	pending        []*otBatch
}

// requestBatch starts one batch. The first call starts the base OTs, and batches wait for those.
func (c *bobChannel) requestBatch() channelOutput {
	c.requestedCount++
	if c.offer != nil || c.receiver != nil {
		return channelOutput{packets: c.extendRequestedBatches()}
	}
	var offer []byte
	c.baseSender, offer = newBaseOTSender(c.random)
	c.offer = newPacket(selectKind(c.allowsDigits, kindDigitOffer, kindBaseOffer), c.random.generateBytes(), offer)
	return channelOutput{packets: []packet{slices.Clone(c.offer)}}
}

func (c *bobChannel) extendRequestedBatches() (packets []packet) {
	for c.receiver != nil && !c.hasFailed.Load() && c.receiver.batchCount < c.requestedCount {
		p := newBatchPacket(kindExtension, batchID{c.id, c.receiver.batchCount})
		_, message := p.splitBatch()
		c.pending = append(c.pending, c.receiver.extendBatch(message))
		packets = append(packets, p)
	}
	return packets
}

// handlePacket retains p if the output has multiply, until that returns.
func (c *bobChannel) handlePacket(p packet) (output channelOutput) {
	switch {
	case c.hasFailed.Load():
		return output
	case c.isReply(p):
		output = c.handleReply(p)
	case c.isMultiply(p):
		output = c.handleMultiply(p)
	}
	output.err = c.recordFailure(output.err)
	return output
}

func (c *bobChannel) isReply(p packet) bool {
	//guard:require S10 TestBobIgnoresADigitReplyUnlessHeAllowsIt only=allowsDigits
	isDigitReply := p.getKind() == kindDigitReply && c.allowsDigits
	return (isDigitReply || p.getKind() == kindBaseReply) && c.offer != nil && p.getID() == c.offer.getID()
}

func (c *bobChannel) isMultiply(p packet) bool {
	//guard:require S10 TestChannelIgnoresTheOtherVOLE only=getKind
	return p.getKind() == selectKind(c.usesDigits, kindDigitMultiply, kindMultiply) && p.getID() == c.id && len(c.pending) > 0
}

func (c *bobChannel) handleReply(reply packet) channelOutput {
	offerHash := c.ends.hashOffer(c.offer)
	keys, err := c.baseSender.deriveKeys(offerHash, reply.getBody())
	if err != nil {
		return channelOutput{err: err}
	}
	defer clear(keys[:])
	var trees []byte
	c.offer, c.id, c.usesDigits = nil, deriveChannelID(offerHash, reply), reply.getKind() == kindDigitReply
	c.receiver, trees = newExtensionReceiver(c.random, c.id, keys)
	return channelOutput{packets: append([]packet{newPacket(kindTrees, c.id, trees)}, c.extendRequestedBatches()...)}
}

func (c *bobChannel) handleMultiply(p packet) channelOutput {
	if id, _ := p.splitBatch(); id.index != c.receiver.batchCount-uint64(len(c.pending)) {
		return channelOutput{}
	}
	task := &bobTask{message: p, batch: c.pending[0], random: c.random.fork()}
	c.pending = slices.Delete(c.pending, 0, 1)
	return channelOutput{multiply: func() batchOutput {
		output := task.multiply()
		output.err = c.recordFailure(output.err)
		return output
	}}
}
