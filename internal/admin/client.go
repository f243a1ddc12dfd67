package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

const (
	// raceStagger is each endpoint's head start over the next.
	raceStagger = 50 * time.Millisecond
	// raceGrace is how long to wait for a fitter node once an unfit one answered.
	raceGrace   = time.Second
	raceTimeout = 5 * time.Second
	// maxTries is how many nodes are asked a question that is safe to repeat.
	maxTries = 3
)

// Client uses a cluster's admin API through whichever node answers best.
type Client struct {
	// OnRevoked, if set before the first call, is told of nodes that the configuration
	// does not list as revoked, and should.
	OnRevoked func([]id.Node)
	// OnInstances, if set before the first call, is told of each call about a service that has instances.
	OnInstances func(service string)

	config credentials.ClientConfig
	trust  atomic.Pointer[trust]

	burst burst
	// upgraded says, by address, whether a node ran this release when it was last asked.
	upgraded sync.Map

	surveying sync.Mutex
	surveyed  time.Time
	// heard are the nodes that answered the last survey.
	heard []id.Node
	// wasVouched is set once most nodes have answered one, after which calls may have been made.
	wasVouched bool
}

// NewClient returns a client, which connects when it is first used.
func NewClient(config credentials.ClientConfig) *Client {
	c := &Client{config: config}
	c.trust.Store(newTrust(config))
	return c
}

// Close closes the client's idle connections.
func (c *Client) Close() { c.trust.Load().http.CloseIdleConnections() }

// lostError reports a node that could not be reached, or stopped answering.
type lostError struct {
	address string
	err     error
}

func (e *lostError) Error() string { return fmt.Sprintf("lost the node at %s: %v", e.address, e.err) }

func (e *lostError) Unwrap() []error { return []error{&Error{Code: Unavailable}, e.err} }

// pick returns the first upgraded node to say that it is fit, or else the best of those
// that answer at all. Dead, paused and isolated nodes cost almost no time.
func (c *Client) pick(ctx context.Context, except []string) (string, error) {
	err := c.checkVouched(ctx)
	if err != nil {
		return "", err
	}
	race, cancel := context.WithTimeout(ctx, raceTimeout+time.Duration(len(c.config.Endpoints))*raceStagger)
	defer cancel()
	type entrant struct {
		address string
		fitness Fitness
		err     error
	}
	entrants := make(chan entrant, len(c.config.Endpoints))
	running := 0
	for _, endpoint := range c.config.Endpoints {
		if slices.Contains(except, endpoint.Address) {
			continue
		}
		delay := time.Duration(running) * raceStagger
		running++
		go func() {
			notify.Sleep(race, delay)
			fitness, err := c.askFitness(race, endpoint.Address)
			entrants <- entrant{endpoint.Address, fitness, err}
		}()
	}

	var best entrant
	var failure, refusal error
	for range running {
		switch e := <-entrants; {
		case isCode(e.err, Unauthorized):
			// By this node's clock alone, the token may have expired.
			defer time.AfterFunc(raceGrace, cancel).Stop()
			refusal = e.err
		case isBusy(e.err):
			refusal = cmp.Or(refusal, e.err)
		case e.err != nil:
			failure = cmp.Or(failure, e.err)
		case e.fitness.InTouch && e.fitness.Catalog && e.fitness.isUpgraded():
			return e.address, nil
		case best.address == "":
			defer time.AfterFunc(raceGrace, cancel).Stop()
			best = e
		case e.fitness.rank() > best.fitness.rank():
			best = e
		}
	}
	if best.address == "" && refusal != nil {
		return "", refusal
	} else if best.address == "" {
		return "", noNodeAnswers(ctx, failure)
	}
	return best.address, nil
}

func noNodeAnswers(ctx context.Context, failure error) error {
	return cmp.Or[error](ctx.Err(), errorf(Unavailable, "no node of the cluster answers; is it up? (%v)", failure))
}

// Arch returns the CPU for which the cluster needs images, or this machine's if the cluster does not say.
func (c *Client) Arch(ctx context.Context) (string, error) {
	fitness, err := ask[Fitness](ctx, c, "GET", "/v1/fitness", nil)
	return cmp.Or(fitness.Arch, runtime.GOARCH), err
}

func (f Fitness) rank() (rank int) {
	for _, merit := range []bool{f.InTouch, f.Catalog, f.isUpgraded()} {
		if rank *= 2; merit {
			rank++
		}
	}
	return rank
}

func isCode(err error, code Code) bool {
	described, ok := errors.AsType[*Error](err)
	return ok && described.Code == code
}

// IsRefusal reports whether err is about the client's token, so that waiting will not help.
func IsRefusal(err error) bool { return isCode(err, Unauthorized) || isCode(err, Forbidden) }

func isLost(err error) bool {
	_, lost := errors.AsType[*lostError](err)
	return lost
}

// ask makes a request that is safe to repeat.
func ask[T any](ctx context.Context, c *Client, method, path string, request any) (T, error) {
	return atAnyNode(ctx, c, func(address string) (T, error) { return call[T](ctx, c, address, method, path, request) })
}

// atAnyNode calls try with a node's address, and with another if that node is lost.
func atAnyNode[T any](ctx context.Context, c *Client, try func(address string) (T, error)) (T, error) {
	return atEachNode(ctx, c, isLost, try)
}

// atEachNode calls try with one node's address after another, for as long as again returns true for its error.
func atEachNode[T any](ctx context.Context, c *Client, again func(error) bool, try func(address string) (T, error)) (result T, err error) {
	var tried []string
	for len(tried) < min(maxTries, len(c.config.Endpoints)) {
		address, failure := c.pick(ctx, tried)
		if failure != nil {
			return result, cmp.Or(err, failure)
		}
		if result, err = try(address); !again(err) {
			break
		}
		tried = append(tried, address)
	}
	return result, err
}

// order makes a request that must not be repeated behind the operator's back.
func order[T any](ctx context.Context, c *Client, method, path string, request any) (T, error) {
	return atOneNode(ctx, c, func(address string) (T, error) { return call[T](ctx, c, address, method, path, request) })
}

func atOneNode[T any](ctx context.Context, c *Client, try func(address string) (T, error)) (result T, err error) {
	address, err := c.pick(ctx, nil)
	if err != nil {
		return result, err
	}
	return try(address)
}

func call[T any](ctx context.Context, c *Client, address, method, path string, request any) (result T, err error) {
	response, err := c.send(ctx, address, method, path, request)
	if err != nil {
		return result, err
	}
	defer discard(response)
	if err := json.NewDecoder(response.Body).Decode(&result); err != nil {
		return result, lost(ctx, address, err)
	}
	return result, nil
}

// follow makes a request that is answered by a stream of updates.
func follow[T any](ctx context.Context, c *Client, address, path string, request any, progress func(operator.Progress), payload ...io.Reader) (result T, err error) {
	response, err := c.send(ctx, address, "POST", path, request, payload...)
	if err != nil {
		return result, err
	}
	defer discard(response)
	for updates := json.NewDecoder(response.Body); ; {
		var u update[T]
		switch err := updates.Decode(&u); {
		case err != nil:
			return result, lost(ctx, address, err)
		case u.Error != nil:
			return result, u.Error
		case u.Result != nil:
			return *u.Result, nil
		case u.Progress != nil:
			progress(*u.Progress)
		}
	}
}

// send returns a response whose status is 200. The body is value as JSON, unless that is nil, and then any payload.
func (c *Client) send(ctx context.Context, address, method, path string, value any, payload ...io.Reader) (*http.Response, error) {
	if err := c.checkProgram(ctx, address, method, path); err != nil {
		return nil, err
	}
	var body io.Reader
	if value != nil {
		encoded, err := json.Marshal(value)
		if err != nil {
			return nil, err
		}
		body = bytes.NewReader(encoded)
	}
	for _, part := range payload {
		if body != nil {
			part = io.MultiReader(body, part)
		}
		body = part
	}
	request, err := http.NewRequestWithContext(ctx, method, "https://"+address+path, body)
	if err != nil {
		return nil, err
	}
	response, err := c.trust.Load().http.Do(withToken(request, c.config.Token))
	if err != nil {
		return nil, lost(ctx, address, err)
	}
	if service := response.Header.Get(headerInstances); service != "" && c.OnInstances != nil {
		c.OnInstances(service)
	}
	if response.StatusCode == http.StatusOK {
		return response, nil
	}
	defer discard(response)
	var refusal Error
	if json.NewDecoder(response.Body).Decode(&refusal) != nil || refusal.Code == "" {
		refusal = *errorf(Failed, "the node at %s answered %s", address, response.Status)
		refusal.lacksRoute = response.StatusCode == http.StatusNotFound
	}
	return nil, &refusal
}

// lost describes a failure of the connection, unless the caller caused it.
func lost(ctx context.Context, address string, err error) error {
	if errors.Is(ctx.Err(), context.Canceled) {
		return ctx.Err()
	}
	if request, ok := errors.AsType[*url.Error](err); ok {
		err = request.Err
	}
	return &lostError{address, err}
}

// discard closes a body whose content, or whose failure, has been dealt with.
func discard(response *http.Response) { _ = response.Body.Close() }
