package ledger

import (
	"crypto/sha256"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// ChangeRecord is the stored form of an admin change, pending or in effect.
type ChangeRecord struct {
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
	// Cause is set, and Calls is empty, in a wallet policy that follows from the change with that ID.
	Cause api.Hash
	// RevokedAgent, if set beside Cause, is stored instead of the content. See DeriveContent.
	RevokedAgent *api.Key
	Fields       codec.Fields
	// content is the encoded policy, list of wallets, withdrawal or rotation that Kind calls for.
	content []byte
	// created is set by newCreationChange, so that committing need not encode or hash the policies again.
	created []createdWallet
}

// createdWallet is one wallet of a creation, with its policy's stored form and hash.
type createdWallet struct {
	*api.NewWallet
	content []byte
	hash    api.Hash
}

// changeKinds gives each kind its stored number.
var changeKinds = [...]api.ChangeKind{
	api.ChangeBusinessPolicy, api.ChangeWalletPolicy, api.ChangeCreateWallets, api.ChangeWithdrawal, api.ChangeCloseWallet, api.ChangeRotateAgent,
}

// version1KindCount is the number of changeKinds that entry version 1 has.
const version1KindCount = 3

// newChangeRecord returns a change whose content has only one encoding.
func newChangeRecord(kind api.ChangeKind, businessID, walletID string, content []byte) *ChangeRecord {
	return &ChangeRecord{ID: computeChangeID(kind, businessID, walletID, content), Kind: kind, Wallet: walletID, content: content}
}

func computeChangeID(kind api.ChangeKind, businessID, walletID string, contentHashes []byte) api.Hash {
	data := codec.AppendBytes(codec.AppendBytes(codec.AppendBytes([]byte("cuvane-change-v1\n"), kind), businessID), walletID)
	return sha256.Sum256(append(data, contentHashes...))
}

func newBusinessChange(businessID string, document *api.BusinessPolicy) *ChangeRecord {
	content, hash := policy.EncodeBusiness(document)
	return &ChangeRecord{
		ID:   computeChangeID(api.ChangeBusinessPolicy, businessID, "", hash[:]),
		Kind: api.ChangeBusinessPolicy, content: content,
	}
}

func newWalletChange(businessID, walletID string, document *api.WalletPolicy) *ChangeRecord {
	content, hash := policy.AppendAndHashWallet(nil, document)
	return &ChangeRecord{
		ID:   computeChangeID(api.ChangeWalletPolicy, businessID, walletID, hash[:]),
		Kind: api.ChangeWalletPolicy, Wallet: walletID, content: content,
	}
}

func newCreationChange(businessID string, wallets []api.NewWallet) *ChangeRecord {
	created, hashes := make([]createdWallet, len(wallets)), []byte(nil)
	const typicalWalletSize, maxItemSize = 64, 40
	content := make([]byte, 0, len(wallets)*typicalWalletSize+countItems(wallets)*maxItemSize)
	content = codec.AppendUvarints(content, uint64(len(wallets)))
	for i := range wallets {
		w := &created[i]
		w.NewWallet = &wallets[i]
		content = append(codec.AppendBytes(content, w.ID), byte(w.Chain))
		start := len(content)
		content, w.hash = policy.AppendAndHashWallet(content, &w.Policy)
		w.content = content[start:]
		hashes = append(append(codec.AppendBytes(hashes, w.ID), byte(w.Chain)), w.hash[:]...)
	}
	return &ChangeRecord{
		ID: computeChangeID(api.ChangeCreateWallets, businessID, "", hashes), Kind: api.ChangeCreateWallets,
		content: content, created: created,
	}
}

// Describe returns the change as the API shows it, with the given log time.
func (c *ChangeRecord) Describe(logTime int64) (*api.Change, error) {
	change := &api.Change{
		ID: c.ID, Kind: c.Kind, Wallet: c.Wallet, SentBy: listCallers(c.Calls), Required: c.Required, Cause: c.Cause, Time: convertTime(logTime),
	}
	d := codec.NewDecoder(c.content)
	switch c.Kind {
	case api.ChangeBusinessPolicy:
		change.BusinessPolicy = policy.ReadBusiness(&d)
	case api.ChangeWalletPolicy:
		change.WalletPolicy = policy.ReadWallet(&d)
	case api.ChangeWithdrawal:
		change.RequestID, change.Withdrawal = d.ReadString(), policy.ReadWithdrawal(&d)
	case api.ChangeRotateAgent:
		change.Rotation = readRotation(&d)
	case api.ChangeCreateWallets:
		change.Wallets = make([]api.NewWallet, d.ReadCount(16))
		for i := range change.Wallets {
			change.Wallets[i] = api.NewWallet{ID: d.ReadString(), Chain: api.Chain(d.ReadUint8()), Policy: *policy.ReadWallet(&d)}
		}
	}
	return change, d.Finish()
}

func (s *store) describeChange(c *ChangeRecord, logTime int64) *api.Change {
	change, err := c.Describe(logTime)
	if err != nil {
		s.fail(err)
	}
	return change
}

func (c *ChangeRecord) append(data []byte) []byte {
	if len(c.Calls) > 0 { // Growing in steps would copy a large change several times.
		data = slices.Grow(data, len(c.content)+len(c.Calls[0].Body)+len(c.Calls)*1024)
	}
	data = append(append(data, c.ID[:]...), byte(slices.Index(changeKinds[:], c.Kind)))
	content := c.content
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

func (c *ChangeRecord) read(d *codec.Decoder) {
	d.ReadFixed(c.ID[:])
	kindNumber := int(d.ReadUint8())
	if kindNumber >= len(changeKinds) {
		d.Fail("unknown change kind")
		return
	}
	c.Kind, c.Wallet, c.content = changeKinds[kindNumber], d.ReadString(), d.ReadBytes()
	c.Required, c.Calls = int(d.ReadUvarint()), readCalls(d)
	if d.ReadBool() {
		c.FreezeAll = new(logformat.ReadFreezeAll(d))
	}
	if d.Len() > 0 {
		d.ReadFixed(c.Cause[:])
	}
	if c.Kind == api.ChangeWalletPolicy && c.Cause != (api.Hash{}) && len(c.content) == 0 {
		c.RevokedAgent = new(api.Key)
		d.ReadFixed(c.RevokedAgent[:])
	}
	c.Fields = d.ReadFields(TagLimit)
}

// commitChange puts a change into effect and appends its event.
func (l *Ledger) commitChange(b *business, c *ChangeRecord) {
	var w *wallet
	if c.Wallet != "" {
		w = l.loadWallet(b, c.Wallet)
		defer l.handleAgentChange(w, w.policy) // Its refusals follow the event of the change.
	}
	l.storeChange(b, c)
	l.recordFrozenVersion(b, w, c)
	switch c.Kind {
	case api.ChangeCreateWallets:
		l.createWallets(b, c.created)
	case api.ChangeWithdrawal:
		l.grantWithdrawal(b, w, l.describeChange(c, l.head.Time))
	case api.ChangeCloseWallet:
		l.closeWallet(b, w, c.ID)
	case api.ChangeRotateAgent:
		l.rotateAgent(b, l.describeChange(c, l.head.Time))
	}
	// Other proposals for the same policy are now void, because this change has taken the version that they
	// name.
	isPolicy := c.Kind == api.ChangeBusinessPolicy || c.Kind == api.ChangeWalletPolicy
	l.removeProposals(b, func(p *proposal) bool { return p.id == c.ID || isPolicy && p.kind == c.Kind && p.wallet == c.Wallet })
	l.saveAdminState(b)
}

// storeChange stores the policy that c holds, if any, and appends c's event. The caller saves the admin state.
func (l *Ledger) storeChange(b *business, c *ChangeRecord) {
	lastOfKind := &b.lastChangeByKind[slices.Index(changeKinds[:], c.Kind)]
	links, sequence := eventLinks{inBusiness: b.lastChange, inSubset: *lastOfKind}, b.eventCount+1
	b.lastChange, *lastOfKind = sequence, sequence
	// Decoding the stored form makes the state in memory equal to what a restart would load.
	switch c.Kind {
	case api.ChangeBusinessPolicy:
		change := l.describeChange(c, l.head.Time)
		if l.hasRule(rule.LockoutProtection) {
			b.provenAdmins = b.selectProven(change.BusinessPolicy.Admins, change.SentBy)
		}
		l.updateDataLoss(b, c, change.BusinessPolicy)
		if b.policy != nil {
			l.reportRemovedKeys(b.id, "", b.policy.Admins, change.BusinessPolicy.Admins)
			l.reportRemovedKeys(b.id, "", b.policy.Approvers, change.BusinessPolicy.Approvers)
		}
		b.policy, b.senders = policy.NewBusiness(change.BusinessPolicy), change.SentBy
		l.setShared(l.makeBusinessKey(prefixBusinessPolicy, b.number), c.content)
		l.businesses.put(b, len(c.content))
	case api.ChangeWalletPolicy:
		w := l.loadWallet(b, c.Wallet)
		b.countDependencies(w.policy, -1)
		previousAgents := w.policy.Agents
		w.policy = policy.NewWallet(l.describeChange(c, l.head.Time).WalletPolicy)
		l.reportRemovedKeys(b.id, c.Wallet, previousAgents, l.listUnexpiredAgents(w))
		b.countDependencies(w.policy, 1)
		links.inWallet, w.lastChange = w.lastChange, sequence
		l.setShared(l.makeWalletKey(prefixWalletPolicy, w.walletKey), c.content)
		l.saveWalletRecord(w.walletKey, w.walletRecord)
		l.wallets.put(w, len(c.content))
	}
	l.addChangeBytes(b, nil, len(c.content)+(1+len(c.created))*recordOverhead)
	l.appendEvent(b, Event{Change: c, links: links})
}

// ComputeChangeID returns the ID that a change's content determines, or zero if it lacks its content.
// An admin who co-signs a change by ID checks with it that a node has not swapped the content.
func ComputeChangeID(businessID string, change *api.Change) api.Hash {
	switch {
	case change.Kind == api.ChangeBusinessPolicy && change.BusinessPolicy != nil:
		return newBusinessChange(businessID, change.BusinessPolicy).ID
	case change.Kind == api.ChangeWalletPolicy && change.WalletPolicy != nil:
		return newWalletChange(businessID, change.Wallet, change.WalletPolicy).ID
	case change.Kind == api.ChangeCreateWallets:
		return newCreationChange(businessID, change.Wallets).ID
	case change.Kind == api.ChangeWithdrawal && change.Withdrawal != nil:
		return newWithdrawalChange(businessID, change.Wallet, change.RequestID, change.Withdrawal).ID
	case change.Kind == api.ChangeCloseWallet:
		return computeChangeID(change.Kind, businessID, change.Wallet, nil)
	case change.Kind == api.ChangeRotateAgent && change.Rotation != nil:
		return newRotationChange(businessID, change.Rotation).ID
	}
	return api.Hash{}
}
