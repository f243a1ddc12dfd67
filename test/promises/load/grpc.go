package load

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/driftwell/driftwell/test/promises/grpc"
	"github.com/driftwell/driftwell/test/promises/record"
)

// call is one gRPC call.
type call struct {
	node     string
	requests *io.PipeWriter
	// response waits for the head, which the app sends with its first reply.
	response func() (*http.Response, error)
}

// Caller writes and reads by gRPC, at the nodes' HTTPS addresses. A call has one message, or many in both directions.
// Each reply must show every earlier write, so its reads are recorded as linearizable. After a call it reads at the
// level over plain HTTP, in the same session.
func Caller(addresses map[string]string, trust *tls.Config, level string) Role {
	transport := &http.Transport{TLSClientConfig: trust, ForceAttemptHTTP2: true,
		HTTP2: &http.HTTP2Config{SendPingTimeout: streamLife, PingTimeout: streamLife}}
	return func(ctx context.Context, c *Client) {
		ctx, cancel := context.WithTimeout(ctx, streamLife)
		defer cancel()
		body, requests := io.Pipe()
		context.AfterFunc(ctx, func() { _ = body.Close() })
		call := call{node: c.node(), requests: requests}
		req, err := http.NewRequestWithContext(ctx, "POST", "https://"+addresses[call.node]+grpc.Path, body)
		if err != nil {
			panic(err)
		}
		req.Host, req.Header = c.host(), http.Header{"Content-Type": {grpc.ContentType}, "Te": {"trailers"}}
		if c.token != "" {
			req.Header.Set("Driftwell-Session", c.token)
		}
		call.response = sync.OnceValues(func() (*http.Response, error) { return transport.RoundTrip(req) })
		for left := oneOf(1, 1, 1, 30); left > 0 && c.sendOn(ctx, call, left == 1); left-- {
			time.Sleep(20 * time.Millisecond)
		}
		c.Read(level)
	}
}

// sendOn sends one message, and reports whether it got a reply.
func (c *Client) sendOn(ctx context.Context, call call, isLast bool) bool {
	a := c.Begin(record.Call)
	defer c.crowd.recorder.Add(a)
	a.Node = call.node
	if oneIn(2) {
		a.Kind, a.Level = record.Read, record.Linearizable
	} else {
		a.Write = c.crowd.newName("w")
	}
	go func() { // The pipe takes nothing until the call has begun.
		if grpc.Write(call.requests, []byte(a.ID+" "+a.Write)) == nil && isLast {
			_ = call.requests.Close()
		}
	}()
	resp, err := call.response()
	if err == nil {
		c.token = cmp.Or(resp.Header.Get("Driftwell-Session"), c.token)
		err = readReply(a, resp, isLast)
	}
	if err != nil && ctx.Err() != nil {
		a.Failure = record.ClientLeft
	} else if err != nil {
		a.Failure = lastClause(err)
	}
	return a.View != nil
}

// readReply fills in an attempt with its reply, and with the call's end if that comes next.
func readReply(a *record.Attempt, resp *http.Response, isLast bool) error {
	reply, err := grpc.Read(resp.Body)
	if err == nil {
		answers, view, _ := strings.Cut(string(reply), " ")
		a.Answers, a.View = answers, lastView(view)
		if !isLast {
			return nil
		}
		_, err = grpc.Read(resp.Body)
	}
	if !errors.Is(err, io.EOF) {
		return cmp.Or(err, errors.New("a second reply"))
	}
	field := func(name string) string { return cmp.Or(resp.Trailer.Get(name), resp.Header.Get(name)) }
	a.CallStatus, a.Code = cmp.Or(field(grpc.HeaderStatus), record.NoStatus), field("Driftwell-Error")
	return nil
}
