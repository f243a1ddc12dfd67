package admin

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer/pki"
)

// A revoked machine still has a valid certificate, and will not admit to being revoked. So before a client calls any
// node, it asks its endpoints for the revocations that they know. One machine's word shows nothing, so the client
// goes on only once most of them have answered, and at least two. It needs fewer if the user names nodes to trust, or
// the authority's own record is at hand.
const (
	// surveySize is how many nodes it then hears, or a majority of its endpoints if that is less.
	surveySize = 3
	// surveyGrace is how long it waits for the others once one has answered.
	surveyGrace = 2 * time.Second
	// surveyLifetime is how long a client that keeps running goes by the result.
	surveyLifetime = 30 * time.Second

	maxRevocationsBytes = 4 << 20
)

// trust is a list of revoked nodes, and connections that lead to none of them.
type trust struct {
	revoked []id.Node
	http    *http.Client
}

func newTrust(config credentials.ClientConfig) *trust {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	// A redirect could lead a token, or a survey, away from the connection that was checked.
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &trust{config.Revoked, &http.Client{CheckRedirect: stay, Transport: &http.Transport{
		DialContext:         (&net.Dialer{Timeout: raceTimeout}).DialContext,
		TLSClientConfig:     config.TLS(),
		TLSHandshakeTimeout: raceTimeout,
		Protocols:           &protocols,
		HTTP2:               keepAlive(),
		IdleConnTimeout:     time.Minute,
	}}}
}

// withToken has a request prove its token to whichever connection it gets. A plain token can only be sent.
// Nothing that a node says changes which, since a revoked one would say it too.
func withToken(request *http.Request, token string) *http.Request {
	if !pki.IsProvable(token) {
		request.Header.Set("Authorization", "Bearer "+token)
		return request
	}
	return request.WithContext(httptrace.WithClientTrace(request.Context(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		if conn, ok := info.Conn.(*tls.Conn); ok {
			proof, _ := pki.Prove(token, new(conn.ConnectionState())) // without one, the node refuses
			request.Header.Set(headerProof, proof)
		}
	}}))
}

// checkVouched comes before every call. It fails unless revoked machines can be ruled out.
func (c *Client) checkVouched(ctx context.Context) error {
	return c.surveyRevocations(ctx, c.needsMost())
}

// checkVouchedForSecrets comes before a call that carries secrets. For those, the authority's record is not enough
// while there are other nodes to ask.
func (c *Client) checkVouchedForSecrets(ctx context.Context) error {
	hasOthers := len(c.config.Endpoints) > 1 && len(c.config.Trusted) == 0
	return c.surveyRevocations(ctx, hasOthers || c.needsMost())
}

func (c *Client) needsMost() bool { return len(c.config.Trusted) == 0 && !c.config.KnowsRevocations }

// Revoked returns the machines that have been revoked. It fails if there may be more.
func (c *Client) Revoked(ctx context.Context) ([]id.Node, error) {
	err := c.checkVouched(ctx)
	if !c.needsMost() { // The nodes need not be up.
		err = ctx.Err()
	}
	return c.trust.Load().revoked, err
}

// surveyRevocations brings the client's list of revoked nodes up to date.
func (c *Client) surveyRevocations(ctx context.Context, needsMost bool) error {
	c.surveying.Lock()
	defer c.surveying.Unlock()
	known, endpoints := c.trust.Load(), c.config.Endpoints
	if time.Since(c.surveyed) < surveyLifetime && (!needsMost || areMost(c.heard, endpoints, known.revoked)) {
		return nil
	}
	if err := c.checkStillAlone(ctx); err != nil {
		return err
	}
	heard, news, err := c.surveyAll(ctx, known, needsMost)
	if err != nil {
		return err
	}
	config := c.config
	config.Revoked = slices.Concat(known.revoked, news)
	c.surveyed, c.heard = time.Now(), heard
	if len(news) > 0 {
		c.trust.Store(newTrust(config))
		known.http.CloseIdleConnections()
		if c.OnRevoked != nil {
			c.OnRevoked(news)
		}
	}
	if needsMost && !areMost(heard, endpoints, config.Revoked) {
		return unvouched(heard, endpoints, c.wasVouched)
	}
	c.wasVouched = c.wasVouched || needsMost
	return nil
}

// surveyAll also asks the nodes that the user has not named to trust, since they may know that a trusted one is
// revoked. That takes no trust: they are sent no token, and the authority has signed each revocation.
func (c *Client) surveyAll(ctx context.Context, known *trust, needsMost bool) (heard, news []id.Node, err error) {
	if len(c.config.Trusted) > 0 {
		anyNode := c.config
		anyNode.Trusted, anyNode.Revoked = nil, known.revoked
		known = newTrust(anyNode)
		defer known.http.CloseIdleConnections()
	}
	return known.survey(ctx, c.config.Endpoints, needsMost)
}

func unvouched(heard []id.Node, endpoints []credentials.Endpoint, hasBegun bool) error {
	if hasBegun {
		return errorf(Unavailable, "this command has stopped, and what it had sent may still take effect: of the %d "+
			"nodes in its configuration only %v still answer, which is too few to rule out a machine that has been "+
			"revoked. Try again, or add --trust NODE for a node that you know to be yours", len(endpoints), heard)
	}
	if len(endpoints) == 1 {
		return errorf(Unavailable, "this command was not sent: its configuration lists only the node %s, and no other "+
			"can say whether that machine has been revoked. Add more nodes to `endpoints`. If you know it to be yours, "+
			"add --trust %[1]s, or put `trusted: [%[1]s]` in the file", heard[0])
	}
	return errorf(Unavailable, "this command was not sent: of the %d nodes in its configuration only %v answer, "+
		"which is too few to rule out a machine that has been revoked. Try again, or add --trust NODE for a node that "+
		"you know to be yours", len(endpoints), heard)
}

// areMost reports whether the nodes that were heard are a majority of the endpoints, and at least two,
// leaving out the revoked.
func areMost(heard []id.Node, endpoints []credentials.Endpoint, revoked []id.Node) bool {
	listed, unnamed := map[id.Node]bool{}, 0
	for _, endpoint := range endpoints {
		if endpoint.Node == "" {
			unnamed++
		} else if !slices.Contains(revoked, endpoint.Node) {
			listed[endpoint.Node] = true
		}
	}
	// Machines that were revoked long ago could answer at any address, so a stranger counts only for one without a name.
	named, strangers := 0, 0
	for _, node := range heard {
		if listed[node] {
			named++
		} else if !slices.Contains(revoked, node) {
			strangers++
		}
	}
	return named+min(strangers, unnamed) > max(1, (len(listed)+unnamed)/2)
}

// survey returns the nodes that have answered, and the revoked nodes that t does not list.
func (t *trust) survey(
	ctx context.Context, endpoints []credentials.Endpoint, needsMost bool,
) (heard, news []id.Node, failure error) {
	race, cancel := context.WithTimeout(ctx, raceTimeout+time.Duration(len(endpoints))*raceStagger)
	defer cancel()
	reports := make(chan report, len(endpoints))
	for i, endpoint := range endpoints {
		go func() {
			if !needsMost {
				notify.Sleep(race, time.Duration(i/surveySize)*raceStagger)
			}
			reports <- t.askRevocations(race, endpoint.Address)
		}()
	}
	for range endpoints {
		r := <-reports
		if r.err != nil {
			failure = cmp.Or(failure, r.err)
			continue
		}
		if len(heard) == 0 && !needsMost {
			defer time.AfterFunc(surveyGrace, cancel).Stop()
		}
		if news = append(news, r.revoked...); !slices.Contains(heard, r.from) {
			heard = append(heard, r.from)
		}
		enough := len(heard) >= min(surveySize, len(endpoints)/2+1)
		if needsMost {
			enough = areMost(heard, endpoints, slices.Concat(t.revoked, news))
		}
		if enough {
			break
		}
	}
	if len(heard) == 0 || ctx.Err() != nil {
		return nil, nil, noNodeAnswers(ctx, failure)
	}
	slices.Sort(news)
	return heard, slices.Compact(news), nil
}

// report is one node's answer to a survey.
type report struct {
	from    id.Node
	revoked []id.Node
	// loneKey is from [provenLoneKey].
	loneKey string
	err     error
}

func (t *trust) askRevocations(ctx context.Context, address string) report {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+"/v1/revocations", nil)
	if err != nil {
		return report{err: err}
	}
	response, err := t.http.Do(request)
	if err != nil {
		return report{err: lost(ctx, address, err)}
	}
	defer discard(response)
	var revocations []pki.Revocation
	if response.StatusCode == http.StatusOK { // Any other status says no more than an empty list would.
		if err := json.NewDecoder(io.LimitReader(response.Body, maxRevocationsBytes)).Decode(&revocations); err != nil {
			return report{err: lost(ctx, address, err)}
		}
	}
	chain := response.TLS.VerifiedChains[0]
	r := report{from: id.Node(pki.Remote(*response.TLS).Name), loneKey: provenLoneKey(response)}
	for _, revocation := range revocations {
		if node := id.Node(revocation.Name); !slices.Contains(t.revoked, node) && revocation.SignedBy(chain[len(chain)-1]) {
			r.revoked = append(r.revoked, node)
		}
	}
	return r
}
