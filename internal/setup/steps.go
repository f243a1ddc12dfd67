package setup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/setup/agent"
	"github.com/driftwell/driftwell/internal/setup/plan"
)

const (
	surveyPatience = 10 * time.Second
	startPatience  = 3 * time.Minute
	// settlePatience outlasts the wait for an app that never starts. A large copy may need another run.
	settlePatience = 30 * time.Minute
	pollPause      = 250 * time.Millisecond
	// invitationLife allows for a signer whose clock is ahead.
	invitationLife = time.Hour
)

// titles announce the steps that are worth it. Each takes the names of the step's machines.
var titles = map[plan.Action]string{
	plan.Examine: "Running doctor on %s",
	plan.Install: "Installing on %s",
	plan.Entrust: "Giving credentials to %s",
	plan.Start:   "Starting %s",
	plan.Await:   "Waiting for %s to serve",
	plan.Join:    "Inviting %s",
	plan.Restart: "Restarting %s",
}

func (r *run) take(ctx context.Context, step plan.Step) error {
	if title, ok := titles[step.Action]; ok {
		r.Say(title, r.nodeNames(step.Machines))
	}
	onlyLooks := []plan.Action{plan.Examine, plan.Survey, plan.Await, plan.Settle}
	r.hasChanged = r.hasChanged || !slices.Contains(onlyLooks, step.Action)
	switch step.Action {
	case plan.Examine:
		return r.examine(ctx, step)
	case plan.Survey:
		ctx, cancel := context.WithTimeout(ctx, surveyPatience)
		defer cancel()
		_ = r.withClient(ctx, r.survey) // Too few nodes may be up. Await asks again, once they have been started.
		return nil
	case plan.Begin:
		r.Say("Making the cluster's authority in %s", r.home.dir())
		return r.home.begin(r.state.Founders())
	case plan.Commit:
		return r.home.commit()
	case plan.List:
		var places []plan.Place
		for _, i := range step.Machines {
			places = append(places, plan.Place{Node: r.state.Machines[i].Node, Address: r.state.Machines[i].Address})
		}
		return r.home.list(places)
	case plan.Settle:
		return r.settle(ctx)
	}
	if _, err := r.ask(ctx, step); err != nil || step.Action != plan.Await {
		return err
	}
	return r.withClient(ctx, func(ctx context.Context, client *admin.Client) error {
		return r.awaitCluster(ctx, client, step.Machines)
	})
}

// ask has the machines' agents take a step, and returns the machines that gave each warning.
func (r *run) ask(ctx context.Context, step plan.Step) (warned map[string][]int, err error) {
	requests := make([]agent.Request, len(r.sessions))
	for _, i := range step.Machines {
		requests[i], err = r.request(ctx, step.Action, r.state.Machines[i])
		if err != nil {
			return nil, err
		}
	}
	var mu sync.Mutex
	warned = map[string][]int{}
	return warned, r.each(step.Machines, maxAtOnce, func(i int) error {
		reply, err := r.sessions[i].Ask(requests[i])
		mu.Lock()
		defer mu.Unlock()
		r.state.Machines[i].Found = reply.Found
		for _, warning := range reply.Warnings {
			warned[warning] = append(warned[warning], i)
		}
		return err
	})
}

// request sends a machine only what the step needs.
func (r *run) request(ctx context.Context, action plan.Action, m plan.Machine) (request agent.Request, err error) {
	site := r.state.SiteOf(m)
	request = agent.Request{Action: action, Authority: r.state.Home.Authority, Site: site, Address: m.Address}
	switch action {
	case plan.Examine:
		request.Files = r.state.FilesFor(m)
		request.Others = slices.DeleteFunc(r.addresses(), func(a netip.Addr) bool { return a == m.Address })
	case plan.Install:
		request.Files = r.state.FilesFor(m)
	case plan.Await:
		request.Patience = startPatience
	case plan.Entrust:
		request.Settings.Domain = r.state.Domain()
		for _, founder := range r.state.Founders() {
			request.Settings.Catalog = append(request.Settings.Catalog, founder.Address.String())
		}
		request.Credentials, err = r.home.credentialsOf(m.Name)
	case plan.Join:
		err = r.withClient(ctx, func(ctx context.Context, client *admin.Client) error {
			invitation := admin.Invitation{Node: m.Name, Site: site, Expires: time.Now().Add(invitationLife)}
			token, err := client.Invite(ctx, r.home.authority, invitation)
			request.Token = token.String()
			return err
		})
	}
	return request, err
}

func (r *run) addresses() (addresses []netip.Addr) {
	for _, m := range r.state.Machines {
		addresses = append(addresses, m.Address)
	}
	return addresses
}

// examine says each warning once, for all the machines that have it.
func (r *run) examine(ctx context.Context, step plan.Step) error {
	warned, err := r.ask(ctx, step)
	for _, warning := range slices.Sorted(maps.Keys(warned)) {
		r.Say("Warning for %s: %s", r.nodeNames(slices.Sorted(slices.Values(warned[warning]))), warning)
	}
	if unreached := agent.Reach(ctx, r.addresses(), credentials.AdminPort); unreached != nil {
		err = errors.Join(err, fmt.Errorf("from this machine, %w", unreached))
	}
	return err
}

// withClient makes a new client each time, since the configuration may have changed.
func (r *run) withClient(ctx context.Context, use func(context.Context, *admin.Client) error) error {
	client := admin.NewClient(r.home.config)
	defer client.Close()
	return use(ctx, client)
}

func (r *run) survey(ctx context.Context, client *admin.Client) error {
	nodes, err := client.Nodes(ctx)
	if err != nil {
		return err
	}
	status, err := client.Upgrade(ctx)
	if err != nil {
		return err
	}
	cluster := &plan.Cluster{Version: status.Version}
	for _, n := range nodes {
		node := plan.Node{Place: placeOf(n.Name, n.Addr), Site: n.Site, Version: n.Version, Up: n.Up}
		cluster.Nodes = append(cluster.Nodes, node)
	}
	cluster.Revoked, err = client.Revoked(ctx)
	if err != nil {
		return err
	}
	cluster.Catalog, err = client.CatalogMembers(ctx)
	if err != nil {
		return err
	}
	r.state.Cluster, r.result.Nodes = cluster, nodes
	r.result.MayFinishUpgrade = !status.Finished() && len(status.Older) == 0
	return nil
}

// awaitCluster returns once the cluster counts those machines as up, and takes deploys.
func (r *run) awaitCluster(ctx context.Context, client *admin.Client, machines []int) error {
	ctx, cancel := context.WithTimeout(ctx, startPatience)
	defer cancel()
	for last := error(nil); ; {
		err := r.checkCluster(ctx, client, machines)
		if err == nil || admin.IsRefusal(err) {
			return err
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		if !notify.Sleep(ctx, pollPause) {
			return fmt.Errorf("the cluster is not ready after %v: %w", startPatience, last)
		}
	}
}

func (r *run) checkCluster(ctx context.Context, client *admin.Client, machines []int) error {
	if err := r.survey(ctx, client); err != nil {
		return err
	}
	for _, i := range machines {
		name := r.state.Machines[i].Node
		isUp := func(n plan.Node) bool { return n.Node == name && n.Up }
		if !slices.ContainsFunc(r.state.Cluster.Nodes, isUp) {
			return fmt.Errorf("the other nodes do not hear %s", name)
		}
	}
	switch seal, err := client.CatalogSeal(ctx); {
	case err != nil:
		return err
	case seal.Unreachable:
		return errors.New("a node cannot reach the catalog")
	case seal.Sealed:
		return errors.New(seal.Problem)
	}
	return nil
}

func (r *run) settle(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, settlePatience)
	defer cancel()
	err := r.withClient(ctx, r.Settle)
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return fmt.Errorf("no node can be restarted safely, since the cluster has not settled in %v", settlePatience)
	}
	return err
}
