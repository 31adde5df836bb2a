package client

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/policy/denylist"
)

// maxDenialAttempts bounds how often a shard's change starts again because another change came first.
const maxDenialAttempts = 20

// DeniedPayees is the platform's list of addresses that no agent may pay.
type DeniedPayees struct {
	// Payees has each address that any shard denies.
	Payees []api.Address `json:"payees"`
	// IncompleteShards lack some of Payees, because a change is running, was interrupted, or was lost in a recovery.
	IncompleteShards []int `json:"incomplete_shards"`
}

// GetDeniedPayees reads the list from all shards, with a platform key. If only some shards answer, it returns their list
// with the error.
func (c *Client) GetDeniedPayees(ctx context.Context) (*DeniedPayees, error) {
	reader, lists := &denialReader{client: c}, make([]*denylist.List, c.manifest.ShardCount)
	err := c.runOnAllShards(func(shard cluster.Shard) error {
		summary, err := reader.fetchSummary(ctx, shard)
		if err == nil {
			lists[shard], err = reader.fetchList(ctx, shard, summary)
		}
		return err
	})
	readLists := slices.DeleteFunc(slices.Clone(lists), func(list *denylist.List) bool { return list == nil })
	if len(readLists) == 0 {
		return nil, err
	}
	union := readLists[0]
	for _, list := range readLists {
		union = union.Apply(list.Subtract(union), nil)
	}
	result := &DeniedPayees{Payees: union.ListAddresses()}
	for shard, list := range lists {
		if list != nil && list.Len() < union.Len() {
			result.IncompleteShards = append(result.IncompleteShards, shard)
		}
	}
	return result, err
}

// UpdateDeniedPayees adds addresses to the list and removes others, with a platform key. One in both slices is denied.
// A nil error acknowledges that every shard has the change. After [ErrOutcomeUnknown], repeat the call.
// It is an api.ProblemInvalidRequest to remove a Solana address whose USDC account or owner would still deny it.
func (c *Client) UpdateDeniedPayees(ctx context.Context, added, removed []api.Address) error {
	addedSet := denylist.New(added)
	change := &denialChange{denialReader: denialReader{client: c}, added: addedSet.ListAddresses(), removed: denylist.New(removed).Subtract(addedSet)}
	return change.sendToAllShards(ctx)
}

// ReplaceDeniedPayees makes payees the whole list, and otherwise is like UpdateDeniedPayees. It sends each shard only
// the difference, so an address in both the old and the new list stays denied throughout.
func (c *Client) ReplaceDeniedPayees(ctx context.Context, payees []api.Address) error {
	return (&denialChange{denialReader: denialReader{client: c}, target: denylist.New(payees)}).sendToAllShards(ctx)
}

// ConfirmRestrictions states to all shards that they have every suspension and denied payee. After a recovery, a shard
// takes no payment until this call. It fails with api.ProblemVersionConflict, and confirms nothing, if a shard waits for it and the
// shards' denied payees differ. Otherwise it is like UpdateDeniedPayees.
func (c *Client) ConfirmRestrictions(ctx context.Context) error {
	change := &denialChange{denialReader: denialReader{client: c}, confirmed: make([]shardSummary, c.manifest.ShardCount)}
	_ = c.runOnAllShards(func(shard cluster.Shard) error { // A shard that is down fails below, and must not keep the others stopped.
		read := &change.confirmed[shard]
		read.DeniedPayees, read.err = change.fetchSummary(ctx, shard)
		return nil
	})
	if err := checkListsAgree(change.confirmed); err != nil {
		return err
	}
	return change.sendToAllShards(ctx)
}

type shardSummary struct {
	*api.DeniedPayees
	err error
}

// checkListsAgree ignores the shards that did not answer, and differences while no shard awaits a confirmation.
func checkListsAgree(summaries []shardSummary) error {
	var waitingShards []int
	isListHash := make(map[api.Hash]bool)
	for shard, summary := range summaries {
		if summary.err != nil {
			continue
		}
		if isListHash[summary.Hash] = true; summary.UnconfirmedRecovery != 0 {
			waitingShards = append(waitingShards, shard)
		}
	}
	//guard:reject I5 e2e.TestLostSuspensionLetsNoPaymentBeSigned
	if len(waitingShards) > 0 && len(isListHash) > 1 {
		return api.NewProblem(api.ProblemVersionConflict,
			"the shards have %d different lists of denied payees, and shards %v may have lost a change: set the whole list again, and then confirm", len(isListHash), waitingShards)
	}
	return nil
}

// denialReader downloads a list only once, however many shards have it.
type denialReader struct {
	client *Client
	// downloads maps an api.Hash to a *listDownload.
	downloads sync.Map
}

type listDownload struct {
	mutex sync.Mutex
	list  *denylist.List
}

func (r *denialReader) fetchSummary(ctx context.Context, shard cluster.Shard) (*api.DeniedPayees, error) {
	return fetch[api.DeniedPayees](ctx, r.client, r.client.newShardCall(http.MethodGet, shard, "denied-payees"), nil)
}

// fetchList returns the list that summary describes, or a later one of shard.
func (r *denialReader) fetchList(ctx context.Context, shard cluster.Shard, summary *api.DeniedPayees) (*denylist.List, error) {
	stored, _ := r.downloads.LoadOrStore(summary.Hash, new(listDownload))
	download := stored.(*listDownload)
	download.mutex.Lock()
	defer download.mutex.Unlock()
	if download.list != nil {
		return download.list, nil
	}
	answer, err := fetch[api.DeniedPayees](ctx, r.client, r.client.newShardCall(http.MethodGet, shard, "denied-payees?include=payees"), nil)
	if err != nil {
		return nil, err
	}
	list := denylist.New(answer.Payees)
	if list.ComputeHash() == summary.Hash {
		download.list = list
	}
	return list, nil
}

// A denialChange has confirmed, or target, or added and removed. Those are sorted, so that each request touches few pages.
type denialChange struct {
	denialReader
	// confirmed holds what ConfirmRestrictions has compared, by shard.
	confirmed      []shardSummary
	target         *denylist.List
	added, removed []api.Address
	mayHaveEffect  atomic.Bool
	// removalChecks maps a *denylist.List to the func() error that checks removed against it once.
	removalChecks sync.Map
}

func (d *denialChange) sendToAllShards(ctx context.Context) error {
	if d.target != nil {
		d.downloads.Store(d.target.ComputeHash(), &listDownload{list: d.target})
	}
	if err := d.checkRemovalOnAllShards(ctx); err != nil {
		return err
	}
	err := d.client.runOnAllShards(func(shard cluster.Shard) (err error) {
		for range maxDenialAttempts {
			if err = d.sendToShard(ctx, shard); getProblemCode(err) != api.ProblemVersionConflict {
				break
			}
		}
		return err
	})
	if err != nil && d.mayHaveEffect.Load() {
		return newUnknownOutcomeError(err)
	}
	return err
}

// planChange returns what shard needs, in lists that may exceed api.MaxDeniedPayeesPerChange.
func (d *denialChange) planChange(ctx context.Context, shard cluster.Shard) (*api.DeniedPayeesChange, error) {
	if d.confirmed != nil && d.confirmed[shard].err != nil {
		return nil, d.confirmed[shard].err
	}
	summary, err := d.fetchSummary(ctx, shard)
	if err != nil {
		return nil, err
	}
	if d.confirmed != nil {
		change := &api.DeniedPayeesChange{Previous: summary.Revision, ConfirmedRecovery: &summary.UnconfirmedRecovery}
		if summary.UnconfirmedRecovery != 0 {
			change.Hash = d.confirmed[shard].Hash
		}
		return change, nil
	}
	if err := d.checkRemoval(ctx, shard, summary); err != nil {
		return nil, err
	}
	if d.target == nil && summary.Count+len(d.added) <= api.MaxDeniedPayees {
		return &api.DeniedPayeesChange{Previous: summary.Revision, Add: d.added, Remove: d.removed}, nil
	}
	current, err := d.fetchList(ctx, shard, summary)
	if err != nil {
		return nil, err
	}
	target := d.target
	if target == nil {
		target = current.Apply(d.added, d.removed)
	}
	if target.Len() > api.MaxDeniedPayees {
		return nil, api.NewProblem(api.ProblemInvalidRequest, "the list would have %d denied payees: expected at most %d", target.Len(), api.MaxDeniedPayees)
	}
	return &api.DeniedPayeesChange{Previous: summary.Revision, Add: target.Subtract(current), Remove: current.Subtract(target), Hash: target.ComputeHash()}, nil
}

// sendToShard sends at least one request, because the reads are one node's word and only a change has a receipt. Each
// request removes as many addresses as it adds while both remain, so no step exceeds api.MaxDeniedPayees.
func (d *denialChange) sendToShard(ctx context.Context, shard cluster.Shard) error {
	remaining, err := d.planChange(ctx, shard)
	if err != nil {
		return err
	}
	takePart := func(addresses *[]api.Address) (part []api.Address) {
		count := min(len(*addresses), api.MaxDeniedPayeesPerChange)
		part, *addresses = (*addresses)[:count], (*addresses)[count:]
		return part
	}
	for {
		part := api.DeniedPayeesChange{Previous: remaining.Previous, Add: takePart(&remaining.Add), Remove: takePart(&remaining.Remove)}
		isLast := len(remaining.Add)+len(remaining.Remove) == 0
		if isLast {
			//guard:effect I1 TestFalseReadCannotAcknowledgeDeniedPayees
			part.Hash = remaining.Hash
			part.ConfirmedRecovery = remaining.ConfirmedRecovery
		}
		result, err := fetch[api.DeniedPayees](ctx, d.client, d.client.newShardCall(http.MethodPut, shard, "denied-payees").withBody(part, api.MaxBodySize), nil)
		if getProblemCode(err) == "" {
			d.mayHaveEffect.Store(true)
		}
		if err != nil || isLast {
			return err
		}
		remaining.Previous = result.Revision
	}
}
