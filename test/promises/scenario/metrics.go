package scenario

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
)

var indent = regexp.MustCompile(`(?m)^ +`)

// metric adds up a node's series of that name.
func (s *Stage) metric(node, name string) (sum float64) {
	config, err := os.ReadFile(s.Config())
	s.Must(err)
	trust := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "driftwell.internal"}
	trust.RootCAs.AppendCertsFromPEM(indent.ReplaceAll(config, nil))
	client := http.Client{Timeout: failoverBound, Transport: &http.Transport{TLSClientConfig: trust}}
	defer client.CloseIdleConnections()
	req, err := http.NewRequest("GET", "https://"+s.Node(node).Admin+"/metrics", nil)
	s.Must(err)
	req.Header.Set("Authorization", "Bearer "+string(tokenInConfig.FindSubmatch(config)[1]))
	resp, err := client.Do(req)
	s.Must(err)
	defer resp.Body.Close()
	for lines := bufio.NewScanner(resp.Body); lines.Scan(); {
		if line := lines.Text(); strings.HasPrefix(line, name) {
			value, _ := strconv.ParseFloat(line[strings.LastIndexByte(line, ' ')+1:], 64)
			sum += value
		}
	}
	return sum
}

// countEvents counts a service's events of one kind in the nodes' logs, which outlast their restarts.
func (s *Stage) countEvents(kind, service string) (count int) {
	event := regexp.MustCompile("event=" + kind + " service=" + service + `\b`)
	for _, node := range s.Nodes {
		log, err := os.ReadFile(node.Log)
		s.Must(err)
		count += len(event.FindAll(log, -1))
	}
	return count
}
