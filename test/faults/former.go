package faults

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/test/rig"
)

// FormerMembers moves the service off all its voters' nodes, which then start together on
// old or empty disks, perhaps cut off from the rest. They are no members, so it harms nobody.
// It needs a whole service and room for a second group: see [Nemesis.ReturnFormerMembers].
var FormerMembers = Fault{Name: "former-members", sign: `msg="NODE is no longer a member`, bitesOnReturn: true, strike: formerMembers}

// ReturnFormerMembers strikes [FormerMembers], sometimes without the catalog, and settles.
// It returns how many faults it struck.
func (n *Nemesis) ReturnFormerMembers() (struck int) {
	n.cluster.T.Helper()
	b := n.Strike(FormerMembers, string(n.service.AwaitRedundant().Primary.Node))
	if n.heads() {
		n.Strike(CatalogGone, b.node)
	}
	Together(n.cluster, n.cluster.Start, b.former...)
	n.upTo(longCalm)
	n.awaitWrites()
	struck = len(n.blows)
	n.Settle()
	AwaitCleanup(n.service, b.former...)
	return struck
}

// formerMembers leaves the nodes down, with the disks that they will return on.
func formerMembers(b *Blow) (mend func()) {
	c := b.cluster
	// While one voter takes another's place there is one more, and a second group would not fit beside them all.
	c.Eventually("2f+1 voters", func() error {
		b.former = nil
		for _, member := range b.service.AwaitRedundant().Members {
			if member.Voter {
				b.former = append(b.former, string(member.Node))
			}
		}
		if len(b.former) != 2*b.f+1 {
			return fmt.Errorf("the voters are %v", b.former)
		}
		return nil
	})
	if b.heads() { // so that the disks hold each other's proofs of a clean stop
		Together(c, c.Stop, b.former...)
	}
	Together(c, c.SaveDisk, b.former...)
	Together(c, c.Start, b.former...)
	b.service.AwaitRedundant()
	Abandon(b.service, b.former...)
	for _, node := range b.former {
		if b.random.IntN(4) == 0 {
			Together(c, c.Wipe, node)
		} else {
			Together(c, c.RestoreDisk, node)
		}
	}
	for _, node := range b.former {
		c.Run("node", "drain", "--undo", node)
	}
	if b.heads() {
		return nil
	}
	b.notef("%v are cut off from the other nodes", b.former)
	return b.lay(func() {
		for _, machine := range c.Nodes() {
			for _, node := range b.former {
				if !slices.Contains(b.former, machine.Name) {
					c.Must(c.Cut(b.context(), node, machine.Name, false))
				}
			}
		}
	})
}

// Together does the same to several nodes at once.
func Together(c *rig.Cluster, action func(context.Context, string) error, nodes ...string) {
	c.T.Helper()
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error { return action(c.T.Context(), node) })
	}
	c.Must(group.Wait())
}

// Abandon moves a service off some nodes, which may be down, and makes its members
// forget that they still have to tell those of their removal. The nodes stay drained.
func Abandon(s *rig.Service, nodes ...string) {
	c := s.Cluster
	c.T.Helper()
	for _, node := range nodes {
		// One that is down cannot say what else it has, so its drain does its work and then fails.
		if _, err := c.Try("node", "drain", node); err != nil && !strings.Contains(err.Error(), "has no members left that the catalog knows of") {
			c.Must(err)
		}
	}
	for _, member := range s.AwaitRedundant().Members {
		Together(c, c.Stop, string(member.Node))
		Together(c, c.Start, string(member.Node))
		s.AwaitRedundant()
	}
}

// AwaitCleanup waits until former members have found out that they are, and have given up their copies.
func AwaitCleanup(s *rig.Service, nodes ...string) {
	c := s.Cluster
	c.T.Helper()
	cluster, err := c.Status(c.T.Context())
	c.Must(err)
	for _, node := range nodes {
		c.Eventually(node+" to give up its copy", func() error {
			var reported status.Service
			if err := c.At(node).TryJSON(&reported, "status", s.Name); err != nil || !reported.Redundant {
				return errors.Join(err, fmt.Errorf("its status is %+v", reported))
			}
			if reported.Member(id.Node(node)).Up {
				return nil // the group has taken it in again
			}
			dir := filepath.Join(cluster.Node(node).Dir, "services", fmt.Sprintf("%s@%d", s.Name, reported.Incarnation))
			if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("%s is still there", dir)
			}
			return nil
		})
	}
}
