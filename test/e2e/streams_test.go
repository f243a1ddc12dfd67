package e2e_test

import (
	"bufio"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/applog"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/rig"
)

func TestBoundsHoldThroughALargeBodyEachWay(t *testing.T) {
	t.Parallel()
	b := deployBounded(t, "16GiB", rig.Spec{"consistency": "session"})
	upload := b.write(standbyNode, "PUT /blobs/film")
	upload.bodyBytes = sized(160, 1024)
	session := b.succeed(upload).Header.Get("Driftwell-Session")
	want := sha256.New()
	_, err := io.Copy(want, upload.body())
	b.Cluster.Must(err)

	for _, node := range []string{writerNode, standbyNode} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, b.Cluster.Gateway(node)+"/blobs/film", nil)
		b.Cluster.Must(err)
		request.Host = b.Name
		request.Header.Set("Driftwell-Session", session)
		answer, err := http.DefaultClient.Do(request)
		b.Cluster.Must(err)
		got := sha256.New()
		size, err := io.Copy(got, answer.Body)
		if _ = answer.Body.Close(); err != nil || string(got.Sum(nil)) != string(want.Sum(nil)) {
			t.Errorf("%s answered %s with %d bytes of %d: %v", node, answer.Status, size, upload.bodyBytes, err)
		}
	}
	b.checkBounds()
}

// follower is `logs --follow`, and what it has printed.
type follower struct {
	mu    sync.Mutex
	lines []applog.Line
}

func follow(s *rig.Service) *follower {
	f, cmd := new(follower), s.Cluster.Command(s.Cluster.T.Context(), "logs", s.Name, "--follow", "--json")
	out, err := cmd.StdoutPipe()
	s.Cluster.Must(err)
	s.Cluster.Must(cmd.Start())
	go func() {
		for lines := bufio.NewScanner(out); lines.Scan(); {
			var line applog.Line
			if json.Unmarshal(lines.Bytes(), &line) == nil {
				f.mu.Lock()
				f.lines = append(f.lines, line)
				f.mu.Unlock()
			}
		}
		_ = cmd.Wait() // it is killed as the test ends
	}()
	return f
}

// sources returns who printed text, once for each time.
func (f *follower) sources(text string) (sources []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, line := range f.lines {
		if strings.HasSuffix(line.Text, "text="+text) {
			sources = append(sources, fmt.Sprint(line.Node, " ", line.Source))
		}
	}
	return sources
}

func TestLogsAreFollowedAtEveryCopyAndAcrossFailovers(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(rig.Hostile("cached").With(rig.Spec{"consistency": "eventual"}), "--primary", "london")
	f, printed := follow(s), map[string]string{}
	await := func(text, source string) {
		t.Helper()
		printed[text] = source
		c.Eventually(text+" to be printed", func() error {
			if got := f.sources(text); len(got) == 0 {
				return fmt.Errorf("nothing has come from %s", source)
			}
			return nil
		})
	}
	// The first to go is also the node that the command asks, and the last to lead has restarted.
	for round := range 3 {
		primary, text := s.Primary(), fmt.Sprint("round-", round)
		s.Expect("200", primary, "POST /echo?log="+text, "")
		await(text, primary+" primary")
		if round < 2 {
			c.Must(c.Kill(t.Context(), primary))
			s.Await("a failover", func(status status.Service) bool {
				return status.Primary.Node != "" && string(status.Primary.Node) != primary
			})
			c.Must(c.Start(t.Context(), primary))
			s.AwaitRedundant()
		}
	}
	for _, m := range s.AwaitRedundant().Members {
		if tries := 0; m.Role == status.RoleBackup {
			c.Eventually("a reader", func() error {
				tries++
				if by := s.Expect("200", string(m.Node), fmt.Sprint("GET /echo?log=read-", tries), "").Header.Get("Driftwell-Served-By"); by != string(m.Site) {
					return fmt.Errorf("%s answered", by)
				}
				return nil
			})
			await(fmt.Sprint("read-", tries), string(m.Node)+" reader")
		}
	}
	for text, source := range printed {
		if got := f.sources(text); len(got) != 1 || got[0] != source {
			t.Errorf("%s came from %q, and not once from %s", text, got, source)
		}
	}

	// A line is still there when every node has restarted.
	primary, since := s.Primary(), time.Now().Format(time.RFC3339Nano)
	s.Expect("200", primary, "POST /echo?log=last-words", "")
	await("last-words", primary+" primary")
	for _, node := range c.Nodes() {
		c.Must(c.Stop(t.Context(), node.Name))
		c.Must(c.Start(t.Context(), node.Name))
		s.AwaitRedundant()
	}
	logs := string(c.Run("logs", s.Name, "--since", since))
	if strings.Count(logs, "last-words") != 1 || strings.Contains(logs, "round-2") {
		t.Errorf("since %s, the log has:\n%s", since, logs)
	}
}
