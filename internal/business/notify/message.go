package notify

import (
	"crypto/sha256"
	"fmt"
	"net/url"
	"time"

	"github.com/cuvane/cuvane/api"
)

// MessageType names the subject of a webhook.
type MessageType string

// The types of webhook.
const (
	TypePendingApproval MessageType = "payment.pending_approval"
	TypeRefused         MessageType = "payment.refused"
	TypeFailed          MessageType = "payment.failed"
	TypeCapWarning      MessageType = "cap.warning"
	TypeBusinessFrozen  MessageType = "business.frozen"
	TypeSuspended       MessageType = "business.suspended"
	TypeResumed         MessageType = "business.resumed"
	TypeWalletFrozen    MessageType = "wallet.frozen"
	TypePolicyChanged   MessageType = "policy.changed"
	TypeChangePending   MessageType = "change.pending"
	TypeChangeApplied   MessageType = "change.applied"
	TypeLowBalance      MessageType = "balance.low"
)

var (
	messageTypes = []MessageType{
		TypePendingApproval, TypeRefused, TypeFailed, TypeCapWarning, TypeBusinessFrozen, TypeWalletFrozen,
		TypePolicyChanged, TypeChangePending, TypeChangeApplied, TypeSuspended, TypeResumed, TypeLowBalance,
	}
	typesByStatus = map[api.Status]MessageType{
		api.StatusPendingApproval: TypePendingApproval, api.StatusRefused: TypeRefused, api.StatusFailed: TypeFailed,
	}
)

// Message is the body of a webhook.
type Message struct {
	Type      MessageType `json:"type"`
	Timestamp time.Time   `json:"timestamp"`
	Data      Data        `json:"data"`

	// eventID is a result of identifyEvent.
	eventID string
}

// Data is what a Message reports. It has no transaction and no signature, with which its receiver could move
// money, and no policy, which can take megabytes.
type Data struct {
	ClusterID api.Hash        `json:"cluster_id"`
	Business  string          `json:"business"`
	Wallet    string          `json:"wallet,omitzero"`
	Sequence  uint64          `json:"sequence,omitzero"`
	Payment   *api.Payment    `json:"payment,omitzero"`
	Cap       *api.CapWarning `json:"cap,omitzero"`
	Change    *api.Change     `json:"change,omitzero"`
	Policy    *PolicySummary  `json:"policy,omitzero"`
	Balance   *WalletBalance  `json:"balance,omitzero"`
	// ConsoleURL opens the payment or the changes in the hosted console. It grants no access.
	ConsoleURL string `json:"console_url,omitzero"`
}

// PolicySummary stands for a business's or a wallet's new policy.
type PolicySummary struct {
	Version  uint64 `json:"version"`
	IsFrozen bool   `json:"frozen"`
}

// computeID returns the header webhook-id.
func (m *Message) computeID() string {
	identity := fmt.Sprintln("cuvane-webhook-v1", m.Data.ClusterID, m.Data.Business, m.Type, m.eventID)
	if m.Data.Cap != nil {
		identity += string(m.Data.Cap.Name)
	}
	return fmt.Sprintf("msg_%.16x", sha256.Sum256([]byte(identity)))
}

// identifyEvent returns a text that no other event of the business has, and that no recovery changes.
func identifyEvent(event *api.Event, sequenceOffset uint64) string {
	// A recovery can record a sealed payment again, at another index and time.
	if p := event.Payment; p != nil && !p.DecidedAt.IsZero() {
		return fmt.Sprintln(p.Wallet, p.RequestID, p.DecidedAt.UnixMilli())
	}
	// Two recoveries from one backup append their freezes at the same index and time.
	if event.RecoveryID != 0 {
		return fmt.Sprintln("recovery", event.RecoveryID)
	}
	// Equal events can share a millisecond, and a new event can have a lost one's index.
	return fmt.Sprintln(event.Sequence-sequenceOffset, event.Time.UnixMilli())
}

// listMessages returns the webhooks of one event. sequenceOffset is that of its page.
func listMessages(clusterID api.Hash, endpoint *Endpoint, event *api.Event, sequenceOffset uint64) (messages []Message) {
	data := Data{ClusterID: clusterID, Business: endpoint.Business, Sequence: event.Sequence, ConsoleURL: endpoint.formatConsoleLink(event.Payment)}
	addMessage := func(messageType MessageType) {
		messages = append(messages, Message{messageType, event.Time, data, identifyEvent(event, sequenceOffset)})
	}
	switch {
	case event.Payment != nil:
		payment := *event.Payment
		payment.Transaction, payment.Signature = nil, nil
		data.Wallet, data.Payment = payment.Wallet, &payment
		if messageType, isReported := typesByStatus[payment.Status]; isReported {
			addMessage(messageType)
		}
		for _, warning := range event.CapWarnings {
			data.Cap = &warning
			addMessage(TypeCapWarning)
		}
	case event.PendingChange != nil:
		data.Wallet, data.Change = event.PendingChange.Wallet, event.PendingChange
		addMessage(TypeChangePending)
	case event.Change != nil:
		change, freezeType := event.Change, TypeBusinessFrozen
		data.Wallet, data.Change = change.Wallet, summarizeChange(change)
		if policy := change.WalletPolicy; policy != nil {
			data.Policy, freezeType = &PolicySummary{policy.Version, policy.Frozen}, TypeWalletFrozen
		} else if policy := change.BusinessPolicy; policy != nil {
			data.Policy = &PolicySummary{policy.Version, policy.Frozen}
		} else {
			addMessage(classifyChange(change))
			break
		}
		if addMessage(TypePolicyChanged); data.Policy.IsFrozen {
			addMessage(freezeType)
		}
	}
	return messages
}

// classifyChange returns the type of a change that holds no policy.
func classifyChange(c *api.Change) MessageType {
	switch {
	case c.Suspension == nil:
		return TypeChangeApplied
	case c.Suspension.IsSuspended:
		return TypeSuspended
	}
	return TypeResumed
}

// formatConsoleLink returns Data.ConsoleURL. payment is nil for the event of a change.
func (e *Endpoint) formatConsoleLink(payment *api.Payment) string {
	if e.ConsoleURL == "" {
		return ""
	}
	page := e.ConsoleURL + "/?business=" + url.QueryEscape(e.Business)
	if payment == nil {
		return page + "#changes"
	}
	filter := url.Values{"wallet": {payment.Wallet}, "request_id": {payment.RequestID}}.Encode()
	if payment.Status == api.StatusPendingApproval {
		return page + "#approvals?" + filter
	}
	return page + "#payments?" + filter
}

// summarizeChange keeps the fields of c whose size is small.
func summarizeChange(c *api.Change) *api.Change {
	return &api.Change{
		ID: c.ID, Kind: c.Kind, Wallet: c.Wallet, RequestID: c.RequestID, Withdrawal: c.Withdrawal, Suspension: c.Suspension,
		SentBy: c.SentBy, Required: c.Required, NotBefore: c.NotBefore, Cause: c.Cause, LostSince: c.LostSince, Time: c.Time,
	}
}
