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
	// stateVersionWithAttachment and the attachment precede a state of another version.
	stateVersionWithAttachment = 3
)

// state is what a Releaser stores.
type state struct {
	recoveryID peerproto.RecoveryID
	role       role
	isBlocked  bool
	// own is the operator's latest signed head.
	own         trackedHead
	certificate peerproto.Certificate
	attachment  string
}

// GetAttachment returns the latest argument of SaveAttachment, or the stored one after a start.
func (r *Releaser) GetAttachment() []byte { return []byte(r.attachment) }

// SaveAttachment stores data, which may be empty, beside the releaser's state. A replica has only one host state.
func (r *Releaser) SaveAttachment(data []byte) {
	if r.attachment != string(data) {
		r.attachment = string(data)
		r.saveState()
	}
}

// SaveCertificate passes the latest certificate to the store without waiting for the next periodic write.
func (r *Releaser) SaveCertificate() {
	if r.hasUnsavedCertificate {
		r.saveState()
	}
}

// SaveHead passes the latest signed head to the store, for InspectHead.
func (r *Releaser) SaveHead() { r.saveState() }

func (r *Releaser) saveState() {
	var data []byte
	if r.attachment != "" {
		data = codec.AppendBytes([]byte{stateVersionWithAttachment}, r.attachment)
	}
	if r.recoveryID.Time != 0 {
		data = binary.AppendUvarint(append(data, stateVersionWithRecoveryTime), r.recoveryID.Time)
	} else {
		data = append(data, stateVersion)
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
	version := d.ReadVersion(stateVersionWithAttachment)
	if version == stateVersionWithAttachment {
		stored.attachment, version = d.ReadString(), d.ReadVersion(stateVersionWithRecoveryTime)
	}
	if version == stateVersionWithRecoveryTime {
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

// InspectHead returns the operator's latest signed head in a stored state. Its index is zero if there is none.
func InspectHead(data []byte) (peerproto.SignedHead, error) {
	stored, err := decodeState(data)
	return stored.own.SignedHead, err
}

// NeedsAdmission reports whether a voter with this stored state releases nothing until three other operators
// have sent heads on its log.
func NeedsAdmission(data []byte) (bool, error) {
	stored, err := decodeState(data)
	return stored.role == roleJoining || stored.role == roleRetired, err
}
