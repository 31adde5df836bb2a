// Package workload reads workload files, and expands one into a population of wallets and a schedule
// of arrivals. Both depend only on the file, so several machines can each run a part of it.
package workload

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

// MaxFileSize is the greatest size of a workload file in bytes.
const MaxFileSize = 1 << 20

// Workload is the content of a workload file. The keys name, seed, businesses, wallets and phases are required.
// [Read] has the defaults of the others, and `cuvane-bench plan` prints the effective values.
type Workload struct {
	Name  string    `json:"name"`
	Seed  int64     `json:"seed"`
	Chain api.Chain `json:"chain"`
	// BaseShare is the fraction of the wallets that are on Base instead of Solana.
	BaseShare float64 `json:"base_share"`
	// NodesPerOperator above 1 adds nodes in the same order: nodes 6 to 10 are the operators' second nodes.
	NodesPerOperator int `json:"nodes_per_operator"`

	Businesses int `json:"businesses"`
	Wallets    int `json:"wallets"`
	// BusinessSizeZipf is the skew of wallets among businesses, and WalletZipf that of traffic among wallets.
	BusinessSizeZipf float64 `json:"business_size_zipf"`
	WalletZipf       float64 `json:"wallet_zipf"`

	// PayeesPerWallet, DailyCap, PerPaymentLimit and Rules make each wallet's policy.
	PayeesPerWallet int         `json:"payees_per_wallet"`
	DailyCap        api.Amount  `json:"daily_cap"`
	PerPaymentLimit api.Amount  `json:"per_payment_limit"`
	Rules           Rules       `json:"rules"`
	Amount          AmountRange `json:"amount"`
	HotWallets      []HotWallet `json:"hot_wallets"`

	Mix                  Mix        `json:"mix"`
	ApprovalDelaySeconds Seconds    `json:"approval_delay_seconds"`
	PolicyEditsPerSecond float64    `json:"policy_edits_per_second"`
	EditKinds            []EditKind `json:"edit_kinds"`
	// ResendCount is the number of signed payments that are sent again at the end.
	ResendCount int `json:"resend_count"`

	Network Network `json:"network"`

	// Load, unless 0, is the first phase's rate as a fraction of the saturation rate. The phases' rates then only
	// give their ratios, and a first estimate.
	Load    float64  `json:"load"`
	Phases  []Phase  `json:"phases"`
	Faults  []Fault  `json:"faults"`
	Targets []Target `json:"targets"`
}

// Seconds is a duration in seconds.
type Seconds float64

// ToDuration converts s, which Validate keeps in range.
func (s Seconds) ToDuration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

// AmountRange bounds log-uniform amounts, inclusively.
type AmountRange struct {
	Min api.Amount `json:"min"`
	Max api.Amount `json:"max"`
}

// Rules are the optional rules of every policy, which docs/policy.md defines. A nil field leaves its rule out.
type Rules struct {
	BusinessDailyCap  *api.Amount         `json:"business_daily_cap"`
	PayeeDailyCap     *api.Amount         `json:"payee_daily_cap"`
	MonthlyCap        *api.Amount         `json:"monthly_cap"`
	Rolling24HourCap  *api.Amount         `json:"rolling_24h_cap"`
	PaymentsPerMinute *uint32             `json:"payments_per_minute"`
	UnlistedPayees    *api.UnlistedPayees `json:"unlisted_payees"`
	// AgentLimits applies to each wallet's agent.
	AgentLimits *api.AgentLimits `json:"agent_limits"`
	// SharedPayees is the size of a payee list that each business shares with its wallets.
	SharedPayees int `json:"shared_payees"`
}

// HotWallet is an extra wallet, in a business of its own, with the same rate in every phase.
// DailyCap and Amount default to the workload's.
type HotWallet struct {
	Rate                 float64      `json:"rate"`
	DailyCap             *api.Amount  `json:"daily_cap"`
	Amount               *AmountRange `json:"amount"`
	PolicyEditsPerSecond float64      `json:"policy_edits_per_second"`
}

// Mix holds the fractions of requests of each Kind but KindStandard.
type Mix struct {
	Retry               float64 `json:"retry"`
	ConcurrentDuplicate float64 `json:"concurrent_duplicate"`
	Conflict            float64 `json:"conflict"`
	ForgedPayee         float64 `json:"forged_payee"`
	UnlistedPayee       float64 `json:"unlisted_payee"`
	OverLimit           float64 `json:"over_limit"`
	NeedsApproval       float64 `json:"needs_approval"`
}

// Phase is a period with a constant rate of background payments per second.
type Phase struct {
	Seconds Seconds `json:"seconds"`
	Rate    float64 `json:"rate"`
}

// EditKind says what a policy edit changes. The next edit of the same policy restores it.
type EditKind string

// The kinds of policy edit.
const (
	EditPayee           EditKind = "payee"
	EditPerPaymentLimit EditKind = "per_payment_limit"
	EditDailyCap        EditKind = "daily_cap"
	EditFreeze          EditKind = "freeze"
	EditAgentExpiry     EditKind = "agent_expiry"
	EditPayeeList       EditKind = "payee_list"
	EditBusinessCap     EditKind = "business_cap"
	EditBusinessFreeze  EditKind = "business_freeze"
)

// ChangesBusiness reports whether the edit applies to the policy of the wallet's business.
func (k EditKind) ChangesBusiness() bool {
	return k == EditPayeeList || k == EditBusinessCap || k == EditBusinessFreeze
}

// Fault is an action on some nodes, which count from 1. It acts on processes, sockets and files from outside, and waits for
// the fault before it.
type Fault struct {
	AtSeconds Seconds  `json:"at_seconds"`
	Action    Action   `json:"action"`
	Nodes     []int    `json:"nodes"`
	ValueMS   *float64 `json:"value_ms"`
	// Share is the fraction of the time that ActionStealCPU takes.
	Share *float64 `json:"share,omitempty"`
}

// GetShare returns Share, or 0 if the action has none.
func (f Fault) GetShare() float64 { return *cmp.Or(f.Share, new(0.0)) }

// GetValue returns ValueMS as a duration, or 0 if the action has none.
func (f Fault) GetValue() time.Duration {
	if f.ValueMS == nil {
		return 0
	}
	return Seconds(*f.ValueMS / 1000).ToDuration()
}

// Action names what a Fault does.
type Action string

// The fault actions.
const (
	// ActionKill sends SIGKILL.
	ActionKill Action = "kill"
	// ActionStop sends SIGTERM.
	ActionStop Action = "stop"
	// ActionRestart starts the process again.
	ActionRestart Action = "restart"
	// ActionWaitReady holds later faults until /readyz answers 200.
	ActionWaitReady Action = "wait_ready"
	// ActionPause sends SIGSTOP.
	ActionPause Action = "pause"
	// ActionResume sends SIGCONT.
	ActionResume Action = "resume"
	// ActionPartition holds all data between the nodes and the others. Clients still reach all nodes.
	ActionPartition Action = "partition"
	// ActionHeal ends the partition.
	ActionHeal Action = "heal"
	// ActionWipe empties the data directory. The anchor stays.
	ActionWipe Action = "wipe"
	// ActionDeleteHistory deletes the running node's history segments.
	ActionDeleteHistory Action = "delete_history"
	// ActionSnapshotDisk copies the data directory.
	ActionSnapshotDisk Action = "snapshot_disk"
	// ActionRestoreDisk restores that copy. The anchor stays.
	ActionRestoreDisk Action = "restore_disk"
	// ActionSkewClock adds value_ms to the nodes' clocks.
	ActionSkewClock Action = "skew_clock"
	// ActionDelay adds value_ms to the nodes' messages.
	ActionDelay Action = "delay"
	// ActionStealCPU stops the process for a share of the time, in bursts of about value_ms. Share 0 ends it.
	ActionStealCPU Action = "steal_cpu"
	// ActionSlowSync makes each flush of the disk last value_ms. A commit can need several flushes: see log_sync in the
	// result's stages_ms. It needs root, loop devices and FUSE.
	ActionSlowSync Action = "slow_sync"
	// ActionPowerLoss kills the node and drops its unsynced writes. It needs root, loop devices and FUSE.
	ActionPowerLoss Action = "power_loss"
	// ActionDrain runs `cuvane operator drain` to its end.
	ActionDrain Action = "drain"
	// ActionReplace replaces the node's operator in a new key epoch.
	ActionReplace Action = "replace"
)

// ListChains returns the chains that wallets can be on.
func (w *Workload) ListChains() []api.Chain {
	if w.BaseShare > 0 {
		return []api.Chain{api.ChainSolana, api.ChainBase}
	}
	return []api.Chain{w.Chain}
}

// ListConditions returns the faults that slow nodes from the start.
func (w *Workload) ListConditions() []Fault {
	return slices.DeleteFunc(slices.Clone(w.Faults), func(f Fault) bool {
		return f.AtSeconds > 0 || f.Action != ActionDelay && f.Action != ActionStealCPU && f.Action != ActionSlowSync
	})
}

// CountNodes returns the number of nodes of a local cluster.
func (w *Workload) CountNodes() int { return cluster.OperatorCount * w.NodesPerOperator }

// GetDuration returns the total length of the phases.
func (w *Workload) GetDuration() (total time.Duration) {
	for _, phase := range w.Phases {
		total += phase.Seconds.ToDuration()
	}
	return total
}

// Read reads and validates a workload file in UTF-8, or in UTF-16 with a byte order mark.
func Read(reader io.Reader) (*Workload, error) {
	data, err := io.ReadAll(io.LimitReader(transform.NewReader(reader, unicode.BOMOverride(transform.Nop)), MaxFileSize+1))
	if err != nil {
		return nil, err
	}
	if len(data) > MaxFileSize {
		return nil, fmt.Errorf("the file exceeds %d bytes", MaxFileSize)
	}
	w := &Workload{
		Chain:                api.ChainSolana,
		NodesPerOperator:     1,
		PayeesPerWallet:      8,
		DailyCap:             10_000 * api.Dollar,
		PerPaymentLimit:      500 * api.Dollar,
		Amount:               AmountRange{Min: api.Dollar / 1000, Max: api.Dollar},
		ApprovalDelaySeconds: 1,
		ResendCount:          2000,
		EditKinds:            []EditKind{EditPayee, EditPerPaymentLimit, EditDailyCap},
	}
	if err := json.Unmarshal(data, w, json.RejectUnknownMembers(true), json.WithUnmarshalers(json.UnmarshalFromFunc(rejectNull))); err != nil {
		return nil, describeJSONError(err, data)
	}
	var keys map[string]jsontext.Value
	if err := json.Unmarshal(data, &keys); err != nil {
		return nil, err
	}
	for _, key := range []string{"name", "seed", "businesses", "wallets", "phases"} {
		if value := keys[key]; value == nil || value.Kind() == 'n' {
			return nil, fmt.Errorf("key %q is required", key)
		}
	}
	return w, w.Validate()
}

var errNull = errors.New("null is not a value; leave the key out to get its default")

// rejectNull keeps a null from silently becoming 0. It leaves lists and optional values, for which
// null means none, and all other input to the default decoding.
func rejectNull(decoder *jsontext.Decoder, target any) error {
	if kind := reflect.TypeOf(target).Elem().Kind(); decoder.PeekKind() == 'n' && kind != reflect.Slice && kind != reflect.Pointer {
		return errNull
	}
	return errors.ErrUnsupported
}

// describeJSONError replaces the library's wording, which names Go types, with the key and value.
func describeJSONError(err error, data []byte) error {
	if syntactic, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		preceding := data[:min(int(syntactic.ByteOffset), len(data))]
		return fmt.Errorf("line %d: invalid JSON: %w", 1+bytes.Count(preceding, []byte("\n")), err)
	}
	semantic, ok := errors.AsType[*json.SemanticError](err)
	switch {
	case !ok:
		return fmt.Errorf("invalid JSON: %w", err)
	case errors.Is(err, json.ErrUnknownName):
		return fmt.Errorf("unknown key %q", semantic.JSONPointer)
	case errors.Is(err, errNull):
		return fmt.Errorf("key %q: %w", semantic.JSONPointer, errNull)
	case errors.Is(err, strconv.ErrSyntax):
		return fmt.Errorf("key %q is %.80s, expected an integer without a fraction or an exponent", semantic.JSONPointer, semantic.JSONValue)
	case semantic.Err != nil:
		return fmt.Errorf("key %q is invalid: %w", semantic.JSONPointer, semantic.Err)
	}
	return fmt.Errorf("key %q cannot hold a JSON %s; amounts are strings, and counts and rates are numbers", semantic.JSONPointer, semantic.JSONKind)
}
