package cli

import (
	"cmp"
	"fmt"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/policyfile"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// policyEditor is what the commands can do with a business's or a wallet's policy.
type policyEditor interface {
	show() error
	diff(path string, setsExitCode bool) error
	apply(path string, baseVersion uint64) error
	getCurrentVersion() (uint64, error)
	// fetchFreezeID returns nil unless the policy is frozen.
	fetchFreezeID() (*api.Hash, error)
	freeze() error
	unfreeze(options *unfreezeOptions) error
}

// policyTarget implements policyEditor for one kind of policy.
type policyTarget[P policyfile.Policy] struct {
	*session
	name        string
	walletID    string
	get         func() (*P, error)
	put         func(next P, baseHash api.Hash) (*P, error)
	sendFreeze  func() (*P, error)
	hash        func(*P) api.Hash
	getFields   func(*P) (version *uint64, isFrozen *bool)
	getFreezeID func(*P) **api.Hash
}

// selectPolicy returns the editor of a wallet's policy, or of the business's if wallet is empty.
func (s *session) selectPolicy(wallet string) policyEditor {
	if wallet == "" {
		return &policyTarget[api.BusinessPolicy]{
			session: s, name: "business " + s.business, hash: policy.HashBusiness,
			get: func() (*api.BusinessPolicy, error) { return s.client.GetBusiness(s.ctx, s.business) },
			put: func(p api.BusinessPolicy, baseHash api.Hash) (*api.BusinessPolicy, error) {
				return s.client.WithBaseHash(baseHash).PutBusiness(s.ctx, s.business, p)
			},
			sendFreeze:  func() (*api.BusinessPolicy, error) { return s.client.FreezeBusiness(s.ctx, s.business) },
			getFields:   func(p *api.BusinessPolicy) (*uint64, *bool) { return &p.Version, &p.Frozen },
			getFreezeID: func(p *api.BusinessPolicy) **api.Hash { return &p.FreezeID },
		}
	}
	return &policyTarget[api.WalletPolicy]{
		session: s, name: "wallet " + wallet, walletID: wallet, hash: policy.HashWallet,
		get: func() (*api.WalletPolicy, error) {
			current, err := s.client.GetWallet(s.ctx, s.business, wallet)
			if err != nil {
				return nil, err
			}
			return &current.Policy, nil
		},
		put: func(p api.WalletPolicy, baseHash api.Hash) (*api.WalletPolicy, error) {
			return s.client.WithBaseHash(baseHash).PutWalletPolicy(s.ctx, s.business, wallet, p)
		},
		sendFreeze:  func() (*api.WalletPolicy, error) { return s.client.FreezeWallet(s.ctx, s.business, wallet) },
		getFields:   func(p *api.WalletPolicy) (*uint64, *bool) { return &p.Version, &p.Frozen },
		getFreezeID: func(p *api.WalletPolicy) **api.Hash { return &p.FreezeID },
	}
}

func (t *policyTarget[P]) show() error {
	current, err := t.get()
	if err != nil {
		return err
	}
	text, err := policyfile.Format(current)
	if err != nil {
		return err
	}
	return t.printResult(current, "# Policy of "+t.name+". Leave the next two lines as they are: `cuvane policy apply` uses them to detect other edits.\n"+
		policyfile.FormatBaseHash(t.hash(current))+text)
}

// comparison relates a policy file to the policy in force.
type comparison struct {
	FileVersion    uint64 `json:"file_version"`
	CurrentVersion uint64 `json:"current_version"`
	// Diff is empty if the two differ at most in their versions.
	Diff string `json:"diff"`
	// baseHash is empty unless the file has the comment that `policy show` writes.
	baseHash string
}

// compare returns the policy in force and the file's, the latter with the former's version.
func (t *policyTarget[P]) compare(path string) (current, edited *P, result comparison, err error) {
	if edited, result.baseHash, err = policyfile.ReadWithBaseHash[P](path, t.printMessage); err != nil {
		return nil, nil, result, fmt.Errorf("read a policy for %s: %w", t.name, err)
	}
	if current, err = t.get(); err != nil {
		return nil, nil, result, err
	}
	currentVersion, _ := t.getFields(current)
	fileVersion, _ := t.getFields(edited)
	result.FileVersion, result.CurrentVersion = *fileVersion, *currentVersion
	if *fileVersion = *currentVersion; t.hash(edited) != t.hash(current) {
		result.Diff, err = policyfile.Diff(current, edited)
	}
	return current, edited, result, err
}

func (t *policyTarget[P]) diff(path string, setsExitCode bool) error {
	current, _, result, err := t.compare(path)
	if err != nil {
		return err
	}
	if err := t.printResult(result, result.Diff); err != nil || result.Diff == "" {
		return err
	}
	if t.explainStaleFile(current, result, 0) != "" {
		t.printMessage("To apply exactly this diff, pass --base-version %d to `cuvane policy apply`.", result.CurrentVersion)
	}
	if setsExitCode {
		return &exitError{exitDifferent, fmt.Errorf("%s differs from the policy of %s", path, t.name)}
	}
	return nil
}

// apply replaces only the version that the file was derived from. The cluster checks the version and
// the hash again, so a forged read, or an edit between the read and the write, is a conflict too.
func (t *policyTarget[P]) apply(path string, baseVersion uint64) error {
	current, edited, result, err := t.compare(path)
	if err != nil {
		return err
	}
	if result.Diff == "" {
		return t.printOutcome(nil, current, "The policy of %s already equals %s, as version %d.", t.name, path, result.CurrentVersion)
	}
	t.printContext(result.Diff)
	_, isFrozen := t.getFields(current)
	_, staysFrozen := t.getFields(edited)
	if *isFrozen && !*staysFrozen {
		return &exitError{exitConflict, fmt.Errorf("%s is frozen, and %s would lift the freeze, so nothing was changed: "+
			"set `frozen: true` in the file, or run `cuvane unfreeze` first", t.name, path)}
	}
	if cause := t.explainStaleFile(current, result, baseVersion); cause != "" {
		return &exitError{exitConflict, fmt.Errorf("%s %s and version %d is in force, so nothing was changed: start again from `cuvane policy show`, "+
			"or pass --base-version %[3]d if the diff above undoes no other edit", path, cause, result.CurrentVersion)}
	}
	return t.putNextVersion(edited, t.hash(current))
}

// explainStaleFile returns "" if the file may replace current. The file's version alone does not show that,
// because a version that was incremented by hand matches after exactly one other edit.
func (t *policyTarget[P]) explainStaleFile(current *P, result comparison, baseVersion uint64) string {
	switch version := cmp.Or(baseVersion, result.FileVersion); {
	case version == 0:
		return "has no version"
	case version != result.CurrentVersion:
		return fmt.Sprintf("is based on version %d", version)
	case baseVersion != 0 || result.baseHash == t.hash(current).String():
		return ""
	case result.baseHash != "":
		return "has the base_hash of another policy or version"
	case version == 1: // No earlier edit exists that the file could undo.
		return ""
	}
	return "has no base_hash"
}

// getCurrentVersion returns the version in force.
func (t *policyTarget[P]) getCurrentVersion() (uint64, error) {
	current, err := t.get()
	if err != nil {
		return 0, err
	}
	version, _ := t.getFields(current)
	return *version, nil
}

func (t *policyTarget[P]) fetchFreezeID() (*api.Hash, error) {
	current, err := t.get()
	if err != nil {
		return nil, err
	}
	return *t.getFreezeID(current), nil
}

func (t *policyTarget[P]) putNextVersion(edited *P, baseHash api.Hash) error {
	version, _ := t.getFields(edited)
	*version++
	applied, err := t.put(*edited, baseHash)
	return t.printOutcome(err, applied, "Version %d of the policy of %s is in force.", *version, t.name)
}

func (t *policyTarget[P]) freeze() error {
	frozen, err := t.sendFreeze()
	return t.printOutcome(err, frozen, "No payment of %s is signed until `cuvane unfreeze`.", t.name)
}

func (t *policyTarget[P]) unfreeze(options *unfreezeOptions) error {
	current, err := t.get()
	if err != nil {
		return err
	}
	_, isFrozen := t.getFields(current)
	if !*isFrozen {
		return t.printOutcome(nil, current, "The policy of %s is not frozen.", t.name)
	}
	currentID := *t.getFreezeID(current)
	if currentID == nil {
		return fmt.Errorf("the frozen policy of %s has no freeze_id: upgrade the nodes first", t.name)
	}
	baseHash := t.hash(current)
	*isFrozen = false
	text, err := policyfile.Format(current)
	if err != nil {
		return err
	}
	t.printContext(text)
	if err := t.warnOfRecovery(); err != nil {
		return err
	}
	return t.liftFreeze(t.walletID, *currentID, options, "Let "+t.name+" pay again under this policy?", func(freezeID *api.Hash) error {
		*t.getFreezeID(current) = freezeID
		return t.putNextVersion(current, baseHash)
	})
}
