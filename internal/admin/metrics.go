package admin

import (
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"
)

// metrics gives a tenant only the samples whose label "service" is one of its own.
func (s *Server) metrics(w http.ResponseWriter, r *http.Request) {
	caller := callerOf(r.Context())
	owned := func(label *dto.LabelPair) bool {
		return label.GetName() == "service" && s.owns(caller, label.GetValue())
	}
	visible := prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) {
		families, err := s.Metrics.Gather()
		if caller.Operator {
			return families, err
		}
		return slices.DeleteFunc(families, func(family *dto.MetricFamily) bool {
			family.Metric = slices.DeleteFunc(family.Metric, func(m *dto.Metric) bool { return !slices.ContainsFunc(m.GetLabel(), owned) })
			return len(family.Metric) == 0
		}), nil // an error might name another's service
	})
	promhttp.HandlerFor(visible, promhttp.HandlerOpts{ErrorHandling: promhttp.ContinueOnError}).ServeHTTP(w, r)
}
