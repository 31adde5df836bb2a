package logformat

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
)

func encodeCommands(commands []Command) (encoded []byte) {
	for _, command := range commands {
		switch c := command.(type) {
		case *SignedCall:
			encoded = AppendSignedCall(append(encoded, tagRequest), c)
		case *CompactPayment:
			encoded = AppendCompactPayment(encoded, &c.Request, c.Transaction)
		case *Seal:
			encoded = AppendSeal(encoded, *c)
		case SealBlock:
			encoded = AppendSealBlock(encoded, c)
		case RecordBlock:
			encoded = AppendRecordBlock(encoded, c)
		case *ChangeChunk:
			encoded = AppendChangeChunk(encoded, c)
		case *ChunkedChange:
			encoded = AppendChunkedChange(encoded, *c)
		case *Abort:
			encoded = AppendAbort(encoded, *c)
		case *Failure:
			encoded = AppendFailure(encoded, c)
		case *Record:
			encoded = AppendRecord(encoded, *c)
		case *KeyMessage:
			encoded = AppendKeyMessage(encoded, *c)
		case *Renumbering:
			encoded = AppendRenumbering(encoded, *c)
		case *FreezeAll:
			encoded = AppendFreezeAll(encoded, *c)
		case *ProposeEpoch:
			encoded = AppendProposeEpoch(encoded, *c)
		case *SwitchEpoch:
			encoded = AppendSwitchEpoch(encoded, c)
		case *DealSeeds:
			encoded = AppendDealSeeds(encoded, *c)
		case *Reshare:
			encoded = AppendReshare(encoded, c)
		case *RecoverEpochs:
			encoded = AppendRecoverEpochs(encoded, c)
		case *Checkpoint:
			encoded = AppendCheckpoint(encoded, *c)
		case *Rejection:
			encoded = AppendRejection(encoded, &c.Request, c.Code)
		case *Recovery:
			encoded = AppendRecovery(encoded, c)
		case *OpenRound:
			encoded = AppendOpenRound(encoded, c)
		case *CloseRound:
			encoded = AppendCloseRound(encoded, *c)
		case *VoidRound:
			encoded = AppendVoidRound(encoded, c)
		case *SealRound:
			encoded = AppendSealRound(encoded, c)
		}
	}
	return encoded
}

func newTestPayment(t testing.TB) *Request {
	request, err := parseTestRequest("PUT", paymentTarget, formatPaymentBody(solanaPayee, "1.5", ""))
	if err != nil {
		t.Fatal(err)
	}
	return request
}

// FuzzDecodeCommands checks that whatever is accepted encodes to the same bytes again.
// checkStoredDigest requires a compact payment to keep its approval digest when a ledger stores and loads it.
func checkStoredDigest(t *testing.T, command Command) {
	payment, isPayment := command.(*CompactPayment)
	if !isPayment {
		return
	}
	request := payment.Request
	request.Transaction = []byte{1}
	call, statementDigest := request.GetSignedCall(), new([32]byte)
	if loaded, err := call.Parse(); err != nil || loaded.ExtendDigest(statementDigest) != request.ExtendDigest(statementDigest) {
		t.Fatalf("%+v is loaded as %+v with error %v, expected the same digest", request, loaded, err)
	}
}

func FuzzDecodeCommands(f *testing.F) {
	seal := Seal{Payment: 300, Digest: [32]byte{1}, Signers: 7, R: []byte("R"), Masked: [32]byte{2}}
	seals, records := newTestBlocks()
	for _, commands := range [][]byte{
		AppendRecordBlock(AppendSealBlock(nil, seals), records),
		AppendRequest(nil, newTestPayment(f)),
		AppendChangeChunk(AppendChunkedChange(nil, ChunkedChange{api.Hash{1}}), &ChangeChunk{api.Hash{2}, 299, 300, []byte{3, 4, 5}}),
		AppendCompactPayment(nil, newTestPayment(f), []byte{1}),
		AppendRecord(AppendSeal(nil, seal), NewRecord(&seal, []byte("RS"))),
		AppendFailure(nil, &Failure{Payment: 1, Faulty: 2, SignedMaskShares: SignedMaskShares{Holders: 0b11101}}),
		AppendAbort(nil, Abort{Payment: 1, Objector: 2, Message: "no"}),
		AppendAbort(nil, Abort{Payment: 1, Objector: 2, Message: "no", Signature: [64]byte{3}}),
		AppendKeyMessage(nil, KeyMessage{Kind: KeyDealing, Batch: 3, Operator: 4, Data: []byte{5}}),
		AppendCheckpoint(AppendFreezeAll(nil, FreezeAll{Operator: 1, Nonce: 1 << 40}), Checkpoint{}),
		AppendSwitchEpoch(AppendProposeEpoch(nil, ProposeEpoch{[]byte{1}}), &SwitchEpoch{Certificate: []byte{2}, Statement: SwitchStatement{Shard: 300, Index: 4}, Attesters: 7}),
		AppendReshare(AppendDealSeeds(nil, DealSeeds{7}), &Reshare{7, []ResharingSource{{1, 300}, {2, 2}}}),
		AppendRecoverEpochs(nil, &RecoverEpochs{Index: 300, Successors: [][]byte{{1}, {2, 3}}}),
		AppendCheckpoint(nil, Checkpoint{HasLog: true, BaseIndex: 300}),
		AppendRejection(nil, newTestPayment(f), api.ProblemCode("forbidden")),
		AppendRecovery(nil, &Recovery{Index: 300, CommittedSeals: []api.Hash{{1}}}),
		encodeCommands(newDirectRoundCommands()),
		encodeDeltaPayments(newRandomPayments(f, 1)[:4]),
		AppendSealBlock(nil, SealBlock{{Payment: 1, Digest: [32]byte{1}, HasDigestPrefix: true, Signers: 7, R: []byte("R")}}),
	} {
		if _, err := new(CommandDecoder).DecodeCommands(EncodeEntry(0, commands)); err != nil {
			f.Fatal(err)
		}
		f.Add(commands, int64(1_800_000_000_000))
		f.Add(commands[:len(commands)-2], int64(1))
	}
	f.Fuzz(func(t *testing.T, commands []byte, timestamp int64) {
		timestamp &= 1<<48 - 1
		entry := EncodeEntry(timestamp, commands)
		if actual, ok := ReadEntryTimestamp(entry); !ok || actual != timestamp {
			t.Fatalf("ReadEntryTimestamp returned %d, %t: expected %d", actual, ok, timestamp)
		}
		_, err := new(CommandDecoder).DecodeCommands(entry)
		var encoded []byte
		var decoder CommandDecoder
		for d := codec.NewDecoder(commands); d.Len() > 0 && d.Err() == nil; {
			start := len(commands) - d.Len()
			if command := decoder.readCommand(&d, CurrentEntryVersion); d.Err() == nil {
				decoder.commands = append(decoder.commands, command)
				if commands[start] == tagDeltaPayment { // It has one encoding for each choice of bases.
					checkPlainEncoding(t, command.(*CompactPayment))
					encoded = append(encoded, commands[start:len(commands)-d.Len()]...)
				} else {
					encoded = append(encoded, encodeCommands([]Command{command})...)
				}
				checkStoredDigest(t, command)
			}
		}
		if !bytes.HasPrefix(commands, encoded) || (err == nil) != (len(encoded) == len(commands)) {
			t.Fatalf("%x encodes again to %x, with error %v", commands, encoded, err)
		}
	})
}

func TestCompactPaymentCannotReinterpretASignedBody(t *testing.T) {
	for name, edit := range map[string]func(*Request){
		"digits beyond the signed decimals": func(r *Request) { r.Intent.Amount += 99_999 },
		"too many decimals":                 func(r *Request) { r.amountDecimals = 7 },
		"JSON in the description":           func(r *Request) { r.Intent.Description = `a","amount":"9` },
		"escape in the description":         func(r *Request) { r.Intent.Description = `\u0041` },
		"path in an ID":                     func(r *Request) { r.Wallet = "w/payments/x" },
		"no payee":                          func(r *Request) { r.Intent.Payee = api.Address{} },
	} {
		request := newTestPayment(t)
		edit(request)
		entry := EncodeEntry(0, AppendCompactPayment(nil, request, []byte{1}))
		if _, err := new(CommandDecoder).DecodeCommands(entry); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("%s: error is %v, expected codec.ErrMalformed", name, err)
		}
	}
}

func TestDigestCoversEveryField(t *testing.T) {
	digests := make(map[[32]byte]int)
	for i, edit := range []func(*SigningStatement){
		func(*SigningStatement) {},
		func(a *SigningStatement) { a.ClusterID[0] = 1 },
		func(a *SigningStatement) { a.Shard = 1 },
		func(a *SigningStatement) { a.Business = "x" },
		func(a *SigningStatement) { a.Wallet = "x" },
		func(a *SigningStatement) { a.RequestID = "x" },
		func(a *SigningStatement) { a.Intent.Asset = "x" },
		func(a *SigningStatement) { a.Intent.Payee.Chain = api.ChainBase },
		func(a *SigningStatement) { a.Intent.Payee.Bytes[31] = 1 },
		func(a *SigningStatement) { a.Intent.Amount = 1 },
		func(a *SigningStatement) { a.Intent.Description = "x" },
		func(a *SigningStatement) { a.Transaction = []byte("x") },
		func(a *SigningStatement) { a.PolicyVersion.Business = 1 },
		func(a *SigningStatement) { a.PolicyVersion.Wallet = 1 },
		func(a *SigningStatement) { a.Index = 1 },
		func(a *SigningStatement) { a.Time = 1 },
	} {
		approval := SigningStatement{Intent: api.Intent{Payee: api.Address{Chain: api.ChainSolana}}}
		edit(&approval)
		if other, found := digests[approval.ComputeDigest()]; found {
			t.Errorf("edits %d and %d give the same digest", other, i)
		}
		digests[approval.ComputeDigest()] = i
	}
}
