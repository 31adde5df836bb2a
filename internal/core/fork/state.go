package fork

import (
	"encoding/binary"
	"fmt"

	"github.com/cuvane/cuvane/internal/core/wire"
)

const (
	stateVersion = 1
	// stateVersionWithEpochTime replaces it in a state whose epoch has a time, which follows it.
	stateVersionWithEpochTime = 2
)

// state is what a Releaser stores.
type state struct {
	epoch     wire.Epoch
	role      role
	isBlocked bool
	// own is the operator's latest signed head.
	own         trackedHead
	certificate wire.Certificate
}

// SaveCertificate passes the latest certificate to the store without waiting for the next periodic write.
func (r *Releaser) SaveCertificate() {
	if r.hasUnsavedCertificate {
		r.saveState()
	}
}

func (r *Releaser) saveState() {
	data := []byte{stateVersion}
	if r.epoch.Time != 0 {
		data = binary.AppendUvarint([]byte{stateVersionWithEpochTime}, r.epoch.Time)
	}
	data = binary.AppendUvarint(append(data, byte(r.role)), r.epoch.Index)
	r.config.Store.SaveHostState(r.certificate.Append(r.own.Append(wire.AppendBool(data, r.isBlocked))))
	r.hasUnsavedCertificate = false
}

// decodeState returns the zero state for empty data.
func decodeState(data []byte) (stored state, err error) {
	if len(data) == 0 {
		return state{}, nil
	}
	d := wire.NewDecoder(data)
	if d.ReadVersion(stateVersionWithEpochTime) == stateVersionWithEpochTime {
		stored.epoch.Time = d.ReadUvarint()
	}
	stored.role, stored.epoch.Index, stored.isBlocked = role(d.ReadUint8()), d.ReadUvarint(), d.ReadBool()
	stored.own.SignedHead, stored.certificate = d.ReadSignedHead(), d.ReadCertificate()
	if stored.role > roleRetired {
		d.Fail("unknown role")
	}
	if err := d.Finish(); err != nil {
		return state{}, fmt.Errorf("decode the state of fork protection: %w", err)
	}
	return stored, nil
}

// InspectState returns the index of the certificate in a stored state, or zero, and whether the replica is blocked.
func InspectState(data []byte) (certifiedIndex uint64, isBlocked bool, err error) {
	stored, err := decodeState(data)
	return stored.certificate.GetLowestHead().Index, stored.isBlocked, err
}

// NeedsAdmission reports whether a voter with this stored state releases nothing until three other operators
// have sent heads on its log.
func NeedsAdmission(data []byte) (bool, error) {
	stored, err := decodeState(data)
	return stored.role == roleJoining || stored.role == roleRetired, err
}
