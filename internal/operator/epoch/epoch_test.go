package epoch

import (
	"bytes"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/cluster/clustertest"
	"github.com/cuvane/cuvane/internal/node/keyfile"
	"github.com/cuvane/cuvane/internal/operator/health"
)

func expectError(t *testing.T, err error, expected string) {
	t.Helper()
	if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
		t.Errorf("error = %v, expected %q", err, expected)
	}
}

func deriveKeys(epoch *clustertest.Epoch, operator cluster.Operator) *keyfile.Keys {
	identity := epoch.Identities[operator-1]
	return &keyfile.Keys{Operator: operator, Identity: identity, DecryptionKey: [32]byte(identity.Seed())}
}

// setEncryptionKeys gives epoch encryption keys whose possession its operators can prove.
func setEncryptionKeys(epoch *clustertest.Epoch) *clustertest.Epoch {
	for operator := range cluster.AllOperators.All() {
		epoch.Manifest.Operators[operator-1].EncryptionKey = deriveKeys(epoch, operator).DerivePublicKeys("").EncryptionKey
	}
	return epoch
}

func writePublicFile(t *testing.T, epoch *clustertest.Epoch, operator cluster.Operator) string {
	t.Helper()
	part := deriveKeys(epoch, operator).DerivePublicPart(epoch.Manifest.Operators[operator-1].Name)
	if epoch.Manifest.Slots[operator-1] == cluster.SlotRotated {
		part.Rotation = &epoch.Certify().Proposal.Rotations[operator-1]
	}
	path := filepath.Join(t.TempDir(), fmt.Sprintf("operator-%d.json", operator))
	data, err := part.Encode()
	expectError(t, err, "")
	// An editor on Windows adds a byte order mark and carriage returns.
	expectError(t, os.WriteFile(path, append([]byte("\xef\xbb\xbf"), bytes.ReplaceAll(data, []byte("\n"), []byte("\r\n"))...), 0o600), "")
	return path
}

func TestDraftNamesAWrongOrStaleFile(t *testing.T) {
	first := setEncryptionKeys(clustertest.NewFirstEpoch())
	current := setEncryptionKeys(first.DraftSuccessor("rrrcc"))
	next := setEncryptionKeys(current.DraftSuccessor("rrrrn"))
	rotations := []string{writePublicFile(t, next, 3), writePublicFile(t, next, 1), writePublicFile(t, next, 2), writePublicFile(t, next, 4)}
	newcomer, otherRotation := writePublicFile(t, next, 5), writePublicFile(t, setEncryptionKeys(first.DraftSuccessor("rrrrr").DraftSuccessor("rrrrr")), 5)
	for expected, terms := range map[string]Terms{
		"": {PublicFiles: []string{newcomer}, Replaced: 5},
		"operator-5.json: it was made without --previous":           {PublicFiles: []string{newcomer}},
		"operator-5.json: its key is already that of key epoch 0":   {PublicFiles: []string{writePublicFile(t, first, 5)}},
		"operator-5.json: the rotation of operator 5 is not signed": {PublicFiles: []string{otherRotation}},
		"operator-5.json: it continues a previous key":              {PublicFiles: []string{otherRotation}, Replaced: 5},
		"--vacate leaves empty":                                     {PublicFiles: []string{newcomer}, Vacated: 5},
		"are both for operator 3":                                   {PublicFiles: rotations[:1]},
		"needs the newcomer's public file":                          {Replaced: 5},
	} {
		terms.PublicFiles = slices.Concat(rotations, terms.PublicFiles)
		proposal, err := terms.draftProposal(current.BuildChain())
		if expectError(t, err, expected); err == nil && proposal.Manifest.ComputeHash() != next.Manifest.ComputeHash() {
			t.Errorf("manifest = %s, expected %s", proposal.Manifest.Encode(), next.Manifest.Encode())
		}
	}
}

func splitApprovals(epoch *clustertest.Epoch) (approvals []*approval) {
	proposal := epoch.Certify().Proposal
	for i := range cluster.Threshold {
		approvals = append(approvals, &approval{Proposal: &cluster.Proposal{Manifest: proposal.Manifest, Rotations: proposal.Rotations, Approvals: proposal.Approvals[i : i+1]}})
	}
	return approvals
}

func TestStartNamesAWrongOrStaleApproval(t *testing.T) {
	first := clustertest.NewFirstEpoch()
	second := first.DraftSuccessor("rrrcn").ReplacePlatformKey()
	options, approvals := StartOptions{ApprovalFiles: []string{"a.json", "b.json", "c.json"}, PlatformKey: first.PlatformKey}, splitApprovals(second)
	expectResult := func(current *clustertest.Epoch, now int64, expected string) {
		t.Helper()
		_, err := options.combineApprovals(current.BuildChain(), approvals, now)
		expectError(t, err, expected)
	}
	expectResult(first, clustertest.ApprovalTime, "")
	expectResult(first.DraftSuccessor("rrrrr"), clustertest.ApprovalTime, "a.json is stale")
	expectResult(first, clustertest.ApprovalTime+cluster.ApprovalLifetime.Milliseconds()+1, "a.json: the approval by key")
	options.PlatformKey = second.PlatformKey
	expectResult(first, clustertest.ApprovalTime, "no platform key of the current key epoch")
	options.PlatformKey = nil
	expectResult(first, clustertest.ApprovalTime, "nor a fourth operator")
	approvals[1].Approvals[0].Signature[0] ^= 1
	expectResult(first, clustertest.ApprovalTime, "b.json is damaged")
}

func TestApprovalNeedsThreeContinuingVotersInTheCurrentEpoch(t *testing.T) {
	successor := clustertest.NewFirstEpoch().DraftSuccessor("rrrrr").DraftSuccessor("rrrcn").Manifest
	for expected, edit := range map[string]func([]health.Node){
		"":                         func([]health.Node) {},
		"operators [1 2 5] have":   func(nodes []health.Node) { nodes[2].Status.Replicas[0].Epoch = 0 },
		"operators [1 3 5] have":   func(nodes []health.Node) { nodes[1].Status.Replicas[0].State = api.ReplicaHalted },
		"operators [2 3 4 5] have": func(nodes []health.Node) { nodes[0].Status.Replicas, nodes[3].Status = nil, nodes[2].Status },
		"node 1.1 has not loaded":  func(nodes []health.Node) { nodes[0].Status.IdentityKeys = nil },
		"node 1.1 is unreachable":  func(nodes []health.Node) { nodes[0].Status = nil },
		"2.1 is unreachable: tls":  func(nodes []health.Node) { nodes[1].Status, nodes[1].Error = nil, "tls" },
		"has already selected":     func(nodes []health.Node) { nodes[0].Status.Replicas[0].SelectedManifest[0] = 1 },
	} {
		report := &health.Report{ShardCount: 1}
		for i, keys := range &successor.Operators {
			status := &api.NodeStatus{IdentityKeys: []api.Key{keys.IdentityKey}, Replicas: []api.ReplicaStatus{{State: api.ReplicaVoter, Epoch: 1}}}
			report.Nodes = append(report.Nodes, health.Node{Node: api.Node{Operator: i + 1, Number: 1, URL: "https://node.example"}, Status: status})
		}
		report.Nodes[3].Status = nil
		edit(report.Nodes)
		_, err := checkNodes(report, 1, successor)
		expectError(t, err, expected)
	}
}

func TestRejectedCertificateIsTheFirstLineOfAnError(t *testing.T) {
	report := &health.Report{ShardCount: 1, Nodes: []health.Node{
		{Node: api.Node{Operator: 2, Number: 1}, Error: x509.UnknownAuthorityError{}.Error()},
		{Node: api.Node{Operator: 3, Number: 1}, Error: "connection refused"},
	}}
	_, approvalErr := checkNodes(report, 1, clustertest.NewFirstEpoch().DraftSuccessor("rrrrr").Manifest)
	for _, err := range []error{approvalErr, checkReplicas(report, 1)} {
		if line, _, _ := strings.Cut(fmt.Sprint(err), "\n"); !strings.Contains(line, "nodes [2.1]") || !strings.Contains(line, "--ca-file") {
			t.Errorf("the first line is %q, expected it to name node 2.1 and --ca-file", line)
		}
	}
}

func TestEndangeredWalletsPreventAnApproval(t *testing.T) {
	var output strings.Builder
	endangered := &api.EndangeredWallets{Count: 1, UnconfirmedCount: 1, Wallets: []string{"acme/travel"}}
	if expectError(t, new(ApproveOptions).checkWallets(endangered, &output), "could lose 1 wallets"); !strings.Contains(output.String(), "acme/travel") {
		t.Errorf("output = %q, expected the wallet", output.String())
	}
	abandoning := ApproveOptions{Terms: Terms{AbandonsUnconfirmed: true}}
	expectError(t, abandoning.checkWallets(endangered, &output), "")
	endangered.Count++
	expectError(t, abandoning.checkWallets(endangered, &output), "could lose 2 wallets")
}

func FuzzParseApproval(f *testing.F) {
	valid, err := encodeApproval(1, splitApprovals(clustertest.NewFirstEpoch().DraftSuccessor("rrrcn"))[0])
	if _, parseErr := parseApproval(valid); err != nil || parseErr != nil {
		f.Fatal(err, parseErr)
	}
	f.Add(valid)
	f.Fuzz(func(t *testing.T, data []byte) {
		if proposal, err := parseApproval(data); err == nil && (len(proposal.Approvals) != 1 || proposal.Manifest.Validate() != nil) {
			t.Errorf("accepted %+v", proposal)
		}
	})
}
