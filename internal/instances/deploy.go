package instances

// A deploy is watched by asking its members again and again. One of them does that, since a sweep has hundreds under
// way at once, and the directory's node would be the limit.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
)

// methodDeploy gives a node a [deployment]. It returns why the release has failed, or nothing if it serves.
const methodDeploy = "instances.deploy"

type deployment struct {
	Instance catalog.Service
	Request  release.Request
}

// deploy is a [directory.Deploy].
func (s *Service) deploy(ctx context.Context, instance catalog.Service, request release.Request) error {
	nodes := append([]id.Node{instance.Primary}, instance.Members...)
	at := slices.IndexFunc(nodes, func(node id.Node) bool { return node == s.self || s.Peers.Alive(node) })
	if at < 0 {
		return fmt.Errorf("no member of %s can be reached", instance.ID.Name)
	}
	failure, err := peer.CallJSON[string](ctx, s.Peers, nodes[at], methodDeploy, deployment{instance, request})
	if failure != "" {
		return &operator.AppError{Err: errors.New(failure)}
	}
	return err
}

func (s *Service) deployFromHere(ctx context.Context, _ id.Node, d deployment) (failure string, _ error) {
	if err := s.Catalog.Learn(d.Instance); err != nil {
		return "", err
	}
	client := operator.Client{Self: s.self, Peers: s.Peers, Catalog: s.Catalog}
	_, err := client.Deploy(ctx, d.Instance.ID.Name, d.Request, func(operator.Progress) {})
	_, failed := errors.AsType[*operator.AppError](err)
	if _, refused := errors.AsType[release.Refusal](err); failed || refused {
		return err.Error(), nil
	}
	return "", err
}
