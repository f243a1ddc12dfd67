package admin

import (
	"context"
	"crypto/rand"
	"io"
	"strings"

	"github.com/driftwell/driftwell/internal/control/operator"
)

// Releases returns those that a service remembers, oldest first.
func (c *Client) Releases(ctx context.Context, name string) ([]Release, error) {
	return ask[[]Release](ctx, c, "GET", servicePath(name)+"/releases", nil)
}

// RollBack returns once an earlier release's image and spec are serving again.
func (c *Client) RollBack(ctx context.Context, name string, request Rollback, progress func(operator.Progress)) (Deployed, error) {
	request.ID = rand.Text()
	return c.roll(ctx, servicePath(name)+"/rollbacks", request, noImage, progress)
}

// ChangeSecrets returns once a release with the changed secrets is serving.
func (c *Client) ChangeSecrets(ctx context.Context, name string, request SecretsChange, progress func(operator.Progress)) (Deployed, error) {
	request.ID = rand.Text()
	return c.roll(ctx, servicePath(name)+"/secrets", request, noImage, progress)
}

func noImage() io.Reader { return strings.NewReader("") }

// roll asks for a release. The request has an ID, so it goes on at another node
// if one is lost, or is cut off from the primary.
func (c *Client) roll(ctx context.Context, path string, request any, image func() io.Reader, progress func(operator.Progress)) (Deployed, error) {
	return atEachNode(ctx, c, func(err error) bool { return isCode(err, Unavailable) }, func(address string) (Deployed, error) {
		return follow[Deployed](ctx, c, address, path, request, progress, image())
	})
}
