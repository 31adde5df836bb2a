package record

// ForgedRequestDetail is the Refusal.Detail of a payment that a leader has sealed without its agent's signature. That of an
// operator's objection starts with the operator's number.
const ForgedRequestDetail = "the agent's signature is invalid"

// IsRefundedSeal reports whether r was charged at a seal, and then refunded under rule.ForgedRequestRefunds.
func (r *Payment) IsRefundedSeal() bool {
	return r.Refusal != nil && r.Refusal.Detail == ForgedRequestDetail
}
