package sim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/checkpoint"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/inspect"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/policy"
	"github.com/cuvane/cuvane/internal/node/storage/certificates"
	"github.com/cuvane/cuvane/internal/operator/certified"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

const certificateInterval = 16 * time.Second

// startCertifying restarts the nodes with certificateInterval.
func (s *scenario) startCertifying() {
	s.tuning.CertificateInterval = certificateInterval
	for _, n := range s.nodes {
		n.kill()
		n.start()
		s.waitUntil(setupTimeout, "all replicas have converged", s.hasConverged)
	}
}

// readCertificate returns the zero value if the node has none.
func (n *node) readCertificate() checkpoint.Certificate {
	opened, err := checkpoint.OpenCertifiedState(n.storage.openCertificates(), 0)
	if err != nil {
		return checkpoint.Certificate{}
	}
	mustSucceed(opened.Close())
	return opened.Certificate
}

// waitForCertificates waits until each of nodes has certified all entries so far.
func (s *scenario) waitForCertificates(nodes ...*node) {
	s.runFor(time.Second)
	index := s.findLeader(0).getStatus(0).Applied
	s.waitUntil(2*certificateInterval, "the nodes have new certificates", func() bool {
		return !slices.ContainsFunc(nodes, func(n *node) bool { return n.readCertificate().Index < index })
	})
}

// payAndFlush makes every third payment with a memo other than its request ID, and repeats the first payment of the scenario.
func (s *scenario) payAndFlush(count int) {
	for i := range count {
		p := s.newValidPayment()
		if i%3 == 0 {
			p.requestID += "-with-another-memo"
		}
		s.pay(p, api.StatusSigned)
	}
	s.pay(s.payments[0], api.StatusSigned)
	s.runFor(7 * time.Second)
}

// cloneCopy returns a copy of the node's first shard that a test may change.
func (n *node) cloneCopy() certified.Copy {
	cloned := n.storage.disks[0].Clone()
	return certified.Copy{Log: cloned.Log(), State: cloned.State(), Segments: n.storage.openSegments(&n.storage.segments), Certificates: n.storage.openCertificates()}
}

func (s *scenario) verifyCopy(t *testing.T, copied certified.Copy) error {
	_, err := certified.Verify(s.findNewestChain(), copied, t.TempDir()+"/")
	return err
}

func (s *scenario) requireError(err error, expected string) {
	s.require(err != nil && strings.Contains(err.Error(), expected), "the error is %v, expected one with %q", err, expected)
}

// storeCertifiedState returns a store with the records of stored, and certificate.
func storeCertifiedState(stored disk.State, certificate checkpoint.Certificate) checkpoint.CertificateStore {
	store, hasher := certificates.Locate(vfs.NewMem(), "/"), checkpoint.NewRecordHasher(stored, historyLimits)
	writer := must(store.Create(0))
	for must(hasher.Advance(1<<20, writer)) {
	}
	mustSucceed(binary.Write(writer, binary.BigEndian, certificate))
	mustSucceed(writer.Commit())
	return store
}

// lyingState answers each Get from another state than each Scan, as one with a forged filter can.
type lyingState struct {
	disk.State
	lookups disk.Reader
}

func (s lyingState) Get(key []byte) ([]byte, bool, error) { return s.lookups.Get(key) }

// editIndexKey passes the oldest or the newest key with prefix to edit.
func editIndexKey(prefix byte, isNewest bool, edit func(f *stateForger, key []byte)) func(*stateForger) {
	return func(f *stateForger) {
		keys := map[uint64][]byte{}
		oldest, newest := uint64(math.MaxUint64), uint64(0)
		f.Scan([]byte{prefix}, nil, false, func(key, value []byte) bool {
			sequence, _ := binary.Uvarint(value)
			keys[sequence], oldest, newest = bytes.Clone(key), min(oldest, sequence), max(newest, sequence)
			return true
		})
		if isNewest {
			oldest = newest
		}
		edit(f, keys[oldest])
	}
}

func TestCertifiedStateAcceptsNoForgery(t *testing.T) {
	runScript(t, func(s *scenario) {
		source := s.nodes[4]
		s.startCertifying()
		s.wallet = s.addWallet(100 * paymentAmount)
		s.payAndFlush(10)
		s.waitForCertificates(source)
		atCertificate, certificate := source.cloneCopy(), source.readCertificate()
		s.payAndFlush(10)
		s.require(source.readCertificate() == certificate, "the later payments are certified too")
		mustSucceed(s.verifyCopy(t, source.cloneCopy()))

		forge := func(copied certified.Copy, edit func(*stateForger)) certified.Copy {
			s.forgeState(copied.Segments.OpenBlocking(0, copied.State), edit)
			return copied
		}
		deleteKey := func(f *stateForger, key []byte) { f.Delete(key) }
		redirectKey := func(f *stateForger, key []byte) { f.Set(key, codec.AppendUvarints(nil, 1)) }
		resetSpending := func(f *stateForger) { f.wallet.Spending = policy.Spending{} }
		const stateError, indexError, countError = "does not follow from the certified one", "does not match the certificate", "keys that the entries after"
		for _, c := range []struct {
			expected string
			edit     func(*stateForger)
		}{
			{stateError, resetSpending},
			{stateError, func(f *stateForger) { f.business.Signed.Add(2, f.now) }},
			{stateError, func(f *stateForger) { f.Set(f.MakeAcknowledgementKey(api.Hash{1}), nil) }},
			{stateError, editSignedPayments(func(p *record.Payment) { p.Intent.Description = "forged" })},
			{indexError, editIndexKey(state.PrefixPayload, false, deleteKey)},
			{indexError, editIndexKey(state.PrefixPayload, false, redirectKey)},
			{indexError, editIndexKey(state.PrefixRequestID, false, deleteKey)},
			{indexError, func(f *stateForger) { redirectKey(f, f.CopyIndexKey(state.MakeIndexKey(state.PrefixRequestID, nil))) }},
			{countError, editIndexKey(state.PrefixRequestID, true, deleteKey)},
			{countError, editIndexKey(state.PrefixPayload, true, deleteKey)},
		} {
			s.requireError(s.verifyCopy(t, forge(source.cloneCopy(), c.edit)), c.expected)
		}

		lying := forge(source.cloneCopy(), editIndexKey(state.PrefixRequestID, true, redirectKey))
		lying.State = lyingState{lying.State, source.cloneCopy().State}
		s.requireError(s.verifyCopy(t, lying), "but the replay gives")

		atCertificate.Certificates = storeCertifiedState(atCertificate.State, certificate)
		mustSucceed(s.verifyCopy(t, atCertificate))
		atCertificate.Certificates = storeCertifiedState(forge(atCertificate, resetSpending).State, certificate)
		s.requireError(s.verifyCopy(t, atCertificate), "does not match its certificate")
	})
}

func TestCertificateNeedsThreeSignaturesOfTheNewestEpoch(t *testing.T) {
	runScript(t, func(s *scenario) {
		source := s.nodes[0]
		s.startCertifying()
		s.payAndFlush(1)
		s.waitForCertificates(source)
		copied, certificate := source.cloneCopy(), source.readCertificate()
		verifyWith := func(edited checkpoint.Certificate) error {
			copied.Certificates = storeCertifiedState(copied.State, edited)
			return s.verifyCopy(t, copied)
		}
		mustSucceed(verifyWith(certificate))
		for _, edit := range []func(*checkpoint.Certificate){
			func(c *checkpoint.Certificate) { c.Index-- },
			func(c *checkpoint.Certificate) { c.RecordDigest[0]++ },
			func(c *checkpoint.Certificate) { c.IndexDigest[0]++ },
		} {
			edited := certificate
			edit(&edited)
			s.requireError(verifyWith(edited), "0 operators of key epoch 0 signed")
		}
		s.requireError(certificate.Verify(s.findNewestChain(), 1), "0 operators")
		signedByTwo, signerCount := certificate, 0
		for i, signature := range certificate.Signatures {
			if signature != [64]byte{} {
				signerCount++
			}
			if signerCount >= cluster.Threshold {
				signedByTwo.Signatures[i] = certificate.Signatures[0]
			}
		}
		s.requireError(verifyWith(signedByTwo), "2 operators of key epoch 0 signed")

		s.startEpoch("rrrrr")
		s.requireError(verifyWith(certificate), "0 operators of key epoch 1 signed")
		s.waitUntil(certificateInterval/2, "the node has a certificate of the new epoch", func() bool {
			return new(source.readCertificate()).Verify(s.findNewestChain(), 0) == nil
		})
		s.payAndFlush(1)
		mustSucceed(s.verifyCopy(t, source.cloneCopy()))
	})
}

func TestRebuiltReplicaObtainsACertificateBesideTwoOperators(t *testing.T) {
	runScript(t, func(s *scenario) {
		rebuilt := s.nodes[2]
		s.startCertifying()
		s.wallet = s.addWallet(100 * paymentAmount)
		s.waitForCertificates(s.nodes...)
		s.payAndFlush(2)
		s.rebuildNode(rebuilt)
		s.nodes[3].kill()
		s.nodes[4].kill()
		s.waitForCertificates(rebuilt)
		s.payAndFlush(2)
		mustSucceed(s.verifyCopy(t, rebuilt.cloneCopy()))
	})
}

func TestRequestsForCertificatesAreRateLimited(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.startCertifying()
		s.waitForCertificates(s.nodes...)
		leader := s.findLeader(0)
		sender, firstIndex := s.nodes[leader.id.Operator()%cluster.OperatorCount], leader.getStatus(0).Applied+1
		for range 80 {
			sender.process.schedule(0, func() { sender.process.Send(leader.id, 0, new(peerproto.CertificateRequest)) })
			s.runFor(certificateInterval / 160)
		}
		count := 0
		for index := firstIndex; index <= leader.getStatus(0).Applied; index++ {
			if slices.ContainsFunc(leader.readCommands(index), func(c logformat.Command) bool {
				return fmt.Sprint(c) == fmt.Sprint(&logformat.Checkpoint{IsCertified: true})
			}) {
				count++
			}
		}
		s.require(count >= 1 && count <= 4, "80 requests in half an interval caused %d certifications, expected 1 to 4", count)
	})
}

// recordCounter counts the events that a State returns, and the lookups in its index. scanCount has all scanned records.
type recordCounter struct {
	disk.State
	count, scanCount *int
}

func (r recordCounter) Get(key []byte) ([]byte, bool, error) {
	*r.count++
	return r.State.Get(key)
}

func (r recordCounter) Scan(lower, upper []byte, descending bool, visit func(key, value []byte) bool) error {
	return r.State.Scan(lower, upper, descending, func(key, value []byte) bool {
		if *r.scanCount++; key[0] == state.PrefixEvent {
			*r.count++
		}
		return visit(key, value)
	})
}

// The verification still hashes each key of the index and of the catalog once, because nothing else shows that none is missing.
// That part is the expected failure.
func TestVerificationOfALaterBackupSkipsTheVerifiedPayments(t *testing.T) {
	const paymentCount = 50
	var violation error
	runScript(t, func(s *scenario) {
		n := s.nodes[0]
		s.startCertifying()
		s.wallet = s.addWallet((paymentCount + 1) * paymentAmount)
		countReads := func(newPaymentCount int) (count, scanCount int) {
			s.payAndFlush(newPaymentCount)
			s.waitForCertificates(n)
			s.runFor(5 * time.Second)
			copied := n.cloneCopy()
			// A read of any segment fails.
			copied.State, copied.Segments = recordCounter{copied.State, &count, &scanCount}, n.storage.openSegments(&segmentStore{node: n})
			entryCount := must(certified.Verify(s.findNewestChain(), copied, t.TempDir()+"/"))
			return count + int(entryCount), scanCount
		}
		initialCount, initialScanCount := countReads(1)
		count, scanCount := countReads(paymentCount)
		s.require(count-initialCount < paymentCount, "%d verified payments cost %d reads again", paymentCount, count-initialCount)
		if scanCount-initialScanCount >= paymentCount {
			violation = fmt.Errorf("%d verified payments add %d records to the scans", paymentCount, scanCount-initialScanCount)
		}
	})
	knownbug.ExpectFailure(t, violation)
}

// Each certified state that a fault leaves must give the replica's state, unless the log no longer continues it.
func TestRandomFaultsLeaveUsableCertificates(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for seed := range limitUnderRace(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runScenario(t, seed+1, func(w *world) {
				shape := w.drawSettings()
				shape.shardCount, shape.tuning.CertificateInterval = 1, 3*time.Second
				w.createCluster(shape)
				verifiedCount := 0
				verifyReplicas := func() {
					for _, n := range w.nodes {
						if n.storage.disks[0] == nil {
							continue
						}
						copied, certificate := n.cloneCopy(), n.readCertificate()
						appliedIndex, readErr := inspect.ReadAppliedIndex(copied.State)
						if readErr != nil || certificate.Verify(w.findNewestChain(), 0) != nil || certificate.Index > appliedIndex || certificate.Index < must(copied.Log.Load()).BaseIndex {
							continue
						}
						if _, err := certified.Verify(w.findNewestChain(), copied, t.TempDir()+"/"); err == nil {
							verifiedCount++
						} else if !errors.Is(err, disk.ErrNotLoaded) && !errors.Is(err, disk.ErrCorrupt) {
							w.fail("node %v's state does not follow from its certificate: %v", n.id, err)
						}
					}
				}
				for delay := 2 * time.Second; delay < faultDuration; delay += 2 * time.Second {
					w.schedule(delay, verifyReplicas)
				}
				w.runFaultsToCompletion(w.startWorkload())
				w.runFor(10 * time.Second)
				if verifyReplicas(); verifiedCount == 0 {
					w.fail("no replica had a usable certificate")
				}
			})
		})
	}
}
