package record

import (
	"encoding/binary"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// editorIDSize is the length of the prefix that stands for a key. Only an admin's key is compared with it.
const editorIDSize = 8

// Editors describes a policy's latest version that is not a freeze. Its zero value stands for version 1, and for an edit before
// rule.NamedBases.
type Editors struct {
	Version uint64
	ids     []byte
}

// ReadEditors returns the value of TagEditors.
func ReadEditors(fields codec.Fields) (editors Editors) {
	data := fields.Get(TagEditors)
	if version, size := binary.Uvarint(data); size > 0 {
		editors = Editors{version, data[size:]}
	}
	return editors
}

// Add adds the key of one vote.
func (e *Editors) Add(key api.Key) { e.ids = append(slices.Clip(e.ids), key[:editorIDSize]...) }

// Has reports whether Add has had key.
func (e *Editors) Has(key api.Key) bool {
	for id := range slices.Chunk(e.ids, editorIDSize) {
		if slices.Equal(id, key[:editorIDSize]) {
			return true
		}
	}
	return false
}

// Store returns fields with e as the value of TagEditors.
func (e *Editors) Store(fields codec.Fields) codec.Fields {
	return fields.With(TagEditors, append(binary.AppendUvarint(nil, e.Version), e.ids...))
}
