package relay

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// addMetrics serves GET /metrics on mux. The function that it returns adds an endpoint whose responses are counted and timed.
// No metric asks an RPC server, so a scrape also works during its outage.
func (r *Relay) addMetrics(mux *http.ServeMux) (addEndpoint func(pattern string, handler http.HandlerFunc)) {
	registry := prometheus.NewRegistry()
	durations := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "cuvane_relay_request_duration_seconds", Help: "Time to answer a request.", Buckets: prometheus.ExponentialBuckets(0.002, 2, 15),
	}, []string{"route", "code"})
	registry.MustRegister(durations, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	for chain, q := range r.queues {
		addGauge := func(name, help string, getValue func() float64) {
			options := prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: prometheus.Labels{"chain": chain.String()}}
			registry.MustRegister(prometheus.NewGaugeFunc(options, func() float64 {
				q.mutex.Lock()
				defer q.mutex.Unlock()
				return getValue()
			}))
		}
		addGauge("cuvane_relay_open_deliveries", "Payments that were accepted and have not settled.", func() float64 { return float64(len(q.deliveries)) })
		addGauge("cuvane_relay_reserved_fees", "The gas that open deliveries may use, in the unit of gas_balance.", func() float64 { return float64(q.reservedFees) })
		addGauge("cuvane_relay_outage", "Whether no payment can be sent, so that preflights fail.", func() float64 {
			if q.outage.checkOutage() != nil {
				return 1
			}
			return 0
		})
	}
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	return func(pattern string, handler http.HandlerFunc) {
		mux.Handle(pattern, promhttp.InstrumentHandlerDuration(durations.MustCurryWith(prometheus.Labels{"route": pattern}), handler))
	}
}
