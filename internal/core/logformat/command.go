package logformat

import (
	"encoding/binary"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// PaymentID is the serial number of a payment within its shard, from 1.
type PaymentID uint64

// KeyBatchID is the serial number of a key batch within its shard, from 1.
type KeyBatchID uint64

// KeyMessageKind names a step of key generation or of share repair.
type KeyMessageKind uint8

// The steps of key generation and of share repair.
const (
	KeyDealing KeyMessageKind = iota + 1
	KeyConfirmation
	KeyRepairRequest
	KeyRepair
	// The kinds from here on have an effect only under EntryVersion2.
	KeyAcceptance
	KeyComplaint
	KeyTimeout
	// KeyMissingShare says that the operator has no valid share of a resharing's source.
	KeyMissingShare
)

// KeyMessage is an operator's signed part in one key batch. Replicas verify it when they apply it.
type KeyMessage struct {
	Kind      KeyMessageKind
	Batch     KeyBatchID
	Operator  cluster.Operator
	Data      []byte
	Signature [64]byte
}

// FreezeAll freezes every business in a shard until its admins lift that. An operator sends it after
// a recovery that may have lost payments.
type FreezeAll struct {
	Operator cluster.Operator
	// Nonce must exceed that of the operator's previous FreezeAll or Renumbering in the shard. It is the
	// Unix time in microseconds, and is added to the sequence numbers of later events.
	Nonce     uint64
	Signature [64]byte
}

// AppendStatement appends the bytes that f.Signature signs.
func (f *FreezeAll) AppendStatement(statement []byte, clusterID cluster.ID, shard cluster.Shard) []byte {
	return f.appendSignedFields(append(statement, "cuvane-freeze-all-v1\n"...), clusterID, shard)
}

func (f *FreezeAll) appendSignedFields(statement []byte, clusterID cluster.ID, shard cluster.Shard) []byte {
	statement = append(statement, clusterID[:]...)
	statement = append(binary.BigEndian.AppendUint16(statement, uint16(shard)), byte(f.Operator))
	return binary.BigEndian.AppendUint64(statement, f.Nonce)
}

// Renumbering takes the place of FreezeAll after a recovery that lost no payment. It only moves the sequence
// numbers of later events past those of a dropped log.
type Renumbering FreezeAll

// AppendStatement appends the bytes that r.Signature signs.
func (r *Renumbering) AppendStatement(statement []byte, clusterID cluster.ID, shard cluster.Shard) []byte {
	return (*FreezeAll)(r).appendSignedFields(append(statement, "cuvane-renumbering-v1\n"...), clusterID, shard)
}

// Checkpoint changes no state. It tells each replica to take a snapshot after this entry.
type Checkpoint struct {
	// If HasLog is set, the snapshot includes the log's entries after BaseIndex.
	HasLog    bool
	BaseIndex uint64
	// IsCertified excludes HasLog. Each replica stores the snapshot with a checkpoint.Certificate, and offers it to no peer.
	IsCertified bool
}

// CompactPayment is the log form of a canonical payment request.
type CompactPayment struct {
	// Request lacks its Transaction until the ledger, which knows the wallet's address, expands it.
	Request Request
	// Transaction is in the form of chain.Chain.Compact.
	Transaction []byte
}

// AppendSignedCall appends the encoding of call, without a command header.
func AppendSignedCall(destination []byte, call *SignedCall) []byte {
	return appendCall(destination, call, call.Target, call.Body)
}

// AppendSignedCall is AppendSignedCall of r.GetSignedCall, without its allocations.
func (r *Request) AppendSignedCall(destination []byte) []byte {
	call := &SignedCall{Kind: r.Kind, Key: r.Key, Timestamp: r.Timestamp, Signature: r.Signature, Assertion: r.Assertion}
	if !r.IsCanonical() {
		return appendCall(destination, call, r.target, r.body)
	}
	return appendCall(destination, call, r.appendPaymentTarget(make([]byte, 0, 256)), r.appendCanonicalBody(make([]byte, 0, 1024)))
}

// kindFlagAssertion, in the first byte of an encoded SignedCall, says that its assertion follows.
const kindFlagAssertion = 0x80

func appendCall[T string | []byte](destination []byte, call *SignedCall, target T, body []byte) []byte {
	if call.Assertion == "" {
		destination = append(destination, byte(call.Kind))
	} else {
		destination = codec.AppendBytes(append(destination, byte(call.Kind)|kindFlagAssertion), call.Assertion)
	}
	destination = codec.AppendBytes(destination, target)
	destination = binary.AppendVarint(append(destination, call.Key[:]...), call.Timestamp)
	return codec.AppendBytes(append(destination, call.Signature[:]...), body)
}

// ReadSignedCall reads what AppendSignedCall wrote. The body aliases the input.
func ReadSignedCall(d *codec.Decoder) SignedCall {
	first := d.ReadUint8()
	call := SignedCall{Kind: RequestKind(first &^ kindFlagAssertion)}
	if first&kindFlagAssertion != 0 {
		//guard:reject I1 ledger.TestPasskeyCommandsThatAreMalformed only=PutPayment
		if call.Assertion = d.ReadString(); call.Assertion == "" || call.Kind == PutPayment {
			d.Fail("assertion is empty, or is that of a payment")
		}
	}
	call.Target = d.ReadString()
	if call.Kind < PutBusiness || call.Kind > lastRequestKind {
		d.Fail("unknown request kind")
		return SignedCall{}
	}
	d.ReadFixed(call.Key[:])
	call.Timestamp = d.ReadVarint()
	d.ReadFixed(call.Signature[:])
	call.Body = d.ReadBytes()
	return call
}

// AppendRequest appends the command for any request, with its target and body as sent.
func AppendRequest(commands []byte, request *Request) []byte {
	if request.Assertion != "" {
		return request.AppendSignedCall(append(commands, tagPasskeyRequest))
	}
	return request.AppendSignedCall(append(commands, tagRequest))
}

// AppendCompactPayment appends the command for a payment whose request r is canonical. transaction is
// as in CompactPayment.
func AppendCompactPayment(commands []byte, r *Request, transaction []byte) []byte {
	if r.ValidUntil == 0 {
		commands = append(commands, tagCompactPayment)
	} else {
		commands = binary.AppendVarint(append(commands, tagCompactPaymentWithQuery), r.ValidUntil-r.Timestamp)
	}
	commands = codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(commands, r.Business), r.Wallet), r.RequestID)
	commands = binary.AppendVarint(append(commands, r.Key[:]...), r.Timestamp)
	commands = AppendIntent(append(commands, r.Signature[:]...), &r.Intent)
	return codec.AppendBytes(append(commands, r.amountDecimals), transaction)
}

func readCompactPayment(d *codec.Decoder) *CompactPayment {
	payment := new(CompactPayment)
	r := &payment.Request
	business, wallet, requestID := d.ReadBytes(), d.ReadBytes(), d.ReadBytes()
	ids := string(business) + string(wallet) + string(requestID) // one allocation, and usually one cache line
	r.Kind, r.Business, r.Wallet, r.RequestID = PutPayment, ids[:len(business)], ids[len(business):][:len(wallet)], ids[len(business)+len(wallet):]
	d.ReadFixed(r.Key[:])
	r.Timestamp = d.ReadVarint()
	d.ReadFixed(r.Signature[:])
	r.Intent = ReadIntent(d)
	r.amountDecimals = d.ReadUint8()
	r.checkCompactFields(d)
	payment.Transaction = d.ReadBytes()
	return payment
}

// checkCompactFields fails d unless the decoded IDs and intent are those of a canonical request.
func (r *Request) checkCompactFields(d *codec.Decoder) {
	for i, id := range [...]string{r.Business, r.Wallet, r.RequestID} {
		if api.CheckID(idFields[i], id) != nil {
			d.Fail("payment has an invalid ID")
		}
	}
	if !r.hasCanonicalIntent() {
		d.Fail("payment has an intent that is not canonical")
	}
}

func readCompactPaymentWithQuery(d *codec.Decoder) *CompactPayment {
	lifetime, payment := d.ReadVarint(), readCompactPayment(d)
	if payment.Request.ValidUntil = payment.Request.Timestamp + lifetime; payment.Request.ValidUntil <= 0 {
		d.Fail("payment has an invalid valid_until")
	}
	return payment
}

// AppendKeyMessage appends the command for message.
func AppendKeyMessage(commands []byte, message KeyMessage) []byte {
	commands = binary.AppendUvarint(append(commands, tagKeyMessage, byte(message.Kind)), uint64(message.Batch))
	return append(codec.AppendBytes(append(commands, byte(message.Operator)), message.Data), message.Signature[:]...)
}

func readKeyMessage(d *codec.Decoder) (message KeyMessage) {
	message.Kind, message.Batch = KeyMessageKind(d.ReadUint8()), KeyBatchID(d.ReadUvarint())
	message.Operator, message.Data = cluster.Operator(d.ReadUint8()), d.ReadBytes()
	d.ReadFixed(message.Signature[:])
	return message
}

// AppendRenumbering appends the command for renumbering.
func AppendRenumbering(commands []byte, renumbering Renumbering) []byte {
	return (*FreezeAll)(&renumbering).Append(append(commands, tagRenumbering))
}

// AppendFreezeAll appends the command for freeze.
func AppendFreezeAll(commands []byte, freeze FreezeAll) []byte {
	return freeze.Append(append(commands, tagFreezeAll))
}

// Append appends the encoding of f, without a command header.
func (f *FreezeAll) Append(destination []byte) []byte {
	return append(binary.AppendUvarint(append(destination, byte(f.Operator)), f.Nonce), f.Signature[:]...)
}

// ReadFreezeAll reads what FreezeAll.Append wrote.
func ReadFreezeAll(d *codec.Decoder) FreezeAll {
	freeze := FreezeAll{Operator: cluster.Operator(d.ReadUint8()), Nonce: d.ReadUvarint()}
	d.ReadFixed(freeze.Signature[:])
	return freeze
}

// AppendCheckpoint appends a Checkpoint command.
func AppendCheckpoint(commands []byte, checkpoint Checkpoint) []byte {
	if checkpoint.IsCertified {
		return append(commands, tagCertifiedCheckpoint)
	}
	if !checkpoint.HasLog {
		return append(commands, tagCheckpoint)
	}
	return binary.AppendUvarint(append(commands, tagCheckpointWithLog), checkpoint.BaseIndex)
}
