package dkls

import (
	"slices"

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
// A message with another ID or out of sequence is left over from an earlier connection, or follows
// a lost one. It is ignored before any check, so an honest peer is never blamed for it. After a
// failed check, a channel ignores everything.

// channelEnds names the two nodes of a channel.
type channelEnds struct{ alice, bob party.NodeID }

func (ends channelEnds) hashOffer(offer packet) digest {
	return hashValues("channel-offer", encodeIndex(ends.alice), encodeIndex(ends.bob), offer)
}

func deriveChannelID(offerHash digest, reply []byte) digest {
	return hashValues("channel-id", offerHash[:], reply)
}

// deriveCorrelationID returns the ID under which both ends store an instance of a channel's batch in their correlation pool.
func deriveCorrelationID(channelID digest, batchIndex uint64, instance int) digest {
	sequence := batchIndex*batchSize + uint64(instance)
	poolBatchID := hashValues("stock-batch", channelID[:], encodeIndex(sequence/supply.BatchSize))
	return digest(supply.NewID([30]byte(poolBatchID[:]), int(sequence%supply.BatchSize)))
}

// channelOutput is the result of one step of either side.
type channelOutput struct {
	packets           []packet
	aliceCorrelations []aliceCorrelation
	bobCorrelations   []bobCorrelation
	err               error
}

// aliceChannel is Alice's side. Each offer restarts it with a fresh Δ.
type aliceChannel struct {
	ends      channelEnds
	random    *generator
	hasFailed bool

	id digest
	// choices and baseKeys are set between the offer and the trees, and sender afterwards.
	choices  block
	baseKeys *[baseOTCount]block
	sender   *extensionSender
}

func (c *aliceChannel) handlePacket(p packet) (output channelOutput) {
	switch {
	case c.hasFailed:
		return output
	case p.getKind() == kindBaseOffer:
		output = c.handleOffer(p)
	case p.getKind() == kindTrees && p.getID() == c.id && c.baseKeys != nil:
		c.sender, output.err = newExtensionSender(c.id, c.choices, c.baseKeys, p.getBody())
		clear(c.baseKeys[:])
		c.choices, c.baseKeys = block{}, nil
	case p.getKind() == kindExtension && p.getID() == c.id && c.sender != nil:
		output = c.handleExtension(p)
	}
	c.hasFailed = output.err != nil
	return output
}

func (c *aliceChannel) handleOffer(offer packet) channelOutput {
	offerHash := c.ends.hashOffer(offer)
	choices := c.random.generateBlock()
	keys, reply, err := receiveBaseOTs(c.random, offerHash, offer.getBody(), choices)
	if err != nil {
		return channelOutput{err: err}
	}
	c.id, c.choices, c.baseKeys, c.sender = deriveChannelID(offerHash, reply), choices, keys, nil
	return channelOutput{packets: []packet{newPacket(kindBaseReply, offer.getID(), reply)}}
}

func (c *aliceChannel) handleExtension(p packet) channelOutput {
	batchIndex, message := p.splitBatch()
	if batchIndex != c.sender.batchCount {
		return channelOutput{}
	}
	batch, err := c.sender.extendBatch(message)
	if err != nil {
		return channelOutput{err: err}
	}
	defer otBatches.Release(batch)
	reply := newPacket(kindMultiply, c.id, encodeIndex(batchIndex))
	_, voleMessages := reply.splitBatch()
	workspace := workspaces.Acquire()
	defer workspaces.Release(workspace)
	correlations := make([]aliceCorrelation, batchSize)
	for instance := range correlations {
		voleMessage := voleMessages[instance*voleMessageSize:][:voleMessageSize]
		correlations[instance] = workspace.multiplyAsAlice(c.random, c.sender.delta, batch, instance, voleMessage)
		correlations[instance].id = deriveCorrelationID(c.id, batchIndex, instance)
	}
	return channelOutput{packets: []packet{reply}, aliceCorrelations: correlations}
}

// bobChannel is Bob's side.
type bobChannel struct {
	ends      channelEnds
	random    *generator
	hasFailed bool

	// offer and baseSender are set between the offer and the reply, and receiver afterwards.
	offer      packet
	baseSender baseOTSender
	id         digest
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
	c.offer = newPacket(kindBaseOffer, c.random.generateBytes(), offer)
	return channelOutput{packets: []packet{slices.Clone(c.offer)}}
}

func (c *bobChannel) extendRequestedBatches() (packets []packet) {
	for c.receiver != nil && !c.hasFailed && c.receiver.batchCount < c.requestedCount {
		p := newPacket(kindExtension, c.id, encodeIndex(c.receiver.batchCount))
		_, message := p.splitBatch()
		c.pending = append(c.pending, c.receiver.extendBatch(message))
		packets = append(packets, p)
	}
	return packets
}

func (c *bobChannel) handlePacket(p packet) (output channelOutput) {
	switch {
	case c.hasFailed:
		return output
	case p.getKind() == kindBaseReply && c.offer != nil && p.getID() == c.offer.getID():
		output = c.handleReply(p.getBody())
	case p.getKind() == kindMultiply && p.getID() == c.id && len(c.pending) > 0:
		output = c.handleMultiply(p)
	}
	c.hasFailed = output.err != nil
	return output
}

func (c *bobChannel) handleReply(reply []byte) channelOutput {
	offerHash := c.ends.hashOffer(c.offer)
	keys, err := c.baseSender.deriveKeys(offerHash, reply)
	if err != nil {
		return channelOutput{err: err}
	}
	defer clear(keys[:])
	var trees []byte
	c.offer, c.id = nil, deriveChannelID(offerHash, reply)
	c.receiver, trees = newExtensionReceiver(c.random, c.id, keys)
	return channelOutput{packets: append([]packet{newPacket(kindTrees, c.id, trees)}, c.extendRequestedBatches()...)}
}

func (c *bobChannel) handleMultiply(p packet) channelOutput {
	batchIndex, voleMessages := p.splitBatch()
	if batchIndex != c.receiver.batchCount-uint64(len(c.pending)) {
		return channelOutput{}
	}
	batch := c.pending[0]
	defer otBatches.Release(batch)
	c.pending = slices.Delete(c.pending, 0, 1)
	workspace := workspaces.Acquire()
	defer workspaces.Release(workspace)
	correlations := make([]bobCorrelation, batchSize)
	for instance := range correlations {
		var err error
		voleMessage := voleMessages[instance*voleMessageSize:][:voleMessageSize]
		if correlations[instance], err = workspace.multiplyAsBob(batch, instance, voleMessage); err != nil {
			return channelOutput{err: err}
		}
		correlations[instance].id = deriveCorrelationID(c.id, batchIndex, instance)
	}
	return channelOutput{bobCorrelations: correlations}
}
