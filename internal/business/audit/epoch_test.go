package audit

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster/clustertest"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
)

// signExportInEpoch returns the export of records, as the operators of epoch would make it.
func (f *fixture) signExportInEpoch(epoch *clustertest.Epoch, records [][]byte) [][]byte {
	f.cluster.SetEpoch(epoch)
	f.header.Format, f.header.Chain = exportFormatWithChain, new(epoch.EncodeChain())
	lines := f.signExport(records)
	var decoded line
	must(0, json.Unmarshal(lines[1], &decoded))
	proof := &decoded.Wallet.Proof
	statement := api.AppendWalletsStatement(nil, f.cluster.ID, proof.ComputeRoot(api.HashWalletLeaf(business, walletID, decoded.Wallet.Address)))
	proof.Epoch, proof.Signatures = epoch.Manifest.Epoch, epoch.SignStatement(statement, 1, 2, 3)
	lines[1] = encodeLine(decoded)
	return lines
}

func (f *fixture) expectInvalidExport(t *testing.T, lines [][]byte, expected string) {
	t.Helper()
	if _, err := f.verify(lines); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("Verify = %v, expected an error with %q", err, expected)
	}
}

func TestExportCarriesTheChain(t *testing.T) {
	f := newFixture(t)
	newest := f.cluster.GetFirstEpoch().DraftSuccessor("rrrcn").ReplacePlatformKey().DraftSuccessor("rrrrr")
	f.cluster.SetEpoch(newest)
	var output bytes.Buffer
	must(Export(t.Context(), f.admin, "other", &output, func(uint64, uint64) {}))
	for pinned := newest; pinned != nil; pinned = pinned.Predecessor {
		summary, err := Verify(pinned.Manifest, bytes.NewReader(output.Bytes()), nil)
		if err != nil || summary.Epoch != 2 || summary.ManifestHash != newest.Manifest.ComputeHash() || summary.ChangeCount != 1 {
			t.Errorf("Verify with the manifest of epoch %d = %+v, %v: expected one change, attested in epoch 2", pinned.Manifest.Epoch, summary, err)
		}
	}
}

func TestVerifyRequiresPinnedManifest(t *testing.T) {
	f := newFixture(t)
	first, records := f.cluster.GetFirstEpoch(), f.decodeRecords()
	second := first.DraftSuccessor("rrrcn")
	f.manifest = second.Manifest
	must(f.verify(f.signExportInEpoch(second, records)))
	for _, lines := range [][][]byte{f.lines, f.signExportInEpoch(first, records), f.signExportInEpoch(first.DraftSuccessor("rrrcc"), records)} {
		f.expectInvalidExport(t, lines, "expected the given manifest of epoch 1 or a successor")
	}
	f.expectInvalidExport(t, f.signExportInEpoch(second.DraftSuccessor("rrrnn"), records), "chain: successor of epoch 1")
}

func TestVerifyRejectsSignaturesOfEarlierEpoch(t *testing.T) {
	f := newFixture(t)
	lines := f.signExportInEpoch(f.cluster.GetFirstEpoch().DraftSuccessor("rrrcc"), f.decodeRecords())
	lines[1] = f.lines[1]
	f.expectInvalidExport(t, lines, `address_proof of wallet "travel": stale key epoch`)
	lines[0] = encodeLine(f.header) // has the chain, and the attestations of the first epoch
	f.expectInvalidExport(t, lines, "attestations: the signature of operator")
}

func TestEventsAreVerifiedInTheirEpochs(t *testing.T) {
	f := newFixture(t)
	second := f.cluster.GetFirstEpoch().DraftSuccessor("rrrcc").ReplacePlatformKey()
	// The first event is the business's creation, by the first epoch's platform key.
	signWithEpochs := func(creationEpoch, middleEpoch, lastEpoch api.KeyEpoch) [][]byte {
		records := f.decodeRecords()
		epochs := slices.Repeat([]api.KeyEpoch{middleEpoch}, len(records))
		epochs[0], epochs[len(epochs)-1] = creationEpoch, lastEpoch
		for i := range records {
			event := must(record.DecodeEvent(records[i]))
			event.KeyEpoch = epochs[i]
			records[i] = event.Encode()
		}
		return f.signExportInEpoch(second, records)
	}
	must(f.verify(signWithEpochs(0, 1, 1)))
	f.expectInvalidExport(t, signWithEpochs(1, 1, 1), "record 1: 0 authorized keys signed")
	f.expectInvalidExport(t, signWithEpochs(0, 1, 0), "its key epoch 0 is before")
	f.expectInvalidExport(t, signWithEpochs(0, 1, 2), "unknown key epoch 2")
}
