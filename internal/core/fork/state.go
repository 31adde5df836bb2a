package fork

import (
	"encoding/binary"
	"fmt"

	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

const (
	stateVersion = 1
	// stateVersionWithRecoveryTime replaces it in a state whose recovery has a time, which follows it.
	stateVersionWithRecoveryTime = 2
)

// state is what a Releaser stores.
type state struct {
	recoveryID peerproto.RecoveryID
	role       role
	isBlocked  bool
	// own is the operator's latest signed head.
	own         trackedHead
	certificate peerproto.Certificate
}

// SaveCertificate passes the latest certificate to the store without waiting for the next periodic write.
func (r *Releaser) SaveCertificate() {
	if r.hasUnsavedCertificate {
		r.saveState()
	}
}

func (r *Releaser) saveState() {
	data := []byte{stateVersion}
	if r.recoveryID.Time != 0 {
		data = binary.AppendUvarint([]byte{stateVersionWithRecoveryTime}, r.recoveryID.Time)
	}
	data = binary.AppendUvarint(append(data, byte(r.role)), r.recoveryID.Index)
	r.config.Store.SaveHostState(r.certificate.Append(r.own.Append(codec.AppendBool(data, r.isBlocked))))
	r.hasUnsavedCertificate = false
}

// decodeState returns the zero state for empty data.
func decodeState(data []byte) (stored state, err error) {
	if len(data) == 0 {
		return state{}, nil
	}
	d := codec.NewDecoder(data)
	if d.ReadVersion(stateVersionWithRecoveryTime) == stateVersionWithRecoveryTime {
		stored.recoveryID.Time = d.ReadUvarint()
	}
	stored.role, stored.recoveryID.Index, stored.isBlocked = role(d.ReadUint8()), d.ReadUvarint(), d.ReadBool()
	stored.own.SignedHead, stored.certificate = peerproto.ReadSignedHead(&d), peerproto.ReadCertificate(&d)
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
