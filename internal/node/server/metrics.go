package server

import (
	"net/http"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/internal/core/latency"
)

// maxStatus is the greatest HTTP status that a server sends.
const maxStatus = http.StatusServiceUnavailable

type metrics struct {
	// responseCounts is indexed by route, including unknownRoute, and by status.
	responseCounts [][maxStatus + 1]atomic.Uint64
	paymentLatency latency.Histogram
}

// Metrics is a snapshot of what a server has answered to its own clients since it started.
type Metrics struct {
	// Responses has an element for each route and status that has occurred.
	Responses []ResponseCount
	// PaymentLatency covers the payment requests that were answered with 200.
	PaymentLatency latency.Snapshot
}

// ResponseCount is a counter with its labels.
type ResponseCount struct {
	// Route is a method and a path template, or "unknown".
	Route  string
	Status int
	Count  uint64
}

func (m *metrics) record(routeIndex, status int, duration time.Duration) {
	m.responseCounts[routeIndex][status].Add(1)
	if routeIndex == paymentRoute && status == http.StatusOK {
		m.paymentLatency.Record(duration)
	}
}

// GetMetrics returns the server's counters.
func (s *Server) GetMetrics() Metrics {
	var snapshot Metrics
	for routeIndex := range s.metrics.responseCounts {
		name := "unknown"
		if routeIndex != unknownRoute {
			name = routes[routeIndex].method + " " + routes[routeIndex].path
		}
		for status := range maxStatus + 1 {
			if count := s.metrics.responseCounts[routeIndex][status].Load(); count > 0 {
				snapshot.Responses = append(snapshot.Responses, ResponseCount{name, status, count})
			}
		}
	}
	snapshot.PaymentLatency = s.metrics.paymentLatency.GetSnapshot()
	return snapshot
}
