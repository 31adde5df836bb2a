package record

import (
	"strings"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// SetCapWarnings stores the warnings that charging r caused.
func (r *Payment) SetCapWarnings(warnings []api.CapWarning) {
	var data []byte
	for _, warning := range warnings {
		data = codec.AppendUvarints(codec.AppendBytes(data, warning.Name), uint64(warning.Limit), uint64(warning.Signed))
	}
	r.Fields = r.Fields.With(TagCapWarnings, data)
}

// ListCapWarnings returns what SetCapWarnings stored.
func (r *Payment) ListCapWarnings() (warnings []api.CapWarning) {
	for d := codec.NewDecoder(r.Fields.Get(TagCapWarnings)); d.Len() > 0; {
		warning := api.CapWarning{Name: api.CapName(d.ReadString()), Limit: api.Amount(d.ReadUvarint()), Signed: api.Amount(d.ReadUvarint())}
		if warning.Name == api.CapGroupDaily || warning.Name == api.CapGroupMonthly {
			warning.Group = strings.Clone(r.GetGroup())
		}
		warnings = append(warnings, warning)
	}
	return warnings
}

// IsAlert reports whether api.AlertsFilter selects e.
func (e *Event) IsAlert() bool {
	return e.Payment == nil || e.Payment.Status != api.StatusSigned || e.Payment.Fields.Get(TagCapWarnings) != nil
}
