package dkls

// The VOLEs of a batch take most of OT's time, and share no state with their channel. So those of several batches run at once.

// batchOutput is one side's result of a batch's VOLEs. With err, it has nothing else.
type batchOutput struct {
	id batchID
	// reply is nil at the end of Bob's bit VOLE.
	reply packet
	// Alice has aliceCorrelations from the bit VOLE, and digitShares from the digit VOLE.
	aliceCorrelations []aliceCorrelation
	digitShares       *digitBatch
	bobCorrelations   []bobCorrelation
	err               error
}

// aliceTask holds the inputs of Alice's VOLEs.
type aliceTask struct {
	id         batchID
	batch      *otBatch
	random     *generator
	delta      block
	usesDigits bool
}

// multiply erases t.
func (t *aliceTask) multiply() batchOutput {
	output := batchOutput{id: t.id, reply: newBatchPacket(selectKind(t.usesDigits, kindDigitMultiply, kindMultiply), t.id)}
	if _, messages := output.reply.splitBatch(); t.usesDigits {
		output.digitShares = t.multiplyDigits(messages)
	} else {
		output.aliceCorrelations = t.multiplyBits(messages)
	}
	otBatches.Release(t.batch)
	*t.random, *t = generator{}, aliceTask{}
	return output
}

func (t *aliceTask) multiplyBits(messages []byte) []aliceCorrelation {
	workspace := workspaces.Acquire()
	defer workspaces.Release(workspace)
	correlations := make([]aliceCorrelation, batchSize)
	for instance := range correlations {
		correlations[instance] = workspace.multiplyAsAlice(t.random, t.delta, t.batch, instance, messages[instance*voleMessageSize:][:voleMessageSize])
		correlations[instance].id = t.id.deriveCorrelationID(instance)
	}
	return correlations
}

func (t *aliceTask) multiplyDigits(messages []byte) *digitBatch {
	workspace, shares := digitWorkspaces.Acquire(), digitBatches.Acquire()
	defer digitWorkspaces.Release(workspace)
	for instance := range shares {
		instanceID := workspace.loadInstance(t.id, t.batch, instance)
		workspace.multiplyAsAlice(t.random, &t.delta, instanceID, getDigitMessage(messages, instance), &shares[instance])
	}
	return shares
}

// bobTask holds the inputs of Bob's VOLEs.
type bobTask struct {
	message packet
	batch   *otBatch
	random  *generator
}

func (t *bobTask) multiply() batchOutput {
	defer otBatches.Release(t.batch)
	id, messages := t.message.splitBatch()
	if t.message.getKind() == kindDigitMultiply {
		return t.multiplyDigits(id, messages)
	}
	return t.multiplyBits(id, messages)
}

func (t *bobTask) multiplyBits(id batchID, messages []byte) batchOutput {
	workspace := workspaces.Acquire()
	defer workspaces.Release(workspace)
	correlations := make([]bobCorrelation, batchSize)
	for instance := range correlations {
		var err error
		if correlations[instance], err = workspace.multiplyAsBob(t.batch, instance, messages[instance*voleMessageSize:][:voleMessageSize]); err != nil {
			return batchOutput{err: err}
		}
		correlations[instance].id = id.deriveCorrelationID(instance)
	}
	return batchOutput{id: id, bobCorrelations: correlations}
}

// multiplyDigits draws the gadget only once every instance has passed its check.
func (t *bobTask) multiplyDigits(id batchID, messages []byte) batchOutput {
	workspace, shares := digitWorkspaces.Acquire(), digitBatches.Acquire()
	defer digitWorkspaces.Release(workspace)
	defer digitBatches.Release(shares)
	for instance := range shares {
		instanceID, choices := workspace.loadInstance(id, t.batch, instance), t.batch.choices[instance*otCount/digitBits:]
		err := workspace.multiplyAsBob(choices, instanceID, getDigitMessage(messages, instance), &shares[instance])
		isFailed := err != nil
		//guard:reject S10 TestNoGadgetFollowsAFailedDigitCheck
		if isFailed {
			return batchOutput{err: err}
		}
	}
	output := batchOutput{id: id, reply: newBatchPacket(kindGadget, id), bobCorrelations: make([]bobCorrelation, batchSize)}
	seed := output.reply.getGadgetSeed()
	//guard:effect S10 TestEachBatchHasAFreshGadget
	*seed = t.random.generateBytes()
	gadget := seed.deriveGadget()
	for instance := range shares {
		output.bobCorrelations[instance] = bobCorrelation{
			id: id.deriveCorrelationID(instance), b: gadget.sumDigits(&shares[instance]), d: gadget.sumRows(&shares[instance]),
		}
	}
	return output
}
