package replica

import (
	"errors"
	"fmt"
	"math"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// epochMembership is the part of a membership that key epochs change. It is zero in the first epoch.
type epochMembership struct {
	// keys verifies promotions. An entry that changes it carries all certificates, so its effect depends
	// neither on the chain that the node knows nor on a ledger.
	keys cluster.StatementKeys
	// departed holds the slots whose voter belongs to a departed operator. Such a voter still counts in
	// the size of a quorum, and none of its messages is accepted.
	departed cluster.OperatorSet
}

const epochMembershipBytes = 2*8 + 32 + 32*cluster.OperatorCount

func (e *epochMembership) appendTo(buffer []byte) []byte {
	buffer = append(appendWords(buffer, uint64(e.keys.Epoch), uint64(e.departed)), e.keys.ManifestHash[:]...)
	for _, key := range &e.keys.IdentityKeys {
		buffer = append(buffer, key[:]...)
	}
	return buffer
}

// decodeEpochMembership takes epochMembershipBytes bytes.
func decodeEpochMembership(data []byte) (epochMembership, error) {
	epoch, departed := getWord(data, 0), getWord(data, 1)
	if epoch == 0 || epoch > math.MaxUint32 || departed > uint64(cluster.AllOperators) {
		return epochMembership{}, fmt.Errorf("membership has invalid key epoch %d or departed operators %b", epoch, departed)
	}
	e := epochMembership{cluster.StatementKeys{Epoch: api.KeyEpoch(epoch), ManifestHash: api.Hash(data[16:])}, cluster.OperatorSet(departed)}
	for slot := range e.keys.IdentityKeys {
		e.keys.IdentityKeys[slot] = [32]byte(data[48+32*slot:])
	}
	return e, nil
}

func (m *membership) getKeys(scope Scope) *cluster.StatementKeys {
	if m.keys.Epoch == 0 {
		return new(scope.Manifest.ComputeStatementKeys())
	}
	return &m.keys
}

func (m *membership) hasDepartedVoter(id ID) bool {
	return m.departed.Contains(id.Node().Operator()) && m.hasVoter(id)
}

func appendCertificates(body []byte, certificates [][]byte) []byte {
	for _, certificate := range certificates {
		body = codec.AppendBytes(body, certificate)
	}
	return body
}

// verifyCertificates inverts appendCertificates. The chain must contain the membership's manifest.
func (m *membership) verifyCertificates(scope Scope, data []byte) (*cluster.ManifestChain, error) {
	manifests, err := cluster.NewManifestChain(scope.Manifest)
	for d := codec.NewDecoder(data); err == nil && d.Len() > 0; {
		manifests, err = manifests.Extend(d.ReadBytes())
	}
	//guard:reject K2 TestMembershipNeverLeavesItsChain only=ContainsManifest
	if err == nil && m.keys.Epoch > 0 && !manifests.ContainsManifest(m.keys.ManifestHash) {
		return nil, fmt.Errorf("the chain lacks manifest %s of key epoch %d", m.keys.ManifestHash, m.keys.Epoch)
	}
	return manifests, err
}

func (m *membership) applyKeyEpoch(scope Scope, body []byte) error {
	manifests, err := m.verifyCertificates(scope, body)
	if err != nil {
		return err
	}
	if m.isJoint() || manifests.GetNewest().Epoch == m.keys.Epoch {
		return errors.New("the configuration is joint, or has that key epoch already")
	}
	for operator := range cluster.AllOperators.All() {
		if m.voters[operator-1] != 0 && manifests.HasDeparted(operator, m.keys.Epoch) {
			m.departed = m.departed.With(operator)
		}
	}
	//guard:effect K3 TestPromotionNeedsAKeyOfTheMembershipsEpoch
	m.keys = manifests.GetNewest().ComputeStatementKeys()
	return nil
}

// ProposeKeyEpoch asks a leader to put the newest of manifests in force for promotions. The host repeats the
// call until Status.KeyEpoch shows the effect.
func (r *Replica) ProposeKeyEpoch(manifests *cluster.ManifestChain) {
	defer r.recoverPanic()
	if r.acceptsProposals() && !r.membership.isJoint() {
		r.proposeChange(encodeChange(changeKeyEpoch, appendCertificates(nil, manifests.Encode().Successors)))
	}
}
