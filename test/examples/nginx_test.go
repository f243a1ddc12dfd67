//go:build examples

package examples_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/rig"
)

// filesSite replaces Debian's default site. Its own nginx.conf, which says `sendfile on`, stays.
const filesSite = `server { listen 8080; root /data; dav_methods PUT; client_max_body_size 0; location = /health { return 204; } }`

// A tenant's sendfile is not the kernel's, and nginx has nothing to fall back on.
func TestATenantsNginxSendsItsFiles(t *testing.T) {
	for _, readers := range []string{"none", "snapshot", "live"} {
		t.Run(readers, func(t *testing.T) {
			t.Parallel()
			c := rig.Up(t, rig.Sites(4*time.Millisecond, "london", "paris", "rome")).Tenant("acme")
			command := fmt.Sprintf(`grep -q '^\s*sendfile on;' /etc/nginx/nginx.conf && echo '%s' >/etc/nginx/sites-enabled/default && `, filesSite) +
				`sed -i 's/^user .*/user root;/; s/^worker_processes .*/worker_processes 2;/' /etc/nginx/nginx.conf && exec nginx -g 'daemon off;'`
			s := deployInLondon(c, rig.Spec{
				"name": "files", "image": testkit.Must(images.Servers(t.Context())), "command": []string{"sh", "-c", command}, "port": 8080, "state": "/data",
				"health": "/health", "reads": []any{"GET /"}, "readers": readers, "placement": "manual",
			})
			ask := func(node, method, path string, body []byte, from int) (int, []byte, error) {
				req := testkit.Must(http.NewRequestWithContext(t.Context(), method, c.Gateway(node)+path, bytes.NewReader(body)))
				req.Host = s.Name
				if from > 0 {
					req.Header.Set("Range", fmt.Sprintf("bytes=%d-", from))
				}
				answer, err := visitorClient.Do(req)
				if err != nil {
					return 0, nil, err
				}
				defer answer.Body.Close()
				got, err := io.ReadAll(answer.Body)
				return answer.StatusCode, got, err
			}
			round := func() {
				var clients sync.WaitGroup
				defer clients.Wait()
				for _, size := range []int{1, 5000, 200_000, 6 << 20} {
					clients.Go(func() {
						path, content := "/"+strings.ToLower(rand.Text()), make([]byte, size)
						rand.Read(content)
						if status, got, err := ask("paris-1", http.MethodPut, path, content, 0); status != http.StatusCreated {
							t.Errorf("storing %d bytes gave %d %s, %v", size, status, got, err)
						}
						for i := range 24 {
							from := i % 2 * size / 3
							if status, got, err := ask([]string{"london-1", "paris-1", "rome-1"}[i%3], http.MethodGet, path, nil, from); err != nil || !bytes.Equal(got, content[from:]) {
								t.Errorf("fetching %d bytes from %d gave %d with %d bytes, %v", size, from, status, len(got), err)
							}
						}
					})
				}
			}
			round()
			c.Must(c.Kill(t.Context(), "london-1"))
			c.Must(c.Start(t.Context(), "london-1"))
			s.AwaitRedundant()
			round()
			c.Run("move", s.Name, "--primary", "london")
			round()
			s.Verify()
		})
	}
}
