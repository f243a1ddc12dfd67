package scenario

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"

	"github.com/driftwell/driftwell/test/promises/cluster"
	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
)

var (
	recordHasNoSecret = Promise{"the record of requests has no header, body, query value or token in a path", 308}
	recordKeepsSites  = Promise{"a gateway outside the spec's sites records no path", 308}
	recordIsPrivate   = Promise{"a tenant is shown no other's requests", 309}
	recordIsErased    = Promise{"a deleted service's requests are erased", 309}
)

func requestRecordScenarios() []Scenario {
	confined := Service{F: 1, Level: record.Session, Readers: "live", Locks: true, Tenant: "ada",
		More: map[string]any{"sites": []string{"a", "b", "c"}}}
	return []Scenario{{Name: "request-record", Nodes: 5, Service: confined, Play: requestRecord,
		About: "requests with secrets fail amid faults, and a neighbour is deleted and deployed again while nodes are away"}}
}

// recorded lists the nodes' files of requests that have the text.
func (s *Stage) recorded(text string, nodes ...string) (paths []string) {
	for _, node := range nodes {
		paths = append(paths, cluster.Holding(filepath.Join(s.Node(node).Dir, "requests"), text)...)
	}
	return paths
}

func requestRecord(s *Stage) {
	const page = "confined-page"
	secret := "k7" + rand.Text()
	s.Murmur()
	s.Play(5, 50*ms, func(_ context.Context, c *load.Client) {
		c.Header = http.Header{"Authorization": {"Bearer " + secret}, "Cookie": {"login=" + secret}, "X-Api-Key": {secret},
			"Referer": {"http://chain/" + secret}, "User-Agent": {secret}}
		a := c.Begin(record.Other)
		path := fmt.Sprintf(pick([]string{"/%s/%s", "/%s?token=%s", "/%s?%s", "/%s;id=%s", "/%s/%s.pdf"}), page, secret)
		req := c.Request(a, pick([]string{"GET", "POST", secret}), path, []byte(secret))
		if pick([]bool{true, false}) { // so that it fails at once
			req.Header.Set("Driftwell-Session", secret)
		}
		c.Fetch(a, req)
	})
	s.failovers()
	shown := s.Run("requests", serviceName, "--since", "1h", "--json").Stdout
	s.Meets(strings.Contains(shown, page) && len(s.recorded(page, "a-1", "b-1", "c-1")) > 0, "a request in the record")
	at := strings.Index(shown, secret)
	s.Claim(recordHasNoSecret, at < 0, "`requests` shows %s", shown[max(0, at-200):at+1])
	holding := s.recorded(secret, s.Names()...)
	s.Claim(recordHasNoSecret, holding == nil, "it is in %v", holding)
	holding = s.recorded(page, "d-1", "e-1")
	s.Claim(recordKeepsSites, holding == nil, "it is in %v", holding)
	s.deleteRecord()
}

// deleteRecord deletes a service and deploys another of its name, while one gateway is off and one cut off.
func (s *Stage) deleteRecord() {
	const name, page = "bob", "private-page"
	s.Service.More = nil // These services may use every site.
	asBob, asEve := s.tenant(name), s.tenant("eve")
	isHidden := func(service, text string) {
		result := s.Run("requests", service, "--since", "1h", "--json", asEve)
		s.Claim(recordIsPrivate, !strings.Contains(result.Stdout+result.Stderr, text), "%.600s", result.Stdout)
	}
	fail := func() {
		for _, node := range s.Names() {
			c := s.NewClient(node)
			a := c.Begin(record.Other)
			req := c.Request(a, "GET", "/"+page, nil)
			req.Host = name
			req.Header.Set("Driftwell-Session", "forged")
			c.Fetch(a, req)
		}
	}
	s.Must(s.Poll(recoveryBound, func() error {
		fail()
		if len(s.recorded(page, "d-1")) == 0 || len(s.recorded(page, "e-1")) == 0 {
			return errNoControl
		}
		return nil
	}))
	isHidden(serviceName, `"route"`)
	isHidden(name, page)

	s.Strike("power-off", "d-1")
	s.cutOff("e-1")
	s.Must(s.Operate("delete", name, "--yes", "--force", asBob))
	s.Must(s.Poll(recoveryBound, func() error {
		_ = s.Operate("deploy", s.specFile(map[string]any{"name": name}), asBob) // It may name the absent nodes.
		return s.Run("status", name, asBob).Err()
	}))
	s.Heal()
	s.Await(recordIsErased, 2*redundancyBound, func() error {
		isHidden(name, page)
		if holding := s.recorded(page, s.Names()...); holding != nil {
			return fmt.Errorf("they are in %v", holding)
		}
		return nil
	})
}
