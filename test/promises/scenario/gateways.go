package scenario

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing/iotest"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
)

const home = "chain.localhost"

var (
	cacheIsUsed      = Promise{"gateways serve static and session reads from their caches", 120}
	noEarlierRelease = Promise{"a static file is never of an earlier release than the client's last write", 120}
	browsersAreNear  = Promise{"copies serve some of the browsers' session reads", 17}
	downloadIsWhole  = Promise{"a large response is whole, or a true beginning that visibly breaks off", 125}
	uploadIsWhole    = Promise{"the app gets a large request whole or not at all", 125}
	largeBodiesPass  = Promise{"some large bodies pass in each direction", 125}
)

func gatewayScenarios() []Scenario {
	live := Service{F: 1, Level: record.Session, Readers: "live", Locks: true, KeepAlive: true}
	cached, hosted, unlimited := live, live, live
	unlimited.More = map[string]any{"limits": map[string]string{"request_timeout": "10s"}}
	cached.Routes = map[string]string{"GET /cacheable": record.Session, "GET /release": "static"}
	hosted.More = map[string]any{"hosts": []string{home}}
	return []Scenario{
		{Name: "cached", About: "cached pages and static files, through failovers and deploys",
			Nodes: 4, Service: cached, Play: cachedResponses},
		{Name: "browser-sessions", About: "browsers that have only cookies change site, through failovers and deploys",
			Nodes: 4, Service: hosted, Play: browserSessions},
		{Name: "large-bodies", About: "uploads and downloads of megabytes, through failovers and deploys",
			Nodes: 4, Service: unlimited, Play: largeBodies},
	}
}

// failovers takes the primary's site away in several ways, and each time deploys before it returns.
func (s *Stage) failovers() {
	deployed := false
	for _, strike := range []func(*Stage, []string){plainly("power-off"), isolate, wakeAlone, plainly("kill")} {
		s.Wait(s.Between(2*time.Second, 3*time.Second))
		victims := s.atSitesOf(s.Primary())
		strike(s, victims)
		s.GoesOn(victims...)
		if s.Deploy() == nil { // It may fail. The rules judge what it says.
			deployed = true
		}
		s.Recover()
	}
	s.Meets(deployed, "a deploy that succeeded while a site was away")
}

func cachedResponses(s *Stage) {
	var staticHits, sessionHits atomic.Int64
	s.Murmur()
	s.Play(12, 40*ms, func(_ context.Context, c *load.Client) {
		var head http.Header
		c.Heard = func(_ *record.Attempt, h http.Header) { head = h }
		count := func(a *record.Attempt, hits *atomic.Int64) {
			if a.FromApp() && strings.Contains(head.Get("Cache-Status"), "hit") {
				hits.Add(1)
			}
		}
		var wroteAt int
		if c.Write(c.NewRequest(chain.Order{})).Saved() {
			wroteAt, _ = strconv.Atoi(head.Get(chain.HeaderRelease))
		}
		for range 4 {
			page := c.Begin(record.Read)
			page.Level = record.Session
			req := c.Request(page, "GET", "/cacheable", nil)
			req.Header.Del(chain.HeaderAttempt) // The response to an unknown header is never kept.
			count(c.Do(page, req), &sessionHits)
			if a := c.Ask("GET", "/release", nil); a.FromApp() && wroteAt > 0 {
				count(a, &staticHits)
				release, _ := strconv.Atoi(a.Body)
				s.Claim(noEarlierRelease, release >= wroteAt, "(%v) has %q after a write at %d", a, a.Body, wroteAt)
			}
		}
	})
	s.failovers()
	hits := fmt.Sprintf("%d static and %d session reads were hits", staticHits.Load(), sessionHits.Load())
	s.Logf("%s", hits)
	s.Claim(cacheIsUsed, staticHits.Load() > 0 && sessionHits.Load() > 0, "%s", hits)
}

func browserSessions(s *Stage) {
	var near atomic.Int64
	s.Murmur()
	s.Play(12, 40*ms, func(_ context.Context, c *load.Client) {
		c.Browse(home)
		if rand.N(3) == 0 {
			c.Write(c.NewRequest(chain.Order{}))
		}
		if rand.N(20) == 0 {
			c.ClearCookies()
		}
		if rand.N(10) == 0 {
			defer func(script http.Header) { c.Header = script }(c.Header)
			c.Header = http.Header{"Sec-Fetch-Site": {[]string{"none", "same-origin", "cross-site"}[rand.N(3)]},
				"Sec-Fetch-Mode": {"navigate"}, "Sec-Fetch-Dest": {"document"}}
		}
		if a := c.Read(record.Session); a.View != nil && a.ServedBy != a.Primary {
			near.Add(1)
		}
	})
	s.failovers()
	s.Logf("copies served %d of the browsers' reads", near.Load())
	s.Claim(browsersAreNear, near.Load() > 0, "the primary served all")
}

func noiseOf(name string, size int) []byte {
	noise := make([]byte, size)
	_, _ = io.ReadFull(chain.Noise(name), noise)
	return noise
}

// download fetches so many bytes, with or without a declared length, and judges what comes.
func (s *Stage) download(c *load.Client, size int, sized bool) *record.Attempt {
	a := c.Begin(record.Other)
	body := c.Fetch(a, c.Request(a, "GET", fmt.Sprintf("/download?bytes=%d&sized=%t", size, sized), nil))
	s.recorder.Add(a)
	if a.Status == http.StatusOK {
		isTrue := bytes.Equal(body, noiseOf(a.ID, len(body)))
		isWhole := len(body) == size
		s.Claim(downloadIsWhole, isTrue && (isWhole || a.Failure != ""), "(%v) has %d of %d bytes", a, len(body), size)
	}
	return a
}

// breakDownload cuts the power of the site that serves a download, before the client reads any of the body.
func (s *Stage) breakDownload(sized bool) {
	c := s.NewClient(s.Others(s.Members().Voters("primary", "backup")...)...)
	c.Patience = load.Patient
	c.Heard = func(a *record.Attempt, _ http.Header) {
		if a.Status == http.StatusOK {
			s.Strike("power-off", a.ServedBy+"-1")
		}
	}
	a := s.download(c, 200<<20, sized)
	brokeOff := a.Status == http.StatusOK && a.Failure != ""
	s.Meets(brokeOff, fmt.Sprintf("a download that broke off, with sized=%t", sized))
	s.Recover()
}

func largeBodies(s *Stage) {
	var downloads, broken, uploads atomic.Int64
	s.Murmur()
	s.Play(3, 50*ms, load.Patiently(func(_ context.Context, c *load.Client) {
		size := []int{2 << 20, 12 << 20, 12 << 20, 70 << 20}[rand.N(4)] // The last is too large to be buffered.
		switch a := s.download(c, size, rand.N(2) == 0); {
		case a.Status != http.StatusOK:
		case a.Failure == "":
			downloads.Add(1)
		default:
			broken.Add(1)
		}
	}))
	s.Play(2, 200*ms, load.Patiently(func(_ context.Context, c *load.Client) {
		var sum string
		c.Heard = func(_ *record.Attempt, h http.Header) { sum = h.Get(chain.HeaderSum) }
		r := c.NewRequest(chain.Order{})
		r.Path, r.Padding = "/upload", hex.EncodeToString(noiseOf(r.Write, []int{3 << 20, 3 << 20, 20 << 20}[rand.N(3)]))
		if a := c.Write(r); a.FromApp() {
			uploads.Add(1)
			s.Claim(uploadIsWhole, sum == chain.Sum(r.Padding), "(%v) has the sum %q", a, sum)
		}
	}))
	s.Play(1, 500*ms, func(_ context.Context, c *load.Client) {
		a := c.Begin(record.Other)
		body := []byte(`{"Write": "broken", "Padding": "` + strings.Repeat("x", 1+rand.N(12<<20)))
		req := c.Request(a, "POST", "/upload", nil)
		req.Body = io.NopCloser(io.MultiReader(bytes.NewReader(body), iotest.ErrReader(io.ErrUnexpectedEOF)))
		req.ContentLength = []int64{-1, int64(len(body)) + 2}[rand.N(2)]
		c.Fetch(a, req)
	})
	s.failovers()
	s.breakDownload(true)
	s.breakDownload(false)
	passed := fmt.Sprintf("%d uploads, %d whole downloads, %d broken off", uploads.Load(), downloads.Load(), broken.Load())
	s.Logf("%s", passed)
	s.Claim(largeBodiesPass, uploads.Load() > 0 && downloads.Load() > 0, "%s", passed)
}
