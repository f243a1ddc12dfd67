package load

import (
	"maps"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"sync"
)

const (
	sessionHeader = "Driftwell-Session"
	// clientsPerSite take turns. More are made whenever all of them are busy.
	clientsPerSite = 100
)

// A client is one session. It belongs to the request that it is making.
type client struct {
	id    uint32
	token string
	jar   *cookiejar.Jar // If it keeps cookies, it ignores the header.
	// origin is the one name under which it knows the service, at whatever site.
	origin *url.URL
	// isBrowser is set if it also sends a browser's headers. hasPage is set once it has made its first request.
	isBrowser, hasPage bool
}

// browserFields are the same on all of a browser's requests.
var browserFields = http.Header{
	"User-Agent": {
		"Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/156.0.0.0 Safari/537.36",
	},
	"Accept":             {"*/*"},
	"Accept-Encoding":    {"gzip, deflate, br, zstd"},
	"Accept-Language":    {"en-GB,en;q=0.9"},
	"Sec-Ch-Ua":          {`"Chromium";v="156", "Not:A-Brand";v="24"`},
	"Sec-Ch-Ua-Mobile":   {"?0"},
	"Sec-Ch-Ua-Platform": {`"Linux"`},
	"Sec-Fetch-Site":     {"same-origin"},
	"Sec-Fetch-Mode":     {"cors"},
	"Sec-Fetch-Dest":     {"empty"},
}

// presentBrowser makes the first request an arrival from elsewhere, and the others those of the page's script.
func (c *client) presentBrowser(header http.Header) {
	maps.Copy(header, browserFields)
	if c.hasPage {
		header.Set("Referer", c.origin.String())
	} else {
		header.Set("Sec-Fetch-Site", "none")
		header.Set("Sec-Fetch-Mode", "navigate")
		header.Set("Sec-Fetch-Dest", "document")
		header.Set("Upgrade-Insecure-Requests", "1")
	}
	c.hasPage = true
}

func isBrowsers(header http.Header) bool { return header["Sec-Fetch-Site"] != nil }

// hostFor returns the host for a request with these headers.
func (r *Run) hostFor(header http.Header) string {
	if isBrowsers(header) {
		return r.config.Home
	}
	return r.config.Host
}

func (c *client) present(header http.Header) {
	if c.isBrowser {
		c.presentBrowser(header)
	}
	if c.jar != nil {
		req := http.Request{Header: header}
		for _, cookie := range c.jar.Cookies(c.origin) {
			req.AddCookie(cookie)
		}
	} else if c.token != "" {
		header.Set(sessionHeader, c.token)
	}
}

// adopt takes the token of any answer, since even an error's must cover the one sent.
func (c *client) adopt(header http.Header) {
	if token := header.Get(sessionHeader); token != "" {
		c.token = token
	}
	if c.jar != nil {
		c.jar.SetCookies(c.origin, (&http.Response{Header: header}).Cookies())
	}
}

// A site is a place where requests arise.
type site struct {
	name     string
	gateways []*gateway

	mu   sync.Mutex
	idle []*client
}

// take returns the client that has been idle for longest, or nil if the site
// should have another.
func (s *site) take() *client {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.idle) < clientsPerSite {
		return nil
	}
	c := s.idle[0]
	s.idle = s.idle[1:]
	return c
}

func (s *site) put(c *client) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.idle = append(s.idle, c)
}
