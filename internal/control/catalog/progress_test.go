package catalog_test

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/controltest"
)

// trickle passes on chunkBytes at each tick, and reports whether the connection has lasted for so many.
func trickle(to io.Writer, from net.Conn, ticks int) bool {
	const chunkBytes = 2 << 10
	tick := time.Tick(100 * time.Millisecond)
	for chunk := make([]byte, chunkBytes); ticks > 0; ticks-- {
		<-tick
		n, err := from.Read(chunk)
		if _, failure := to.Write(chunk[:n]); err != nil || failure != nil {
			return false
		}
	}
	return true
}

func TestANodeReadsTheCatalogOverALinkThatNeedsOverHalfAMinuteForAPage(t *testing.T) {
	t.Parallel()
	const tries = 3 // On a busy machine, a handshake over such a link can time out.
	cluster := controltest.NewCluster(t, 1)
	a, _ := follow(t, cluster.Config(node("a")))
	for i := range 8 {
		large := declare(fmt.Sprint("s", i))
		large.Env = map[string]string{"TEXT": strings.Repeat("x", 100<<10)}
		deploy(t, a, large)
	}

	lasted := make(chan bool, tries)
	config := cluster.Config(node("b"))
	config.Endpoints = []string{relay(t, cluster.Members[0].Listen, func(client, server net.Conn) {
		defer client.Close()
		go func() { _, _ = io.Copy(server, client); _ = server.Close() }()
		select {
		case lasted <- trickle(client, server, 350):
		default:
		}
		_, _ = io.Copy(client, server)
	})}
	b, _ := follow(t, config)
	for range tries {
		if <-lasted {
			await(t, "the mirror has read all records", b.Loaded)
			return
		}
	}
	t.Errorf("the node gave up %d readings that were making progress", tries)
}
