package ledger

import (
	"bytes"
	"sync"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// maxPartSize is the number of commands, without seals, that fill the batches of signature verification.
const maxPartSize = 64

// A PreparedEntry is a log entry on its way to Ledger.ApplyPrepared. Before then, any goroutine may call Decode, and
// several may pass its parts to PrepareParts. ApplyPrepared does whatever they have not.
type PreparedEntry struct {
	preparer *Preparer
	data     []byte
	point    evaluationPoint
	// headTime is the log time at NewEntry.
	headTime int64
	// proposedLookups are those that this node made before it proposed the entry.
	proposedLookups []state.KeyLookup

	isDecoded, isMalformed bool
	decoder                logformat.CommandDecoder
	// commands has a *preparedPayment, a *preparedRecord or a *preparedCall in place of each such command.
	commands []logformat.Command
	payments []preparedPayment
	records  []preparedRecord
	pinned   pinnedLookups
	demands  demandTable
	// predictions is the result of Ledger.PredictReservations, if isPredicted is set.
	predictions []Prediction
	isPredicted bool
	// chunkedChange is the first command, or nil. isAssembled says that Ledger.NewAssembly has looked for its chunks.
	chunkedChange *logformat.ChunkedChange
	isAssembled   bool
}

var entryPool = sync.Pool{New: func() any { return new(PreparedEntry) }}

// A Part is a run of an entry's commands.
type Part struct {
	entry    *PreparedEntry
	commands []logformat.Command
	// Size is the number of commands that need work.
	Size int
}

type preparedPayment struct {
	PreparedRequest
	compactTransaction []byte
	// address is that of the wallet for which the transaction was expanded, or zero.
	address     api.Address
	isMalformed bool
}

type preparedRecord struct {
	*logformat.Record
	// payment is the open payment with the record's ID at the time of the preparation, or nil.
	payment *Payment
	// evaluation is the one for which signature.IsValid is known, or nil.
	evaluation *Evaluation
	signature  state.RecordedSignature
	// signatureData backs signature.Signature.
	signatureData [65]byte
}

type preparedCall struct {
	call *logformat.SignedCall
	// version is the one under which call was parsed, or zero. Request is nil if that failed.
	version logformat.EntryVersion
	PreparedRequest
	// isAuthentic and executionKey are not set for a PutPayment, which its signers verify.
	isAuthentic  bool
	executionKey state.IndexKey
}

// NewEntry starts the preparation of the entry at index. data is nil for one of Raft's own, and must not change.
func (l *Ledger) NewEntry(index uint64, data []byte) *PreparedEntry {
	e := entryPool.Get().(*PreparedEntry)
	entryTimestamp, _ := logformat.ReadEntryTimestamp(data)
	e.preparer, e.data, e.headTime = l.preparer, data, l.meta.Head.Time
	e.point = evaluationPoint{index, max(l.meta.Head.Time, entryTimestamp), max(l.meta.Version, logformat.ReadEntryVersion(data))}
	e.proposedLookups, l.hasSharedLookups = l.proposedLookups, true
	return e
}

// Follow takes the unapplied entry before e, before e is prepared. Log time does not follow a timestamp that falls.
func (e *PreparedEntry) Follow(previous *PreparedEntry) {
	e.point.time = max(e.point.time, previous.point.time)
}

func (e *PreparedEntry) recycle() {
	e.decoder.Reset()
	clear(e.demands.byKey)
	*e = PreparedEntry{decoder: e.decoder, payments: truncate(e.payments), records: truncate(e.records), demands: demandTable{byKey: e.demands.byKey}}
	entryPool.Put(e)
}

// Decode decodes the entry's commands, and splits them into parts.
func (e *PreparedEntry) Decode() []Part {
	defer ignoreDefect()
	return e.decode()
}

func (e *PreparedEntry) decode() (parts []Part) {
	commands, err := e.decoder.DecodeCommands(e.data)
	start, size := 0, 0
	for i, command := range commands {
		switch command := command.(type) {
		case *logformat.CompactPayment:
			e.payments = append(e.payments, preparedPayment{PreparedRequest: PreparedRequest{Request: &command.Request}, compactTransaction: command.Transaction})
			// The request may be kept for days, and must not keep the whole entry in memory.
			commands[i], command.Transaction = &e.payments[len(e.payments)-1], nil
		case *logformat.Record:
			e.records = append(e.records, preparedRecord{Record: command})
			commands[i] = &e.records[len(e.records)-1]
		case *logformat.SignedCall:
			commands[i] = &preparedCall{call: command}
		case *logformat.ChunkedChange:
			e.chunkedChange = command
			continue
		default:
			continue
		}
		if size++; size == maxPartSize {
			parts, start, size = append(parts, Part{e, commands[start : i+1], size}), i+1, 0
		}
	}
	if size > 0 {
		parts = append(parts, Part{e, commands[start:], size})
	}
	e.commands, e.isMalformed, e.isDecoded = commands, err != nil, true
	return parts
}

// PrepareParts takes parts of any entries and ledgers, and verifies all their records together.
func PrepareParts(parts []Part) {
	defer ignoreDefect()
	var records recordBatch
	for _, part := range parts {
		e, proposed := part.entry, part.entry.proposedLookups
		for i, command := range part.commands {
			if i%PrefetchWindow == 0 {
				e.preparer.prefetchCommands(part.commands[i:])
			}
			switch command := command.(type) {
			case *preparedPayment:
				proposed = e.prepareRequest(&command.PreparedRequest, command, proposed)
			case *preparedRecord:
				if e.point.version.Has(rule.VerifiedRecords) {
					records.add(command, command.payment, e.preparer.loader.FindFinalKeyBatch)
				}
			case *preparedCall:
				if e.preparer.parseCall(command, e.point.version); command.Request != nil {
					proposed = e.prepareRequest(&command.PreparedRequest, nil, proposed)
				}
			}
		}
	}
	if len(parts) > 0 {
		records.verify(parts[0].entry.preparer)
	}
	for _, part := range parts {
		part.finishLookups()
	}
}

func (p Part) finishLookups() {
	for _, command := range p.commands {
		switch command := command.(type) {
		case *preparedPayment:
			p.entry.preparer.loadFinalRecords(&command.PreparedRequest)
		case *preparedCall:
			p.entry.preparer.loadFinalRecords(&command.PreparedRequest)
		}
	}
}

// prepareRequest takes the payment that holds r, or nil. It returns the part of proposed that follows r's lookup.
func (e *PreparedEntry) prepareRequest(r *PreparedRequest, payment *preparedPayment, proposed []state.KeyLookup) []state.KeyLookup {
	p, request := e.preparer, r.Request
	if p.findWallet(r); r.wallet == nil || request.RequestID == "" {
		return proposed
	}
	r.proposed = proposed
	p.startLookup(r, state.MakeWalletIndexKey(state.PrefixRequestID, r.wallet.WalletKey, request.RequestID))
	if view := r.wallet.GetView(&request.Intent); request.Kind == logformat.PutPayment && view.IsReady() {
		if payment != nil {
			payment.expand(view.Chain, view.Transfer)
		}
		p.prepareEvaluation(r, &view, e.point)
	}
	return r.proposed
}

func (p *preparedPayment) expand(walletChain chain.Chain, transfer chain.Transfer) {
	var err error
	p.Request.Transaction, err = walletChain.Expand(p.compactTransaction, transfer, p.Request.RequestID)
	//guard:reject I9 TestOversizedCompactPaymentIsMalformed
	p.isMalformed = err != nil || !p.Request.IsParsable()
	p.address = transfer.Wallet
}

func (p *Preparer) parseCall(c *preparedCall, version logformat.EntryVersion) {
	switch c.call.Kind {
	case logformat.PutPayment, logformat.DecidePayment, logformat.CancelPayment, logformat.SignWithdrawal:
		// A request's bytes may be kept for days, so they are copied. A slice of the entry would keep all of it
		// in memory.
		c.call.Body = bytes.Clone(c.call.Body)
	}
	request, _ := c.call.ParseAt(version) // It is nil after an error.
	if c.PreparedRequest = (PreparedRequest{Request: request}); request != nil && request.Kind != logformat.PutPayment {
		signingText := request.AppendSigningText(nil, p.clusterID)
		c.isAuthentic, c.executionKey = request.VerifySignature(signingText), makeExecutionKey(signingText, request.Key)
	}
	c.version = version
}
