package admin

// A node of the previous release ignores the options that it does not know, and lacks this release's refusals. So a
// client prefers upgraded nodes, and never lets an older one carry out a command that may have changed.

import (
	"context"
	"net/http"
	"path"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/internal/version"
)

// These are patterns for [path.Match]. A request in neither list may go to an older node only while no node has been
// upgraded, and the whole cluster is still of that release.
var (
	// sameAtOlderNodes mean the same to the previous release, as every GET does.
	sameAtOlderNodes = []string{
		"* /v1/nodes/*/drain", "POST /v1/revocations", "DELETE /v1/catalog/seal",
		"POST /v1/tenants/*/tokens", "DELETE /v1/tenants/*/tokens/*", "PUT /v1/services/*/placement",
		"POST /v1/services/*/output/searches", "POST /v1/services/*/executions", "POST /v1/services/*/ports/*/trunks",
	}
	// neverAtOlderNodes erase or replace data, or say that it is safe or upgraded.
	neverAtOlderNodes = []string{
		"DELETE /v1/services/*", "POST /v1/services/*/recovery", "POST /v1/services/*/archive/*",
		"POST /v1/services/*/restorations", "POST /v1/services/*/restorations/*", "POST /v1/upgrade/finish",
	}
)

func isAmong(patterns []string, method, target string) bool {
	target, _, _ = strings.Cut(target, "?")
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		matches, _ := path.Match(pattern, method+" "+target) // The patterns are well formed.
		return matches
	})
}

func (f Fitness) isUpgraded() bool { return f.Protocol >= version.Newest }

// askFitness also notes which program the node runs.
func (c *Client) askFitness(ctx context.Context, address string) (Fitness, error) {
	fitness, err := call[Fitness](ctx, c, address, http.MethodGet, "/v1/fitness", nil)
	if err == nil {
		c.upgraded.Store(address, fitness.isUpgraded())
	}
	return fitness, err
}

// fitsOlderNode marks the context of a first deploy that has been planned. An older node may found that service, since
// the plan has refused whatever such a node would drop.
type fitsOlderNode struct{}

// checkProgram returns an error if a node's program is too old for a request, which must then not be sent.
func (c *Client) checkProgram(ctx context.Context, address, method, target string) error {
	if upgraded, _ := c.upgraded.Load(address); upgraded == true {
		return nil
	}
	if method == http.MethodGet || isAmong(sameAtOlderNodes, method, target) || ctx.Value(fitsOlderNode{}) != nil {
		return nil
	}
	if fitness, err := c.askFitness(ctx, address); err != nil || fitness.isUpgraded() {
		return err
	}
	if !isAmong(neverAtOlderNodes, method, target) {
		nodes, err := call[[]NodeStatus](ctx, c, address, http.MethodGet, "/v1/nodes", nil)
		hasBegun := slices.ContainsFunc(nodes, func(n NodeStatus) bool { return n.Protocol >= version.Newest })
		if !hasBegun && !isCode(err, Forbidden) { // A tenant cannot tell.
			return err
		}
	}
	return errorf(Unavailable, "nothing was done: the node at %s runs the previous release, which would skip this "+
		"command's checks and drop its new options. Upgrade that node, or repeat the command when it can reach an "+
		"upgraded one", address)
}
