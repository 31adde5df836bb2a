package config

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

// AttestationFileName is the name of the file with the latest manifest that the operator has attested on this machine.
const AttestationFileName = "attested.json"

type attestationFile struct {
	Predecessor  api.Hash `json:"predecessor"`
	ManifestHash api.Hash `json:"manifest_hash"`
}

// findAttestation reports whether successor is recorded. It returns an error if a competing manifest is.
func (n *Node) findAttestation(successor *cluster.Manifest) (isRecorded bool, _ error) {
	for _, path := range n.listPathsBesideKeyFile(AttestationFileName) {
		var stored attestationFile
		data, err := ReadTextFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err == nil {
			err = json.Unmarshal(data, &stored, json.RejectUnknownMembers(true))
		}
		switch {
		case err != nil:
			return false, fmt.Errorf("%s: %w", path, err)
		case stored.Predecessor != successor.PredecessorHash:
		//guard:reject K2 TestOperatorAttestsOneSuccessorOfEachManifest
		case stored.ManifestHash != successor.ComputeHash():
			return false, fmt.Errorf("this operator has attested manifest %s for key epoch %d, and a second attestation could give two certificates: "+
				"start that manifest or, if its offline approval was never sent, delete the approval and %s", stored.ManifestHash, successor.Epoch, path)
		default:
			isRecorded = true
		}
	}
	return isRecorded, nil
}

// CheckAttestation implements keyepoch.AttestationStore.
func (n *Node) CheckAttestation(successor *cluster.Manifest) error {
	_, err := n.findAttestation(successor)
	return err
}

// RecordAttestation implements keyepoch.AttestationStore.
func (n *Node) RecordAttestation(successor *cluster.Manifest) error {
	if isRecorded, err := n.findAttestation(successor); isRecorded || err != nil {
		return err
	}
	data, _ := json.Marshal(attestationFile{successor.PredecessorHash, successor.ComputeHash()}) // Hashes always have an encoding.
	return n.writeBesideKeyFile(AttestationFileName, func(path string) error { return WriteFileDurably(path, append(data, '\n'), 0o644) })
}
