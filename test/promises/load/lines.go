package load

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/driftwell/driftwell/test/promises/record"
)

// Dialer writes and reads on a TCP connection to one of the addresses.
// Its reads are recorded at the level that the port's hold promises.
func Dialer(addresses []string, level string) Role {
	return func(ctx context.Context, c *Client) {
		ctx, cancel := context.WithTimeout(ctx, streamLife)
		defer cancel()
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", oneOf(addresses...))
		if err != nil {
			return
		}
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		for replies := bufio.NewReader(conn); c.exchange(ctx, conn, replies, level); {
			time.Sleep(20 * time.Millisecond)
		}
	}
}

// exchange sends one line, and reports whether it got a reply.
func (c *Client) exchange(ctx context.Context, conn net.Conn, replies *bufio.Reader, level string) bool {
	a := c.Begin(record.Line)
	defer c.crowd.recorder.Add(a)
	a.Node, a.OnPort = conn.RemoteAddr().String(), true
	if oneIn(2) {
		a.Kind, a.Level = record.Read, level
	} else {
		a.Write = c.crowd.newName("w")
	}
	// The kernel reports a reset only once, so a read after a failed write would see a clean end.
	_, err := fmt.Fprintf(conn, "%s %s\n", a.ID, a.Write)
	var reply string
	if err == nil {
		reply, err = replies.ReadString('\n')
	}
	switch {
	case err == nil:
		a.Answers, reply, _ = strings.Cut(reply, " ")
		a.View = lastView(reply)
	case ctx.Err() != nil:
		a.Failure = record.ClientLeft
	default:
		a.Failure = lastClause(err)
	}
	return a.View != nil
}
