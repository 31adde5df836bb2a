package recovery

import (
	"bytes"
	"encoding/json"
)

// isReleasedFormat reports whether an earlier release has stored approvals in format. They count as earlier recoveries, and cannot be applied.
func isReleasedFormat(format string) bool {
	return format == "cuvane-recovery-approval-v3" || format == "cuvane-recovery-approval-v4"
}

// plainSignedPlan is SignedPlan without its methods.
type plainSignedPlan SignedPlan

// UnmarshalJSON keeps the text of an earlier release's approval, whose signature covers fields that SignedPlan lacks.
func (a *SignedPlan) UnmarshalJSON(data []byte) error {
	if err := json.Unmarshal(data, (*plainSignedPlan)(a)); err != nil || !isReleasedFormat(a.Format) {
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
	return format == approvalFormat || isReleasedFormat(format)
}
