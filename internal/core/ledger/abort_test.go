package ledger

import (
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func signAbort(seal logformat.Seal, objector cluster.Operator, message string) logformat.Abort {
	return logformat.Abort{
		Payment: seal.Payment, Digest: seal.Digest, Objector: objector, Message: message,
		Signature: logformat.SignObjection(testManifest, newOperator(objector).private, seal.Digest, message),
	}
}

func TestAbortNeedsTheObjectorsSignature(t *testing.T) {
	f := newFixture(t)
	authentic := signAbort(newSeal(f.reserve("a", 1).Open), 2, "denied")
	ofOtherPayment := signAbort(newSeal(f.reserve("b", 1).Open), 2, "denied")
	for _, forge := range []func(*logformat.Abort){
		func(abort *logformat.Abort) { abort.Signature = [64]byte{} },
		func(abort *logformat.Abort) { abort.Signature = ofOtherPayment.Signature },
		func(abort *logformat.Abort) { abort.Objector = 3 },
		func(abort *logformat.Abort) { abort.Objector = 0 },
		func(abort *logformat.Abort) { abort.Objector = 6 },
		func(abort *logformat.Abort) { abort.Message = "another message" },
	} {
		forged := authentic
		forge(&forged)
		for _, version := range []logformat.EntryVersion{logformat.EntryVersion1, logformat.EntryVersion2} {
			entry := logformat.EncodeEntry(f.now, logformat.AppendAbort(nil, forged))
			entry[0] = byte(version)
			f.applyEntry(entry)
			f.expect(f.getPayment("a"), "signing")
		}
	}
	f.apply(logformat.AppendAbort(nil, authentic))
	expectEqual(t, "objector", f.expect(f.getPayment("a"), "signer_disagreement").Payment.Reason.Objector, 2)
}

func TestSignedAbortIsMalformedInEntryVersion1(t *testing.T) {
	entry := logformat.EncodeEntry(1, logformat.AppendAbort(nil, signAbort(logformat.Seal{}, 1, "")))
	entry[0] = byte(logformat.EntryVersion1)
	f := newEmptyFixture(t, 1)
	f.applyEntry(entry)
	expectEqual(t, "verdicts", f.verdicts, []byte{verdictMalformed})
}

func TestAbortWithTheObjectionDigestBindsEveryEvaluation(t *testing.T) {
	f := newFixture(t)
	signing, other := f.reserve("a", 1), f.reserve("b", 1)
	abort := signAbort(logformat.Seal{Payment: other.Open.ID, Digest: f.ComputeObjectionDigest(signing.Open)}, 2, "denied")
	f.editWallet(func(*api.WalletPolicy) {})
	f.expect(f.finish(signing), "signing")
	f.apply(logformat.AppendAbort(nil, abort))
	f.expect(f.getPayment("b"), "signing")
	abort.Payment = signing.Open.ID
	f.apply(logformat.AppendAbort(nil, abort))
	expectEqual(t, "objector", f.expect(f.getPayment("a"), "signer_disagreement").Payment.Reason.Objector, 2)
}
