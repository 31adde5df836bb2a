package fork

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/secrets"
)

// departedIndex is the departed operator's index in evidence.byOperator and exchange.answers. Its slot's index is its successor's.
const departedIndex = cluster.OperatorCount

// epochState is the state of rule 5 of the package comment.
type epochState struct {
	credentials *secrets.Credentials
	// inForce and certified are the log's chains at the last followKeyEpoch.
	inForce, certified *cluster.ManifestChain
	// oldestEpoch is the earliest key epoch whose heads count.
	oldestEpoch api.KeyEpoch
	// hasAuthority says that the node's keys let it release items of this log.
	hasAuthority bool
	// includesDeparted says that the departed operator is queried and waited for.
	includesDeparted                    bool
	isDepartedQueried, hasHeardDeparted bool
}

// followKeyEpoch takes the node's activation of a key epoch, and the log's progress toward it.
func (r *Releaser) followKeyEpoch() {
	previous, credentials := r.credentials, r.config.Host.GetCredentials()
	inForce, certified := r.config.Log.GetManifests(), r.config.Log.GetCertifiedManifests()
	if credentials == previous && inForce == r.inForce && certified == r.certified {
		return
	}
	r.credentials, r.inForce, r.certified = credentials, inForce, certified
	manifests := credentials.Manifests
	logEpoch, newestEpoch, departed := inForce.GetNewest().Epoch, manifests.GetNewest().Epoch, manifests.GetDepartedOperator()
	r.hasAuthority = r.checkAuthority()
	//guard:effect K7 TestDepartedOperatorIsQueriedUntilTheSwitch
	r.includesDeparted = logEpoch < newestEpoch && departed != 0 && departed != r.config.Self
	if previous != nil && previous.Manifests.GetNewest().Epoch < newestEpoch {
		r.handleActivation(departed)
	}
	if oldestEpoch := max(logEpoch+1, newestEpoch) - 1; oldestEpoch > r.oldestEpoch {
		r.reviewEvidence()
		r.oldestEpoch = oldestEpoch
		//guard:effect K3 TestSwitchDropsHeadsOfThePreviousEpoch
		r.dropObsoleteHeads()
	}
}

func (r *Releaser) checkAuthority() bool {
	manifests, logEpoch := r.credentials.Manifests, r.inForce.GetNewest().Epoch
	switch {
	//guard:reject K7 TestNewcomerReleasesNothingBeforeTheSwitch
	case manifests.HasDeparted(r.config.Self, logEpoch):
		return false
	//guard:reject K7 TestOnlyANodeWithTheLogsNewestKeyReleases
	case !r.credentials.IsCurrent() || !manifests.ContainsManifest(r.certified.GetNewestHash()):
		return false
	}
	// The operator that departed two epochs ago has no link any more.
	return manifests.GetNewest().Epoch <= logEpoch+1
}

// handleActivation asks again what peers may have answered with heads that this node could not verify.
func (r *Releaser) handleActivation(departed cluster.Operator) {
	if departed != 0 && departed != r.config.Self {
		slot := departed - 1
		r.byOperator[departedIndex], r.answers[departedIndex], r.hasHeardDeparted = r.byOperator[slot], r.answers[slot], r.heard.Contains(departed)
		r.byOperator[slot], r.answers[slot] = operatorHeads{}, 0
	}
	r.sentCertificates, r.announcedIndex, r.isAnnouncementDue = nil, 0, true
	if !r.hasStarted {
		r.restartExchange()
	}
}

func (r *Releaser) dropObsoleteHeads() {
	isObsolete := func(h *trackedHead) bool { return h != nil && h.KeyEpoch < r.oldestEpoch }
	for i := range r.byOperator {
		o := &r.byOperator[i]
		for _, head := range []**trackedHead{&o.latest, &o.oldestAhead, &o.compared} {
			if isObsolete(*head) {
				*head = nil
			}
		}
		if slices.ContainsFunc(o.certificate, isObsolete) {
			o.certificate, o.certified = nil, peerproto.SignedHead{}
		}
	}
	r.byOperator[departedIndex].certificate = nil
	r.compareOperatorHeads()
}

// locateSender returns the index in byOperator of the holder that has sent message, or false if the message does not count.
func (r *Releaser) locateSender(link peers.Link, message *peerproto.Heads) (index int, isCounted bool) {
	manifests, operator := r.credentials.Manifests, link.Peer.Operator()
	isUnverifiable := func(head peerproto.SignedHead) bool { return head.KeyEpoch > manifests.GetNewest().Epoch }
	//guard:reject K7 TestHeadsOfAnUnknownEpochAreNeitherAnswerNorQuery
	if isUnverifiable(message.Head) || slices.ContainsFunc(message.Certificate, isUnverifiable) {
		return 0, false
	}
	//guard:reject K7 TestAnswerOfTheDepartedOperatorEndsTheWait
	if manifests.HasDeparted(operator, link.KeyEpoch) {
		return departedIndex, r.includesDeparted && link.KeyEpoch+1 == manifests.GetNewest().Epoch
	}
	return int(operator - 1), true
}
