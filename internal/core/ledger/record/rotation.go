package record

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// NewRotationChange sorts the wallets, so that admins who list them in different orders agree.
func NewRotationChange(businessID string, rotation *api.AgentRotation) *Change {
	content := codec.AppendBool(slices.Clone(rotation.OldKey[:]), rotation.NewKey != nil)
	if rotation.NewKey != nil {
		content = append(content, rotation.NewKey[:]...)
	}
	content = codec.AppendUvarints(content, uint64(len(rotation.Wallets)))
	for _, id := range slices.Sorted(slices.Values(rotation.Wallets)) {
		content = codec.AppendBytes(content, id)
	}
	return NewChange(api.ChangeRotateAgent, businessID, "", content)
}

func readRotation(d *codec.Decoder) *api.AgentRotation {
	rotation := new(api.AgentRotation)
	if d.ReadFixed(rotation.OldKey[:]); d.ReadBool() {
		rotation.NewKey = new(api.Key)
		d.ReadFixed(rotation.NewKey[:])
	}
	for range d.ReadCount(2) {
		rotation.Wallets = append(rotation.Wallets, d.ReadString())
	}
	return rotation
}
