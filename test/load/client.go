package load

import (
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
	jar   *cookiejar.Jar // a browser's; it then ignores the header
}

// jarURL is the one name under which a browser knows the service, at whatever site.
var jarURL = &url.URL{Scheme: "http", Host: "market.example", Path: "/"}

func (c *client) present(header http.Header) {
	if c.jar != nil {
		req := http.Request{Header: header}
		for _, cookie := range c.jar.Cookies(jarURL) {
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
		c.jar.SetCookies(jarURL, (&http.Response{Header: header}).Cookies())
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
