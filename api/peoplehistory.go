package api

// PolicyPeople is the part of one version of a business policy that names its people. Approvers can read it too.
type PolicyPeople struct {
	Version uint64 `json:"version"`
	// People is as in [Directory].
	People map[Key]string `json:"people,omitempty"`
}
