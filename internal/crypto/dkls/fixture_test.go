package dkls

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"

	decred "github.com/decred/dcrd/dcrec/secp256k1/v4"
	"github.com/decred/dcrd/dcrec/secp256k1/v4/ecdsa"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/mask"
	"github.com/cuvane/cuvane/internal/crypto/party"
	"github.com/cuvane/cuvane/internal/crypto/supply"
)

var groupOrder = decred.Params().N

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func getNode(operator party.Operator) party.NodeID { return party.NewNodeID(operator, 1) }

func listQuorums() (quorums []party.OperatorSet) {
	for set := range party.AllOperators + 1 {
		if set.IsQuorum() {
			quorums = append(quorums, set)
		}
	}
	return quorums
}

func newTestSeeds(operator party.Operator) *mask.Seeds {
	seeds := map[party.OperatorSet][32]byte{}
	for _, holders := range listQuorums() {
		if holders.Contains(operator) {
			seeds[holders] = [32]byte{byte(holders)}
		}
	}
	return requireValue(mask.NewSeeds(operator, seeds))
}

// singleRequest is a Request with one member.
type singleRequest struct {
	SessionID SessionID
	Signers   [party.Threshold]party.NodeID
	KeyEpoch  api.KeyEpoch
	Member
	NonceIDs    []NonceID
	Coordinator party.NodeID
	IsDirect    bool
}

// startSession starts one session for requests, which must have equal SessionID and Signers.
func (e *Engine) startSession(requests ...singleRequest) error {
	request := Request{SessionID: requests[0].SessionID, Signers: requests[0].Signers, KeyEpoch: requests[0].KeyEpoch, Seeds: testSeeds()[e.self.Operator()]}
	request.NonceIDs, request.Coordinator, request.IsDirect = requests[0].NonceIDs, requests[0].Coordinator, requests[0].IsDirect
	for _, single := range requests {
		request.Members = append(request.Members, single.Member)
	}
	seed := e.random.generateBytes()
	session, err := NewSession(e.self, &request, bytes.NewReader(seed[:]))
	if err != nil {
		return err
	}
	return e.Start(session)
}

var testSeeds = sync.OnceValue(func() (seeds [party.OperatorCount + 1]*mask.Seeds) {
	for operator := range party.AllOperators.All() {
		seeds[operator] = newTestSeeds(operator)
	}
	return seeds
})

// decodeBody returns a copy of the first body of p.
func decodeBody[Body memberBody](p packet) *Body { return new(decodeBodies[Body](p)[0]) }

// round is the coordinator's view of one member, for a new wallet and message.
type round struct {
	signers  party.OperatorSet
	requests [party.OperatorCount + 1]singleRequest
	results  [party.OperatorCount + 1][]MemberResult
}

// network connects engines by ordered in-memory links. It runs jobs and delivers messages in a
// seeded random order.
type network struct {
	testing.TB
	random                         *generator
	scheduler                      *rand.Rand
	engines                        [party.OperatorCount + 1]*Engine
	links                          [party.OperatorCount + 1][party.OperatorCount + 1][]packet
	jobs                           [party.OperatorCount + 1][]*Job
	faults                         [party.OperatorCount + 1][]*Fault
	rounds                         map[SessionID]*round
	maxPoolBytes, failedCheckCount int
	keyEpoch                       api.KeyEpoch
	// digitOperators allow the digit VOLE.
	digitOperators party.OperatorSet
	// intercept may edit a message as it is sent, or drop it by returning false.
	// It gets all but those of package supply, which go to interceptSupply.
	intercept, interceptSupply func(from, to party.Operator, p packet) bool
}

// newNetwork connects the operators, with OT as their only supplier. Their first messages are not yet sent.
func newNetwork(t testing.TB, operators party.OperatorSet) *network {
	return newNetworkWithPool(t, operators, 0)
}

func newNetworkWithPool(t testing.TB, operators party.OperatorSet, maxPoolBytes int) *network {
	return newNetworkWithDigits(t, operators, maxPoolBytes, 0)
}

func newNetworkWithDigits(t testing.TB, operators party.OperatorSet, maxPoolBytes int, digitOperators party.OperatorSet) *network {
	n := &network{TB: t, maxPoolBytes: maxPoolBytes, digitOperators: digitOperators, random: &generator{}, scheduler: rand.New(rand.NewPCG(1, 2)), rounds: map[SessionID]*round{}}
	for operator := range party.AllOperators.All() {
		n.replaceEngine(operator)
	}
	for operator := range operators.All() {
		for other := range operators.All() {
			n.engines[operator].Connect(getNode(other))
		}
	}
	return n
}

// skipBaseOTs gives the channels of a new network the state that follows their setup, which is the
// slowest part of most tests.
func (n *network) skipBaseOTs() *network {
	for _, engine := range n.engines[1:] {
		for other := range party.AllOperators.All() {
			if p := engine.peers[getNode(other)]; p != nil {
				bob := n.engines[other].peers[engine.self].pool.channel
				p.aliceChannel.sender, bob.receiver = newExtensionPair(n.random)
				bob.id = n.random.generateBytes()
				bob.usesDigits = bob.allowsDigits && p.aliceChannel.allowsDigits
				p.aliceChannel.id, p.aliceChannel.usesDigits = bob.id, bob.usesDigits
			}
		}
	}
	return n
}

func (n *network) replaceEngine(operator party.Operator) {
	seed := n.random.generateBytes()
	settings := supply.Settings{MaxCorrelationPoolBytes: n.maxPoolBytes, AllowsDigitVOLE: n.digitOperators.Contains(operator)}
	n.engines[operator] = requireValue(NewEngine(getNode(operator), n.keyEpoch, bytes.NewReader(seed[:]), settings))
	n.jobs[operator] = nil
}

func (n *network) newRound(signers party.OperatorSet) *round {
	r := &round{signers: signers}
	secret, linear, quadratic := n.random.generateScalar(), n.random.generateScalar(), n.random.generateScalar()
	request := singleRequest{SessionID: n.random.generateBytes(), Member: Member{
		PublicKey: [33]byte(secret.MultiplyGenerator().Encode()), Hash: n.random.generateBytes(), Digest: n.random.generateBytes(),
	}}
	for signer := range signers.All() {
		request.Signers[signers.Rank(signer)] = getNode(signer)
	}
	for signer := range signers.All() {
		x := curve.ConvertInteger(int(signer))
		request.KeyShare = quadratic.Multiply(x).Add(linear).Multiply(x).Add(secret).Encode()
		r.requests[signer] = request
	}
	n.rounds[request.SessionID] = r
	return r
}

func (n *network) startSigners(r *round, signers party.OperatorSet) *round {
	n.Helper()
	for signer := range signers.All() {
		if err := n.engines[signer].startSession(r.requests[signer]); errors.Is(err, ErrOverloaded) {
			r.results[signer] = append(r.results[signer], MemberResult{Err: err})
		} else if err != nil {
			n.Fatal(err)
		}
	}
	return r
}

func (n *network) startRound(signers party.OperatorSet) *round {
	return n.startSigners(n.newRound(signers), signers)
}

func (n *network) collectOutput() {
	for from := range party.AllOperators.All() {
		output := n.engines[from].TakeOutput()
		n.jobs[from] = append(n.jobs[from], output.Jobs...)
		for n.engines[from].CountReadySessions() > 0 {
			job, _ := n.engines[from].TakeSessionJob(MaxOpenMembers)
			n.jobs[from] = append(n.jobs[from], job)
		}
		n.faults[from] = append(n.faults[from], output.Faults...)
		n.failedCheckCount += len(output.FailedChecks)
		for _, result := range output.Results {
			r := n.rounds[result.SessionID]
			r.results[from] = append(r.results[from], result.Members...)
		}
		for _, message := range output.Messages {
			intercept := n.intercept
			if supply.IsMessage(message.Data) {
				intercept = n.interceptSupply
			}
			if to := message.To.Operator(); intercept == nil || intercept(from, to, message.Data) {
				n.links[from][to] = append(n.links[from][to], message.Data)
			}
		}
	}
}

// runStep runs one job or delivers one message. It returns false if there is neither.
func (n *network) runStep() bool {
	n.collectOutput()
	for _, choice := range n.scheduler.Perm(party.OperatorCount * party.OperatorCount) {
		from, to := party.Operator(choice/party.OperatorCount+1), party.Operator(choice%party.OperatorCount+1)
		if jobs := n.jobs[to]; from == to && len(jobs) > 0 {
			index := n.scheduler.IntN(len(jobs))
			job := jobs[index]
			jobs[index], n.jobs[to] = jobs[0], jobs[1:]
			job.Run()
			n.engines[to].CompleteJob(job)
			return true
		}
		if link := n.links[from][to]; len(link) > 0 {
			n.links[from][to] = link[1:]
			if err := n.engines[to].HandleMessage(getNode(from), link[0]); err != nil && !errors.Is(err, ErrBanned) {
				n.Fatal(err)
			}
			return true
		}
	}
	return false
}

func (n *network) runUntilIdle() {
	for isActive := true; isActive; {
		isActive = n.runStep()
	}
}

func (n *network) advancePastTimeout() {
	for range timeoutTicks + 1 {
		for operator := range party.AllOperators.All() {
			n.engines[operator].Tick()
		}
	}
	n.runUntilIdle()
}

func (n *network) getResult(r *round, signer party.Operator) MemberResult {
	n.Helper()
	if len(r.results[signer]) != 1 {
		n.Fatalf("signer %d has %d results, expected 1", signer, len(r.results[signer]))
	}
	return r.results[signer][0]
}

// sealRound returns one signer's request and the sum of the shares.
func (n *network) sealRound(r *round) (request singleRequest, sealed Share) {
	n.Helper()
	var shares [party.Threshold]Share
	for signer := range r.signers.All() {
		result := n.getResult(r, signer)
		if result.Err != nil {
			n.Fatalf("signer %d: %v", signer, result.Err)
		}
		request, shares[r.signers.Rank(signer)] = r.requests[signer], result.Share
	}
	return request, requireValue(CombineShares(shares))
}

func openSeal(request singleRequest, sealed Share, openers party.OperatorSet) ([65]byte, error) {
	var shares [party.OperatorCount]group.Scalar
	maskedR := sealed.R[:]
	if request.IsDirect {
		maskedR = nil
	}
	for opener := range openers.All() {
		shares[opener-1] = newTestSeeds(opener).DeriveShare(curve, request.Digest, maskedR)
	}
	w := requireValue(mask.Open(curve, sealed.MaskedW, openers, &shares))
	return assembleSignature(request.PublicKey, request.Hash, sealed.R, sealed.U, w)
}

// assertSigned opens the round and checks the signature with an independent library.
func (n *network) assertSigned(r *round) [65]byte {
	n.Helper()
	request, sealed := n.sealRound(r)
	signature := requireValue(openSeal(request, sealed, 0b11100))
	assertRecoversKey(n, signature, request.Hash, request.PublicKey)
	return signature
}

func assertRecoversKey(t testing.TB, signature [65]byte, hash [32]byte, publicKey [33]byte) {
	t.Helper()
	recovered, _, err := ecdsa.RecoverCompact(append([]byte{27 + signature[64]}, signature[:64]...), hash[:])
	if err != nil || !bytes.Equal(recovered.SerializeCompressed(), publicKey[:]) {
		t.Errorf("signature %x does not recover the public key, error %v", signature, err)
	}
	if signature[32] >= 0x80 || signature[64] > 1 {
		t.Errorf("signature %x has a high s or a recovery ID above 1", signature)
	}
}

func (n *network) assertFailed(r *round, signer party.Operator, expected error) {
	n.Helper()
	if result := n.getResult(r, signer); !errors.Is(result.Err, expected) || result.Share != (Share{}) {
		n.Errorf("signer %d: got %v, expected %q and no share", signer, result.Err, expected)
	}
}

func (n *network) assertNoFaults() {
	n.Helper()
	for operator, faults := range n.faults {
		if len(faults) > 0 {
			n.Errorf("operator %d reported %v", operator, faults)
		}
	}
}
