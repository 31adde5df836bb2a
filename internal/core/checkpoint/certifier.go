package checkpoint

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

const (
	// attemptsPerInterval bounds the certifications that replicas without a certificate can cause.
	attemptsPerInterval = 8
	// signaturePollInterval separates a replica's requests to its peers.
	signaturePollInterval = time.Second
	// bytesPerIndexKey converts Environment.ChunkSize to the number of hashed keys in one task.
	bytesPerIndexKey = 4
)

// A Certifier keeps one replica's certified state recent. It does nothing without Environment.Certificates.
type Certifier struct {
	environment *Environment
	// stored is the certificate in the store if the log continues it, or nil. isStoredValid is its verification for checkedEpoch.
	stored        *Certificate
	isStoredValid bool
	checkedEpoch  *cluster.ManifestChain
	// running is the latest certification, until it has ended and no task uses it. next waits for that, or is nil.
	running, next             *certification
	nextAttemptAt, nextPollAt time.Duration
	err                       error
}

// A certification hashes a snapshot, writes its records, and collects signatures. A task owns the fields after hasTask.
type certification struct {
	certificate                    Certificate
	isHashed, isCanceled, isStored bool
	hasTask                        bool

	// durable is nil for a state that cannot be made durable on request.
	durable flusher
	state   disk.Snapshot
	writer  CertificateWriter
	records *RecordHasher
	index   *IndexHasher
	nextKey []byte
}

// A flusher is a disk.State that can make its committed batches durable.
type flusher interface{ Flush() error }

// Load reads the stored certificate.
func (c *Certifier) Load(now time.Duration, log disk.Log) {
	const phaseCount = 32 // The shards of a node then hash at different times.
	e := c.environment
	if e.Certificates == nil {
		return
	}
	c.nextAttemptAt = now + c.getAttemptInterval()*time.Duration(phaseCount+e.Shard%phaseCount)/phaseCount
	if opened, err := OpenCertifiedState(e.Certificates, e.Shard); err == nil && opened.Close() == nil && hasEntry(log, opened.Index, opened.Term) {
		c.stored = &opened.Certificate
	}
}

func (c *Certifier) getAttemptInterval() time.Duration {
	return c.environment.CertificateInterval / attemptsPerInterval
}

// isDue reports whether the replica needs a new certificate. wallTime is in the unit of log time.
func (c *Certifier) isDue(appliedIndex uint64, wallTime int64) bool {
	if c.stored == nil {
		return true
	}
	if manifests := c.environment.GetCredentials().Manifests; manifests != c.checkedEpoch {
		c.checkedEpoch, c.isStoredValid = manifests, c.stored.Verify(manifests, c.environment.Shard) == nil
	}
	return !c.isStoredValid || appliedIndex > c.stored.Index && wallTime-c.stored.Time >= c.environment.CertificateInterval.Milliseconds()
}

// mayAttempt reports whether a certification may start, and none that has started is still hashing.
func (c *Certifier) mayAttempt(now time.Duration) bool {
	return c.environment.Certificates != nil && now >= c.nextAttemptAt && (c.running == nil || c.running.isHashed)
}

// SendRequests asks peers for the signatures that the running certification lacks. It reports whether the caller must ask the
// leader for a new one.
func (c *Certifier) SendRequests(now time.Duration, appliedIndex uint64, wallTime int64, listPeers func() []cluster.NodeID) (isDue bool) {
	if c.environment.Certificates == nil || now < c.nextPollAt {
		return false
	}
	c.nextPollAt = now + signaturePollInterval
	if r := c.running; r != nil && r.isHashed && !r.hasTask {
		for _, node := range listPeers() {
			c.environment.Network.Send(node, c.environment.Shard, &peerproto.CertificateRequest{Index: r.certificate.Index})
		}
	}
	return c.mayAttempt(now) && c.isDue(appliedIndex, wallTime)
}

// ReserveAttempt reports whether a leader may propose a certification now.
func (c *Certifier) ReserveAttempt(now time.Duration) bool {
	//guard:reject I7 sim.TestRequestsForCertificatesAreRateLimited
	if !c.mayAttempt(now) {
		return false
	}
	c.nextAttemptAt = now + c.getAttemptInterval()
	return true
}

// Start replaces the running certification by one of state, which must reflect exactly the entries up to unsigned.Index.
func (c *Certifier) Start(now time.Duration, state disk.State, unsigned Certificate) {
	if c.environment.Certificates == nil {
		return
	}
	c.Cancel()
	snapshot := state.NewSnapshot()
	c.next = &certification{certificate: unsigned, state: snapshot, records: NewRecordHasher(snapshot, c.environment.History), index: NewIndexHasher()}
	c.next.durable, _ = state.(flusher)
	c.nextAttemptAt = now + c.getAttemptInterval()
	c.advance()
}

// Cancel ends all certifications, and reports whether none is left. One stays while a task uses it.
func (c *Certifier) Cancel() (isIdle bool) {
	if c.next != nil {
		c.err, c.next = cmp.Or(c.err, c.next.state.Close()), nil
	}
	if c.running != nil {
		c.running.isCanceled = true
		c.advance()
	}
	return c.running == nil
}

// close releases what the certifications hold. No task may run during or after the call.
func (c *Certifier) close() {
	if r := c.running; r != nil {
		c.err, c.running = cmp.Or(c.err, r.release()), nil
	}
	c.Cancel()
}

// advance starts the next task, if there is one and none is running.
func (c *Certifier) advance() {
	if c.running == nil {
		c.running, c.next = c.next, nil
	}
	switch r := c.running; {
	case r == nil || r.hasTask:
	case r.isCanceled || r.isStored:
		c.startTask(r.release, func() { c.running = nil })
	case !r.isHashed:
		var hasMore bool
		c.startTask(func() (err error) {
			hasMore, err = r.hashNextPart(c.environment)
			return err
		}, func() {
			if !hasMore && !r.isCanceled {
				c.sign(r)
			}
		})
	case r.certificate.Verify(c.environment.GetCredentials().Manifests, c.environment.Shard) == nil:
		signed := r.certificate
		c.startTask(func() error { return r.commit(&signed) }, func() {
			if r.isStored = !r.isCanceled; r.isStored {
				c.stored, c.checkedEpoch = &signed, nil
				c.environment.Logger.Debug("stored a certified state", "shard", c.environment.Shard, "index", signed.Index)
			}
		})
	}
}

// startTask runs task in the background, and then finish on the event loop. An error cancels the certification.
func (c *Certifier) startTask(task func() error, finish func()) {
	r, e := c.running, c.environment
	r.hasTask = true
	e.StartTask(func() {
		err := task()
		e.Post(func() {
			if r.hasTask = false; err != nil {
				r.isCanceled = true
				e.Logger.Warn("could not store a certified state, so a recovery would verify more history", "shard", e.Shard, "reason", err)
			}
			finish()
			c.advance()
		})
	})
}

func (c *Certifier) sign(r *certification) {
	signer, signed := c.environment.GetCredentials(), &r.certificate
	r.isHashed, signed.RecordDigest, signed.IndexDigest = true, r.records.GetDigest(), r.index.GetDigest()
	signed.Signatures[c.environment.Self-1] = signer.Manifest.SignStatement(signer.Identity, signed.MakeStatement(c.environment.ClusterID, c.environment.Shard))
	r.records, r.index, c.nextPollAt = nil, nil, 0
}

// HandleRequest sends this operator's signature of the requested certificate, if it has one.
func (c *Certifier) HandleRequest(from cluster.NodeID, request *peerproto.CertificateRequest) {
	signed := c.stored
	if r := c.running; r != nil && r.isHashed && r.certificate.Index == request.Index {
		signed = &r.certificate
	}
	if e := c.environment; signed != nil && signed.Index == request.Index {
		e.Network.Send(from, e.Shard, &peerproto.CertificateSignature{Index: signed.Index, Signature: signed.Signatures[e.Self-1]})
	}
}

// HandleSignature keeps a signature of the running certification. Certificate.Verify ignores an invalid one.
func (c *Certifier) HandleSignature(from cluster.NodeID, message *peerproto.CertificateSignature) {
	if r := c.running; r != nil && r.isHashed && r.certificate.Index == message.Index && from.Operator() != c.environment.Self {
		r.certificate.Signatures[from.Operator()-1] = message.Signature
		c.advance()
	}
}

// hashNextPart closes the snapshot after its last part.
func (r *certification) hashNextPart(e *Environment) (hasMore bool, err error) {
	if r.writer == nil {
		if r.writer, err = e.Certificates.Create(e.Shard); err != nil {
			return false, err
		}
	}
	if r.nextKey == nil {
		if hasMore, err = r.records.Advance(e.ChunkSize, r.writer); hasMore || err != nil {
			return hasMore, err
		}
	}
	remainingCount := max(e.ChunkSize/bytesPerIndexKey, 1)
	err = ScanIndex(r.state, r.nextKey, func(key, value []byte) bool {
		if hasMore = remainingCount == 0; hasMore {
			r.nextKey = bytes.Clone(key)
			return false
		}
		r.index.AddRecord(key, value)
		remainingCount--
		return true
	})
	if !hasMore {
		err, r.state = cmp.Or(err, r.state.Close()), nil
	}
	return hasMore, err
}

// commit flushes the state first, because a certificate verifies no earlier state, such as a crash could leave.
func (r *certification) commit(signed *Certificate) error {
	if r.durable != nil {
		if err := r.durable.Flush(); err != nil {
			return err
		}
	}
	if err := binary.Write(r.writer, binary.BigEndian, signed); err != nil {
		return err
	}
	writer := r.writer
	r.writer = nil
	return writer.Commit()
}

func (r *certification) release() (err error) {
	if r.writer != nil {
		r.writer.Abort()
	}
	if r.state != nil {
		err = r.state.Close()
	}
	r.writer, r.state = nil, nil
	return err
}
