package replica

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
)

// benchmarkHost has a network and a disk that cost almost nothing, so only the replica is timed.
type benchmarkHost struct {
	group      *benchmarkGroup
	id         cluster.NodeID
	replica    *Replica
	writeCount int
}

type benchmarkMessage struct {
	from, to   cluster.NodeID
	start, end int
}

type benchmarkGroup struct {
	b                       *testing.B
	hosts                   []*benchmarkHost
	messages                []benchmarkMessage
	buffer                  []byte
	now                     time.Duration
	messageCount, syncCount int
}

func (h *benchmarkHost) Send(to cluster.NodeID, data []byte, _ bool) {
	g := h.group
	g.messages = append(g.messages, benchmarkMessage{h.id, to, len(g.buffer), len(g.buffer) + len(data)})
	g.buffer = append(g.buffer, data...)
}
func (h *benchmarkHost) Persist(disk.LogWrite)              { h.writeCount++ }
func (h *benchmarkHost) ListReplicaNodes() []cluster.NodeID { return nil }

func (h *benchmarkHost) ReadAppliedEntries(cluster.NodeID, uint64, uint64, int, func([]disk.Entry)) {}
func (h *benchmarkHost) StartRead(_, _ func())                                                      {}
func (h *benchmarkHost) GetRoundTrip(cluster.NodeID) time.Duration                                  { return 0 }
func (h *benchmarkHost) CheckEntry([]byte) bool                                                     { return true }
func (h *benchmarkHost) Prepare(uint64, []byte) bool                                                { return true }
func (h *benchmarkHost) Apply(uint64, []byte) error                                                 { return nil }
func (h *benchmarkHost) AllowsPromotion() bool                                                      { return true }
func (h *benchmarkHost) HandleReadIndex(_, _ uint64)                                                {}

// advance completes each write at once, which is the worst case for batching.
func (h *benchmarkHost) advance() {
	for {
		more, err := h.replica.Advance()
		if err != nil {
			h.group.b.Fatal(err)
		}
		if count := h.writeCount; count != 0 {
			h.writeCount = 0
			h.group.syncCount += count
			h.replica.HandlePersisted(count)
		} else if !more {
			return
		}
	}
}

func (g *benchmarkGroup) deliverAll() {
	for i := 0; i < len(g.messages); i++ {
		m := g.messages[i]
		receiver := g.hosts[m.to.Operator()-1]
		if err := receiver.replica.Step(g.now, m.from, g.buffer[m.start:m.end]); err != nil {
			g.b.Fatal(err)
		}
		receiver.advance()
	}
	g.messageCount += len(g.messages)
	g.messages, g.buffer = g.messages[:0], g.buffer[:0]
}

func (g *benchmarkGroup) tick() {
	g.now += TickInterval
	for _, host := range g.hosts {
		host.replica.Tick(g.now)
		host.advance()
	}
	g.deliverAll()
}

func newBenchmarkGroup(b *testing.B) *benchmarkGroup {
	g := &benchmarkGroup{b: b}
	for i, id := range genesisNodes {
		log := memorydisk.New()
		log.Log().Append(Bootstrap(genesisNodes, id), func(error) {})
		log.Sync()
		host := &benchmarkHost{group: g, id: id}
		var err error
		host.replica, err = New(Config{
			Self: id, Manifest: getTestKeys().manifest, FindIdentity: makeIdentityFinder(getTestKeys().identities[i]), Log: log.Log(),
			Trust: disk.TrustProven, Random: bytes.NewReader(getTestKeys().identities[i]), Host: host,
		}, 0)
		if err != nil {
			b.Fatal(err)
		}
		g.hosts = append(g.hosts, host)
	}
	for g.now < time.Second {
		g.tick()
	}
	g.messageCount, g.syncCount = 0, 0
	return g
}

// BenchmarkCommit measures the CPU time of one entry, summed over the five replicas, with the given
// number of entries in flight.
func BenchmarkCommit(b *testing.B) {
	const entriesPerTick = 32 // 100,000 entries/s over 64 shards.
	for _, inflightCount := range []int{1, 4} {
		b.Run(fmt.Sprintf("inflight=%d", inflightCount), func(b *testing.B) {
			g := newBenchmarkGroup(b)
			leader, entry := g.hosts[0], make([]byte, 400)
			first := leader.replica.GetStatus().Applied
			b.ReportAllocs()
			for i := 1; b.Loop(); i++ {
				if err := leader.replica.Propose(entry); err != nil {
					b.Fatal(err)
				}
				if leader.advance(); i%inflightCount == 0 {
					g.deliverAll()
				}
				if i%entriesPerTick == 0 {
					g.tick()
				}
			}
			g.deliverAll()
			for _, host := range g.hosts {
				if applied := host.replica.GetStatus().Applied; applied != first+uint64(b.N) {
					b.Fatalf("node %v applied index %d, expected %d", host.id, applied, first+uint64(b.N))
				}
			}
			b.ReportMetric(float64(g.messageCount)/float64(b.N), "messages/op")
			b.ReportMetric(float64(g.syncCount)/float64(b.N), "writes/op")
		})
	}
}
