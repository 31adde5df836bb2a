package record

import (
	"crypto/sha256"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// Change is the stored form of an admin change, pending or in effect.
type Change struct {
	// ID identifies the change by value, so that admins who send it in different spellings agree.
	ID   api.Hash
	Kind api.ChangeKind
	// Wallet is set for api.ChangeWalletPolicy.
	Wallet string
	// Required is the number of calls that the change needed.
	Required int
	// Calls are the signed requests of the admins, or of the platform for version 1 of a business.
	Calls []logformat.SignedCall
	// FreezeAll is set, and Calls is empty, if an operator froze the business after a recovery.
	FreezeAll *logformat.FreezeAll
	// Cause is set, and Calls is empty, in a change that follows from the one with that ID.
	Cause api.Hash
	// RevokedAgent, if set beside Cause, is stored instead of the content. See DeriveContent.
	RevokedAgent *api.Key
	Fields       codec.Fields
	// content is the encoded policy, list of wallets, withdrawal or rotation that Kind calls for.
	Content []byte
	// created is set by NewCreationChange, so that committing need not encode or hash the policies again.
	Created []CreatedWallet
}

// CreatedWallet is one wallet of a creation, with its policy's stored form and hash.
type CreatedWallet struct {
	*api.NewWallet
	Content []byte
	Hash    api.Hash
}

// ChangeKinds gives each kind its stored number.
var ChangeKinds = [...]api.ChangeKind{
	api.ChangeBusinessPolicy, api.ChangeWalletPolicy, api.ChangeCreateWallets, api.ChangeWithdrawal, api.ChangeCloseWallet, api.ChangeRotateAgent,
	api.ChangeReconciliation, api.ChangeSuspension, api.ChangeWalletBatch,
}

// The numbers of ChangeKinds that entry versions 1, 3 and 6 have.
const (
	Version1KindCount = 3
	Version3KindCount = 6
	Version6KindCount = 9
)

// NewChange returns a change whose content has only one encoding.
func NewChange(kind api.ChangeKind, businessID, walletID string, content []byte) *Change {
	return &Change{ID: computeChangeID(kind, businessID, walletID, content), Kind: kind, Wallet: walletID, Content: content}
}

func computeChangeID(kind api.ChangeKind, businessID, walletID string, contentHashes []byte) api.Hash {
	data := codec.AppendBytes(codec.AppendBytes(codec.AppendBytes([]byte("cuvane-change-v1\n"), kind), businessID), walletID)
	return sha256.Sum256(append(data, contentHashes...))
}

// NewBusinessChange returns the change that sets a business's policy.
func NewBusinessChange(businessID string, document *api.BusinessPolicy) *Change {
	content, hash := policy.EncodeBusiness(document)
	return &Change{
		ID:   computeChangeID(api.ChangeBusinessPolicy, businessID, "", hash[:]),
		Kind: api.ChangeBusinessPolicy, Content: content,
	}
}

// NewWalletChange returns the change that sets a wallet's policy.
func NewWalletChange(businessID, walletID string, document *api.WalletPolicy) *Change {
	content, hash := policy.AppendAndHashWallet(nil, document)
	return &Change{
		ID:   computeChangeID(api.ChangeWalletPolicy, businessID, walletID, hash[:]),
		Kind: api.ChangeWalletPolicy, Wallet: walletID, Content: content,
	}
}

// NewCreationChange returns the change that creates wallets. It retains them.
func NewCreationChange(businessID string, wallets []api.NewWallet) *Change {
	created, hashes := make([]CreatedWallet, len(wallets)), []byte(nil)
	const typicalWalletSize, maxItemSize = 64, 40
	content := make([]byte, 0, len(wallets)*typicalWalletSize+CountItems(wallets)*maxItemSize)
	content = codec.AppendUvarints(content, uint64(len(wallets)))
	for i := range wallets {
		w := &created[i]
		w.NewWallet = &wallets[i]
		content = append(codec.AppendBytes(content, w.ID), byte(w.Chain))
		start := len(content)
		content, w.Hash = policy.AppendAndHashWallet(content, &w.Policy)
		w.Content = content[start:]
		hashes = append(append(codec.AppendBytes(hashes, w.ID), byte(w.Chain)), w.Hash[:]...)
	}
	return &Change{
		ID: computeChangeID(api.ChangeCreateWallets, businessID, "", hashes), Kind: api.ChangeCreateWallets,
		Content: content, Created: created,
	}
}

// Describe returns the change as the API shows it, with the given log time.
func (c *Change) Describe(logTime int64) (*api.Change, error) {
	change := &api.Change{
		ID: c.ID, Kind: c.Kind, Wallet: c.Wallet, SentBy: ListCallers(c.Calls), Required: c.Required, Cause: c.Cause, Time: ConvertTime(logTime),
	}
	d := codec.NewDecoder(c.Content)
	switch c.Kind {
	case api.ChangeBusinessPolicy:
		change.BusinessPolicy = policy.ReadBusiness(&d)
	case api.ChangeWalletPolicy:
		change.WalletPolicy = policy.ReadWallet(&d)
	case api.ChangeWithdrawal:
		change.RequestID, change.Withdrawal = d.ReadString(), policy.ReadWithdrawal(&d)
	case api.ChangeRotateAgent:
		change.Rotation = readRotation(&d)
	case api.ChangeWalletBatch:
		change.Batch = readBatch(&d)
	case api.ChangeReconciliation:
		change.Reconciliation = readReconciliation(&d)
	case api.ChangeSuspension:
		change.Suspension = ReadSuspension(&d)
	case api.ChangeCreateWallets:
		change.Wallets = make([]api.NewWallet, d.ReadCount(16))
		for i := range change.Wallets {
			change.Wallets[i] = api.NewWallet{ID: d.ReadString(), Chain: api.Chain(d.ReadUint8()), Policy: *policy.ReadWallet(&d)}
		}
	}
	return change, d.Finish()
}

// Append appends the stored form of c.
func (c *Change) Append(data []byte) []byte {
	if len(c.Calls) > 0 { // Growing in steps would copy a large change several times.
		data = slices.Grow(data, len(c.Content)+len(c.Calls[0].Body)+len(c.Calls)*1024)
	}
	data = append(append(data, c.ID[:]...), byte(slices.Index(ChangeKinds[:], c.Kind)))
	content := c.Content
	if c.RevokedAgent != nil {
		content = nil
	}
	data = codec.AppendUvarints(codec.AppendBytes(codec.AppendBytes(data, c.Wallet), content), uint64(c.Required))
	data = codec.AppendBool(appendCalls(data, c.Calls), c.FreezeAll != nil)
	if c.FreezeAll != nil {
		data = c.FreezeAll.Append(data)
	}
	if c.Cause != (api.Hash{}) || c.Fields != "" {
		data = append(data, c.Cause[:]...)
	}
	if c.RevokedAgent != nil {
		data = append(data, c.RevokedAgent[:]...)
	}
	return append(data, c.Fields...)
}

func (c *Change) Read(d *codec.Decoder) {
	d.ReadFixed(c.ID[:])
	kindNumber := int(d.ReadUint8())
	if kindNumber >= len(ChangeKinds) {
		d.Fail("unknown change kind")
		return
	}
	c.Kind, c.Wallet, c.Content = ChangeKinds[kindNumber], d.ReadString(), d.ReadBytes()
	c.Required, c.Calls = int(d.ReadUvarint()), readCalls(d)
	if d.ReadBool() {
		c.FreezeAll = new(logformat.ReadFreezeAll(d))
	}
	if d.Len() > 0 {
		d.ReadFixed(c.Cause[:])
	}
	if c.Kind == api.ChangeWalletPolicy && c.Cause != (api.Hash{}) && len(c.Content) == 0 {
		c.RevokedAgent = new(api.Key)
		d.ReadFixed(c.RevokedAgent[:])
	}
	c.Fields = d.ReadFields(TagLimit)
}

// ComputeChangeID returns the ID that a change's content determines, or zero if it lacks its content.
// An admin who co-signs a change by ID checks with it that a node has not swapped the content.
func ComputeChangeID(businessID string, change *api.Change) api.Hash {
	switch {
	case change.Kind == api.ChangeBusinessPolicy && change.BusinessPolicy != nil:
		return NewBusinessChange(businessID, change.BusinessPolicy).ID
	case change.Kind == api.ChangeWalletPolicy && change.WalletPolicy != nil:
		return NewWalletChange(businessID, change.Wallet, change.WalletPolicy).ID
	case change.Kind == api.ChangeCreateWallets:
		return NewCreationChange(businessID, change.Wallets).ID
	case change.Kind == api.ChangeWithdrawal && change.Withdrawal != nil:
		return NewWithdrawalChange(businessID, change.Wallet, change.RequestID, change.Withdrawal).ID
	case change.Kind == api.ChangeCloseWallet:
		return computeChangeID(change.Kind, businessID, change.Wallet, nil)
	case change.Kind == api.ChangeRotateAgent && change.Rotation != nil:
		return NewRotationChange(businessID, change.Rotation).ID
	case change.Kind == api.ChangeWalletBatch && change.Batch != nil:
		return NewBatchChange(businessID, change.Batch).ID
	case change.Kind == api.ChangeReconciliation && change.Reconciliation != nil:
		return NewReconciliationChange(businessID, change.Reconciliation).ID
	case change.Kind == api.ChangeSuspension && change.Suspension != nil:
		return NewSuspensionChange(businessID, change.Suspension).ID
	}
	return api.Hash{}
}

// CountItems sums CountPolicyItems over wallets.
func CountItems(wallets []api.NewWallet) (count int) {
	for i := range wallets {
		count += CountPolicyItems(&wallets[i].Policy)
	}
	return count
}

// CountPolicyItems returns what document counts toward api.MaxItemsPerCreation in a creation.
func CountPolicyItems(document *api.WalletPolicy) int {
	return len(document.Payees) + len(document.Agents) + len(document.AgentExpiry) + len(document.AgentLimits)
}

// MeasureContent returns the size in bytes of c's content and of its calls' bodies.
func (c *Change) MeasureContent() int {
	size := len(c.Content)
	for i := range c.Calls {
		size += len(c.Calls[i].Body)
	}
	return size
}
