package operator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/spec"
)

// Recovery is how a service that has lost more than f members, or a release, can go on.
type Recovery struct {
	// Service is the incarnation that is stuck.
	Service id.Service `json:"service"`
	// From holds the best surviving copy, which is of incarnation Source and at
	// Version or later.
	From    id.Node    `json:"from"`
	Source  id.Service `json:"source"`
	Version id.Version `json:"version"`
	// Reach is the last entry to which the surviving logs take that copy.
	Reach group.Position `json:"reach"`
	// Chosen says that the operator has named From.
	Chosen bool `json:"chosen,omitempty"`
	// OnlyKeys says that the group is sound. The recovery only lets the keys that its directory may have lost begin empty.
	OnlyKeys bool `json:"only_keys,omitempty"`
	// Lost are the members that are unreachable, or came back without their data.
	Lost []id.Node `json:"lost"`
	// Warning says in a few sentences what may be lost.
	Warning string `json:"warning"`
}

// PlanRecovery says how the service could go on, and changes nothing. It refuses while
// the group might still go on by itself, and if there are two histories to choose from.
func (cl *Client) PlanRecovery(ctx context.Context, name string) (Recovery, error) {
	return cl.PlanRecoveryFrom(ctx, name, "")
}

// PlanRecoveryFrom is [Client.PlanRecovery] for the copy and the history of one node, if it names one.
func (cl *Client) PlanRecoveryFrom(ctx context.Context, name string, from id.Node) (Recovery, error) {
	c, err := cl.collect(ctx, name)
	if err != nil {
		return Recovery{}, err
	}
	anyStuck := slices.ContainsFunc(c.Asked, func(node id.Node) bool { return c.Reports[node].Group.Stuck })
	var wentBackTo id.Release
	if primary, err := c.Primary(); err == nil {
		current, err := cl.wentBackTo(ctx, c, primary)
		if err != nil {
			return Recovery{}, fmt.Errorf("%s may need no recovery: its primary is %s (%w); try again in a few seconds", name, primary, err)
		} else if current == 0 {
			return Recovery{}, fmt.Errorf("%s needs no recovery: its primary is %s", name, primary)
		}
		wentBackTo = current
	} else if why := c.PrimaryOutOfReach(); why != "" {
		return Recovery{}, fmt.Errorf("%s may need no recovery: %s", name, why)
	} else if c.Best != "" && !c.Reports[c.Best].Group.Stuck && (from == "" || !anyStuck) {
		return Recovery{}, fmt.Errorf("%s may yet recover by itself (%s); try again in a few seconds", name, c.WhyNoPrimary())
	}
	all, err := Survey(ctx, cl.Peers, catalog.Names(cl.Catalog.Nodes()), RemainsRequest{Sources: c.Record.Sources()})
	if err != nil {
		return Recovery{}, err
	}
	best, err := Choose(name, all, from, c.Record.Contested() || c.Forked())
	if err != nil {
		return Recovery{}, err
	}
	plan := Recovery{Service: c.Record.ID, From: best.Node, Source: best.Source, Version: best.Version, Chosen: from != "", Lost: lostMembers(c, all)}
	if c.Record.Contested() {
		plan.Service, plan.Lost = best.Source, nil
	}
	_, plan.Reach = best.Route(all)
	var undone string
	if plan.Service == c.Record.ID {
		reported := cmp.Or(wentBackTo, c.Reports[best.Node].Release)
		undone, err = undoneReleases(c.Record, best, reported, wentBackTo != 0 || plan.Reach == best.Copy)
	}
	plan.Warning = undone + warn(plan, best, all)
	return plan, err
}

// undoneReleases names the recorded releases that a copy lacks. reported is its release by other accounts, if any,
// and final says that the logs add none.
func undoneReleases(record catalog.Service, best Remains, reported id.Release, final bool) (string, error) {
	has, last, declared := cmp.Or(best.Release, reported), record.Release, record.Spec
	hasSafeguards := declared.Private || declared.Stopped || len(declared.Sites) > 0 || declared.Archive != spec.Archive{}
	var text string
	switch {
	case last == 0:
		text = "An unfinished recovery has left no record of the last release, so any that the copy lacks would be undone"
	case has >= last:
		return "", nil
	case best.Release == 0 && (hasSafeguards || declared.HasInstances()):
		return "", fmt.Errorf("the copy at %s may lack release %d, and that node would undo what it says of `private`, "+
			"`sites`, `archive`, a stop or the instances; upgrade the node first, or choose another with --from",
			best.Node, last)
	case has+1 == last:
		text = fmt.Sprintf("Release %d would be undone", last)
	default:
		text = fmt.Sprintf("Releases %s would be undone", listReleases(has+1, last))
	}
	if !final {
		text += ", except as far as the logs take the copy"
	}
	if has != 0 {
		text += fmt.Sprintf(". The copy has the image, spec and secrets of release %d", has)
	}
	text += ", so repeat any later deploy or change of secrets. " +
		"The service keeps its `sites` and `archive`, and stays private or stopped if it is. "
	if declared.Archive.To != "" {
		text += spec.OwnStoreSecrets + " "
	}
	if declared.OnlyListsInstances(record.ID.Name) {
		text += "Its instances keep their releases until the next deploy, but new ones begin with the copy's. "
	}
	return text, nil
}

func listReleases(first, last id.Release) string {
	const mostListed = 20
	if last-first >= mostListed {
		return fmt.Sprintf("%d to %d", first, last)
	}
	var numbers []string
	for number := first; number < last; number++ {
		numbers = append(numbers, fmt.Sprint(number))
	}
	return fmt.Sprintf("%s and %d", strings.Join(numbers, ", "), last)
}

// wentBackTo returns a primary's release if that is earlier than the recorded one, and otherwise zero.
// Only its history shows that, for which it is confirmed. One that has been deposed may have missed a deploy.
func (cl *Client) wentBackTo(ctx context.Context, c *status.Reports, primary id.Node) (id.Release, error) {
	if c.Reports[primary].Release >= c.Record.Release {
		return 0, nil
	}
	reply, err := cl.historyAt(ctx, primary, c.Record.ID)
	if current := reply.History.Current().Number; err == nil && current < c.Record.Release {
		return current, nil
	}
	return 0, err
}

// Choose returns the copy that the logs take furthest, among those on one node if it names one. Without
// that it refuses if the caller knows of two histories, or the remains show them. It is pure.
func Choose(name string, all []Remains, from id.Node, twoHistories bool) (Remains, error) {
	copies := slices.DeleteFunc(slices.Clone(all), func(r Remains) bool { return r.Copy.Index == 0 || from != "" && r.Node != from })
	if len(copies) == 0 && from != "" {
		return Remains{}, fmt.Errorf("%s cannot be reached, or holds no sound copy of %s; these do:%s", from, name, describe(all))
	} else if len(copies) == 0 {
		return Remains{}, fmt.Errorf("no reachable node holds a sound copy of %s; bring one back, or delete the service and deploy it again", name)
	}
	best := slices.MaxFunc(copies, func(a, b Remains) int {
		_, reachOfA := a.Route(all)
		_, reachOfB := b.Route(all)
		return cmp.Or(cmp.Compare(a.Source.Incarnation, b.Source.Incarnation), CompareEnds(reachOfA, reachOfB), CompareEnds(a.Copy, b.Copy))
	})
	ofSource := slices.DeleteFunc(slices.Clone(all), func(r Remains) bool { return r.Source != best.Source })
	stopped := slices.ContainsFunc(ofSource, func(r Remains) bool { return r.Forked })
	if from == "" && (twoHistories || stopped || anyForked(ofSource)) {
		return Remains{}, fmt.Errorf("%s has two histories, so choose one with `driftwell recover %s --from NODE`; these nodes hold a copy:%s", name, name, describe(all))
	}
	return best, nil
}

// Recover carries out a plan, which accepts its possible loss. The service goes
// on as a new incarnation, which nothing left of the old one can join.
func (cl *Client) Recover(ctx context.Context, name string, plan Recovery) error {
	var from id.Node
	if plan.Chosen {
		from = plan.From
	}
	now, err := cl.PlanRecoveryFrom(ctx, name, from)
	if err != nil {
		return err
	}
	if now.Service != plan.Service || now.Source != plan.Source || CompareEnds(now.Reach, plan.Reach) < 0 {
		return fmt.Errorf("the state of %s has changed; run `driftwell recover` again", name)
	}
	_, err = peer.CallJSON[struct{}](ctx, cl.Peers, now.From, MethodRecover, now)
	return err
}

func describe(all []Remains) (text string) {
	for _, r := range all {
		if r.Copy.Index != 0 {
			text += fmt.Sprintf(" %s (%s, version %d)", r.Node, r.Source, r.Version)
		}
	}
	return cmp.Or(text, " none")
}

func lostMembers(c *status.Reports, all []Remains) []id.Node {
	lost := append(c.Reports[c.Best].Group.Nodes(), c.Record.Members...)
	slices.Sort(lost)
	return slices.DeleteFunc(slices.Compact(lost), func(node id.Node) bool {
		return slices.ContainsFunc(all, func(r Remains) bool { return r.Node == node && (r.Copy.Index != 0 || len(r.Log) > 0) })
	})
}

func warn(plan Recovery, best Remains, all []Remains) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s would go on from the copy at %s: version %d, and whatever follows it in the logs that can be reached. ", plan.Service.Name, plan.From, plan.Version)
	text.WriteString("Any write that is in none of those is lost for good, even if it was acknowledged, and a retry of it would run again. ")
	if plan.Source != plan.Service {
		text.WriteString("That copy is from before the last recovery, so all that has been written since is lost. ")
	}
	for _, r := range all {
		switch {
		case r.Source != plan.Source || forked(r, best):
			if r.Copy.Index != 0 {
				fmt.Fprintf(&text, "%s has a copy of another history, whose writes would not be in the service. ", r.Node)
			}
		case r.LogEnd.Term > plan.Reach.Term:
			fmt.Fprintf(&text, "%s has log entries from a later primary, which would be lost. ", r.Node)
		case CompareEnds(r.LogEnd, plan.Reach) > 0:
			fmt.Fprintf(&text, "%s has %d later log entries, which would be lost. ", r.Node, r.LogEnd.Index-plan.Reach.Index)
		case CompareEnds(r.Copy, plan.Reach) > 0:
			fmt.Fprintf(&text, "%s has a later copy, of version %d. ", r.Node, r.Version)
		}
	}
	for _, r := range all {
		if r.Unread != "" && r.Source == plan.Source {
			fmt.Fprintf(&text, "%s cannot read all of the log that it keeps in %s, which may have such writes. If that disk can be brought back, do so first, and none of them is lost. "+
				"Afterwards only `driftwell salvage` can get them out, and only if %s has room to keep its copy as it is. ", r.Node, r.Unread, plan.From)
		}
	}
	text.WriteString("All other copies will be set aside.")
	if len(plan.Lost) > 0 {
		fmt.Fprintf(&text, " Make sure that the lost members (%v) are really gone, and not only cut off.", plan.Lost)
	}
	return text.String()
}
