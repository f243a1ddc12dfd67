package e2e_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/rig"
)

// jotters add notes and count them, and reconnect as a pool would. Each reply
// is how many notes there are, so none may be below one that came before its line was sent.
type jotters struct {
	c             *rig.Cluster
	highest, sent atomic.Int64
}

func (j *jotters) run(ctx context.Context, address, line string) {
	for ctx.Err() == nil {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			j.c.T.Errorf("the proxy has ended: %v", err)
			return
		}
		stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
		for client := newJotterClient(j.c, conn); j.turn(client, line); {
		}
		stop()
	}
}

func (j *jotters) turn(client jotterClient, line string) (answered bool) {
	least := j.highest.Load()
	if line == "add" {
		j.sent.Add(1)
		least++
	}
	reply, err := client.say(line)
	if err != nil {
		return false
	}
	count, _ := strconv.ParseInt(reply, 10, 64)
	if most := j.sent.Load(); count < least || count > most {
		j.c.T.Errorf("%s gave %q, though there must be from %d to %d notes", line, reply, least, most)
	}
	for seen := j.highest.Load(); count > seen && !j.highest.CompareAndSwap(seen, count); {
		seen = j.highest.Load()
	}
	return true
}

func (j *jotters) awaitMore() {
	goal := j.sent.Load() + 30
	j.c.Eventually("more notes", func() error {
		if count := j.highest.Load(); count < goal {
			return fmt.Errorf("there are %d of %d", count, goal)
		}
		return nil
	})
}

func TestAProxiedPortShowsNothingThatIsLaterLost(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(10*time.Millisecond, "london", "newyork", "tokyo"))
	owner, stranger := c.Tenant("owner"), c.Tenant("stranger")
	service := owner.Deploy(jotterSpec("notes"), "--primary", "london")
	if _, err := stranger.Try("proxy", "notes", "lines"); err == nil {
		t.Error("another tenant was given a proxy")
	}
	if _, err := owner.Try("proxy", "notes", "typo"); err == nil {
		t.Error("a port that does not exist was given a proxy")
	}
	address := owner.Proxy("notes", "lines")

	c.Eventually("an echo", func() error {
		client, sent := dialJotter(c, address), testkit.Noise(8<<20)
		go func() {
			_, _ = client.Write(append([]byte("echo\n"), sent...))
			_ = client.Conn.(*net.TCPConn).CloseWrite()
		}()
		got, err := io.ReadAll(client.replies)
		if err == nil && !bytes.Equal(got, append(sent[:len(sent):len(sent)], "bye"...)) {
			t.Fatalf("%d bytes were sent, and %d others came back with a clean end", len(sent), len(got))
		}
		return err
	})

	// This client never reads, and must hold up neither the others nor a move.
	testkit.Must(fmt.Fprintln(dialJotter(c, address), "dump", 1<<40))
	clients, running := &jotters{c: c}, new(sync.WaitGroup)
	ctx, stop := context.WithCancel(t.Context())
	defer func() { stop(); running.Wait() }()
	for _, line := range []string{"add", "add", "add", "count"} {
		running.Go(func() { clients.run(ctx, address, line) })
	}
	clients.awaitMore()
	owner.Run("move", "notes", "--primary", "newyork")
	clients.awaitMore()

	c.Must(c.Isolate(t.Context(), service.Primary(), false))
	clients.awaitMore()
	c.Must(c.Heal(t.Context()))
	service.AwaitRedundant()

	c.Must(c.PowerOff(t.Context(), c.Nodes()[0].Name)) // which the proxy prefers
	clients.awaitMore()
	service.Await("open connections", func(s status.Service) bool { return s.Connections > 0 })
}
