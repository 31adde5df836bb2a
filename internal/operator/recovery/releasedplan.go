package recovery

import (
	"bytes"
	"encoding/json"
)

// releasedApprovalFormat is that of the approvals which an earlier release has stored. They count as earlier recoveries, and cannot be applied.
const releasedApprovalFormat = "cuvane-recovery-approval-v3"

// plainSignedPlan is SignedPlan without its methods.
type plainSignedPlan SignedPlan

// UnmarshalJSON keeps the text of an approval in releasedApprovalFormat, whose signature covers fields that SignedPlan lacks.
func (a *SignedPlan) UnmarshalJSON(data []byte) error {
	if err := json.Unmarshal(data, (*plainSignedPlan)(a)); err != nil || a.Format != releasedApprovalFormat {
		return err
	}
	var compact bytes.Buffer
	err := json.Compact(&compact, data)
	a.releasedText = compact.String()
	return err
}

// MarshalJSON inverts UnmarshalJSON.
func (a *SignedPlan) MarshalJSON() ([]byte, error) {
	if a.releasedText != "" {
		return []byte(a.releasedText), nil
	}
	return json.Marshal((*plainSignedPlan)(a))
}

func isApprovalFormat(format string) bool {
	return format == approvalFormat || format == releasedApprovalFormat
}
