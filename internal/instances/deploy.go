package instances

// A deploy is watched by asking its members again and again. One of them does that, since a sweep has hundreds under
// way at once, and the directory's node would be the limit.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
)

// methodDeploy gives a node a [deployment], and returns how it ended. See [deployed.UnmarshalJSON].
const methodDeploy = "instances.deploy"

type deployment struct {
	Instance catalog.Service
	Request  release.Request
	// TakesWarnings is always set, since a node of 0.4.0 returns none otherwise.
	TakesWarnings bool
}

type deployed struct {
	// Failure is empty if the release serves.
	Failure  string
	Warnings []string
}

// UnmarshalJSON takes a string, which is the failure, or else the list of a success's warnings.
func (d *deployed) UnmarshalJSON(data []byte) error {
	if json.Unmarshal(data, &d.Failure) == nil {
		return nil
	}
	return json.Unmarshal(data, &d.Warnings)
}

// deploy is a [directory.Deploy].
func (s *Service) deploy(ctx context.Context, instance catalog.Service, request release.Request) ([]string, error) {
	if instance.State == catalog.Creating {
		if err := s.Catalog.Learn(instance); err != nil {
			return nil, err
		}
		parent, _ := s.Catalog.Service(id.ParentOf(instance.ID.Name))
		return nil, s.awaitFounder(ctx, instance, parent.Members...)
	}
	nodes := append([]id.Node{instance.Primary}, instance.Members...)
	at := slices.IndexFunc(nodes, func(node id.Node) bool { return node == s.self || s.Peers.Alive(node) })
	if at < 0 {
		return nil, fmt.Errorf("no member of %s can be reached", instance.ID.Name)
	}
	ended, err := peer.CallJSON[deployed](ctx, s.Peers, nodes[at], methodDeploy, deployment{instance, request, true})
	if ended.Failure != "" { // It may name files that were erased, or calls that were made.
		return []string{instance.ID.Name + ": " + ended.Failure}, &operator.AppError{Err: errors.New(ended.Failure)}
	}
	return ended.Warnings, err
}

func (s *Service) deployFromHere(ctx context.Context, _ id.Node, d deployment) (failureOrWarnings any, _ error) {
	if err := s.Catalog.Learn(d.Instance); err != nil {
		return "", err
	}
	code := d.Request.Code
	failsCleanly := code != nil && !code.Spec.Stopped && !code.Spec.MayCall() // A call would commit part of its trial.
	if failsCleanly && s.Host.IsAsleep(d.Instance.ID) {
		d.Request.Unrehearsed = true // A trial that fails interrupts nothing.
	}
	client := operator.Client{Self: s.self, Peers: s.Peers, Catalog: s.Catalog}
	outcome, err := client.Deploy(ctx, d.Instance.ID.Name, d.Request, func(operator.Progress) {})
	_, failed := errors.AsType[*operator.AppError](err)
	if _, refused := errors.AsType[release.Refusal](err); failed || refused {
		return err.Error(), nil
	}
	return outcome.Warnings, err
}
