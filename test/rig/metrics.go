package rig

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/driftwell/driftwell/internal/control/credentials"
)

// ClientConfig is how the operator reaches the cluster.
func (c *Cluster) ClientConfig() credentials.ClientConfig {
	c.T.Helper()
	config, err := credentials.LoadClientConfig(c.config)
	c.Must(err)
	return config
}

// Admin gets a path, such as /metrics or a profile, from one node's admin API.
func (c *Cluster) Admin(node, path string) []byte {
	c.T.Helper()
	config := c.ClientConfig()
	i := slices.IndexFunc(config.Endpoints, func(e credentials.Endpoint) bool { return string(e.Node) == node })
	if i < 0 {
		c.T.Fatalf("%s is not in %s", node, c.config)
	}
	req, err := http.NewRequestWithContext(c.T.Context(), http.MethodGet, "https://"+config.Endpoints[i].Address+path, nil)
	c.Must(err)
	req.Header.Set("Authorization", "Bearer "+config.Token)
	client := http.Client{Timeout: Patience, Transport: &http.Transport{TLSClientConfig: config.TLS(), DisableKeepAlives: true}}
	answer, err := client.Do(req)
	c.Must(err)
	defer func() { _ = answer.Body.Close() }()
	body, err := io.ReadAll(answer.Body)
	if err == nil && answer.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s of %s: %s: %s", path, node, answer.Status, body)
	}
	c.Must(err)
	return body
}

// Metrics maps each series, labels included, to its value.
type Metrics map[string]float64

// Metrics scrapes one node.
func (c *Cluster) Metrics(node string) Metrics {
	c.T.Helper()
	metrics := Metrics{}
	for line := range strings.Lines(string(c.Admin(node, "/metrics"))) {
		if at := strings.LastIndexByte(line, ' '); at > 0 && line[0] != '#' {
			value, err := strconv.ParseFloat(strings.TrimSpace(line[at:]), 64)
			c.Must(err)
			metrics[line[:at]] = value
		}
	}
	return metrics
}

// Sum adds up the series of that name, whatever their labels.
func (m Metrics) Sum(name string) (sum float64) {
	for series, value := range m {
		if before, _, _ := strings.Cut(series, "{"); before == name {
			sum += value
		}
	}
	return sum
}
