package epoch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node/config"
)

// ApproveOptions holds the arguments of Approve.
type ApproveOptions struct {
	Terms
	OwnNode
	// IsOffline says that the node is stopped, and that the approval includes an attestation.
	IsOffline bool
	// OutputFile may be empty.
	OutputFile string
}

// Approve writes the operator's approval of a successor, unless the cluster could not complete that epoch.
func Approve(ctx context.Context, options *ApproveOptions, output io.Writer) error {
	keyring, err := options.loadCurrentKeyring()
	if err != nil {
		return err
	}
	credentials, operator := keyring.Credentials, keyring.Store.GetOperator()
	path := cmp.Or(options.OutputFile, fmt.Sprintf("epoch-approval-%d.json", operator))
	if _, err := readFile(path, parseApproval); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("only an earlier approval is overwritten: %w", err)
	}
	proposal, err := options.draftProposal(credentials.Manifests)
	if err != nil {
		return err
	}
	if proposal.Manifest.Slots[operator-1] == cluster.SlotRotated {
		if err := options.checkKeyFiles(keyring, proposal.Manifest); err != nil {
			return err
		}
	}
	signed := &approval{Proposal: proposal}
	if options.IsOffline {
		signed.offline = &offlinePart{credentials.Manifests.Encode(), cluster.SignAttestation(proposal.Manifest, credentials.Identity)}
		if err = options.checkStoppedNode(proposal.Manifest, output); err == nil {
			err = options.Node.RecordAttestation(proposal.Manifest)
		}
	} else {
		err = options.checkCluster(ctx, keyring, proposal.Manifest, output)
	}
	if err != nil {
		return err
	}
	proposal.Approvals = []cluster.EpochApproval{cluster.SignApproval(proposal.Manifest, credentials.Identity, time.Now().UnixMilli())}
	encoded, err := encodeApproval(operator, signed)
	if err != nil {
		return err
	}
	if err := config.WriteFileDurably(path, encoded, 0o644); err != nil {
		return err
	}
	printManifest(output, proposal.Manifest)
	fmt.Fprintf(output, "Wrote %s, which is valid for 24 hours. Confirm each new key with its owner, and only then send the file to the platform.\n", path)
	return nil
}

// checkKeyFiles requires two intact copies of the operator's new key.
func (o *ApproveOptions) checkKeyFiles(keyring *config.Keyring, successor *cluster.Manifest) error {
	operator := keyring.Store.GetOperator()
	identityKey := successor.Operators[operator-1].IdentityKey
	if keyring.Store.FindKeyFile(successor) == nil {
		return errors.Join(append(keyring.Problems, fmt.Errorf(
			"the new key %x is not beside key_file = %q: give its file that name with a final number, such as .%d", identityKey, o.Node.KeyFile, successor.Epoch+1))...)
	}
	if o.KeyBackup == "" {
		return fmt.Errorf("operator %d rotates its key, so --key-backup must name a copy of the new key file", operator)
	}
	_, err := o.loadKeyBackup(keyring, successor)
	return err
}
