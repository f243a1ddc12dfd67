package load

import (
	"context"
	"math/rand/v2"
	"net/http/cookiejar"
	"sync"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/record"
)

func oneIn(n int) bool { return rand.N(n) == 0 }

func oneOf[T any](values ...T) T { return values[rand.N(len(values))] }

func noise(size int) string {
	text := make([]byte, size)
	for i := range text {
		text[i] = 'a' + rand.N[byte](26)
	}
	return string(text)
}

// Reader reads at one of the levels.
func Reader(levels ...string) Role {
	return func(_ context.Context, c *Client) { c.Read(oneOf(levels...)) }
}

// Meddler makes a read that changes the files of the container in which it runs.
func Meddler(_ context.Context, c *Client) {
	c.ReadPath(record.Eventual, "/read/eventual?effect="+oneOf("now", "later"))
}

// Writer makes a write like one of the orders, and then reads at the level.
func Writer(level string, orders ...chain.Order) Role {
	return func(_ context.Context, c *Client) {
		c.Write(c.NewRequest(oneOf(orders...)))
		c.Read(level)
	}
}

// Uploader makes a write that puts 200 KiB on every disk.
func Uploader(_ context.Context, c *Client) {
	c.Write(c.NewRequest(chain.Order{Padding: noise(200 << 10)}))
}

// Patiently makes a role wait for each answer for as long as Driftwell may take.
func Patiently(role Role) Role {
	return func(ctx context.Context, c *Client) {
		c.Patience = Patient
		role(ctx, c)
	}
}

// Awkward writes in all the ways that strain the IDs of requests, and then reads at the level.
func Awkward(level string) Role {
	return func(_ context.Context, c *Client) {
		r := c.NewRequest(oneOf(chain.Order{}, chain.Order{PauseMillis: 15}, chain.Order{Shape: chain.Failing}))
		if oneIn(30) {
			r.Padding = noise(300 << 10)
		}
		switch rand.N(6) {
		case 0: // no key
			r.Keyless = true
			c.Write(r)
		case 1: // hangs up, and tries elsewhere
			c.Patience = time.Millisecond + rand.N(Hasty)
			c.Send(r)
			c.Patience = Impatient
			c.Write(r)
		case 2: // two at once
			var wg sync.WaitGroup
			wg.Add(1)
			go func() { defer wg.Done(); c.crowd.once(func(twin *Client) { twin.Send(r) }) }()
			c.Write(r)
			wg.Wait()
		case 3: // an earlier write again
			if old := c.crowd.anySettled(); old != nil {
				c.Send(old)
			}
		case 4: // somebody else's key
			if old := c.crowd.anySettled(); old != nil {
				c.send(record.Theft, old, c.crowd.newName("thief"))
			}
		default:
			c.Write(r)
		}
		c.Read(level)
	}
}

// once calls f with a client that is not used again.
func (w *Crowd) once(f func(*Client)) {
	c := w.NewClient()
	defer c.http.CloseIdleConnections()
	f(c)
}

// Queuer makes a write like the order on a route with `queue: always` or `queue: fallback`, and sometimes asks after it.
func Queuer(order chain.Order, when ...string) Role {
	return func(_ context.Context, c *Client) {
		c.Patience = 4 * time.Second // a fallback takes two
		r := c.NewRequest(order)
		r.Path = "/queue/" + oneOf(when...)
		a := c.Write(r)
		if !a.Queued {
			return
		}
		switch rand.N(10) {
		case 0:
			c.Send(r)
		case 1:
			c.lookUp(record.Lookup, r, a.Location, r.caller)
		case 2:
			c.lookUp(record.Theft, r, a.Location, c.crowd.newName("thief"))
		}
	}
}

// Browser keeps its session, and a cookie that each read refreshes, in a jar. It makes a write,
// reads, and sends the write again as if the answer had been lost. Its Authorization never changes.
func Browser(_ context.Context, c *Client) {
	if c.http.Jar == nil {
		c.http.Jar, _ = cookiejar.New(nil)
	}
	c.Patience = Patient
	r := c.NewRequest(chain.Order{})
	c.Send(r)
	c.Read(record.Session)
	c.Send(r)
}
