package plan

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/coreos/go-semver/semver"

	"github.com/driftwell/driftwell/internal/version"
)

const wipeAdvice = "stop its units, and remove /etc/driftwell and /var/lib/driftwell"

// refusals returns every reason not to go on. The machines' own come first, since the others may only follow from them.
func (s *State) refusals() error {
	checks := []func(Machine) error{s.checkOwner, s.checkProgram, s.checkSettings, s.checkName, s.checkFiles}
	var refusals []error
	for i, m := range s.Machines {
		for _, check := range checks {
			if err := check(m); err != nil {
				refusals = append(refusals, fmt.Errorf("%s %w", m.Destination, err))
				break
			}
		}
		for _, earlier := range s.Machines[:i] {
			refusals = append(refusals, checkDistinct(earlier, m))
		}
	}
	if err := errors.Join(refusals...); err != nil {
		return err
	}
	if s.isNew() {
		return s.checkFounders()
	}
	return s.checkCluster()
}

func checkDistinct(a, b Machine) error {
	switch {
	case a.NodeName() == b.NodeName():
		return fmt.Errorf("%s and %s would both be the node %s: name a new machine as in NAME=%[2]s",
			a.Destination, b.Destination, a.NodeName())
	case a.Address == b.Address:
		return fmt.Errorf("%s and %s both have the address %s: give each its own, with --address %s=IP",
			a.Destination, b.Destination, a.Address, b.NodeName())
	}
	return nil
}

func (s *State) checkOwner(m Machine) error {
	switch {
	case m.Authority != "" && s.Home.Authority == "":
		return fmt.Errorf("belongs to a cluster already, and %s has none: pass that cluster's directory as --dir. "+
			"To erase the machine instead, %s", s.Home.Dir, wipeAdvice)
	case m.Authority != "" && m.Authority != s.Home.Authority:
		return fmt.Errorf("belongs to another cluster than the one in %s: pass that cluster's directory as --dir. "+
			"To erase the machine instead, %s", s.Home.Dir, wipeAdvice)
	case !m.IsMember() && (m.HasData || m.NodeUnit.Running || m.CatalogUnit.Running):
		return fmt.Errorf("has run Driftwell, but has no credentials in /etc/driftwell, so its data may be another "+
			"cluster's. To erase the machine, %s", wipeAdvice)
	}
	return nil
}

func (s *State) checkProgram(m Machine) error {
	switch own := s.Wish.Program; {
	case own.isOlderThan(m.Program):
		return fmt.Errorf("has Driftwell %s, and this program is the older %s: use a newer one",
			m.Program.Version, own.Version)
	case m.IsPackaged && m.Program.SHA256 != own.SHA256:
		return fmt.Errorf("has Driftwell %s from a package, which is not this program: "+
			"install this program's package there, or remove the package", m.Program.Version)
	}
	return nil
}

// isOlderThan goes by the release, and within one by the time of the commit, if both are known.
func (b Build) isOlderThan(other Build) bool {
	own, err := semver.NewVersion(b.Version)
	others, otherErr := semver.NewVersion(other.Version)
	switch {
	case err != nil || otherErr != nil:
		return false
	case !own.Equal(*others):
		return own.LessThan(*others)
	}
	return !b.Committed.IsZero() && b.Committed.Before(other.Committed)
}

// checkSettings refuses to change what a member is.
func (s *State) checkSettings(m Machine) error {
	hasOtherDomain := s.Wish.Domain != "" && !strings.EqualFold(strings.TrimSuffix(m.flag("domain"), "."), s.Wish.Domain)
	switch {
	case !m.IsMember():
		return nil
	case m.IsNamed && m.Name != m.Node:
		return fmt.Errorf("is the node %s, and cannot be renamed to %s", m.Node, m.Name)
	case m.IsSited && string(m.Site) != m.flag("site"):
		return errOtherSite(m.flag("site"))
	case hasOtherDomain:
		return fmt.Errorf("serves the domain %q, and not %s", m.flag("domain"), s.Wish.Domain)
	}
	return nil
}

func errOtherSite(site string) error {
	return fmt.Errorf("is at the site %s: see \"Changing a node's site\" in docs/operating.md", site)
}

// checkName lets a new machine have a node's name only if it is that node's machine with an empty disk.
func (s *State) checkName(m Machine) error {
	isKnownRevoked := s.Cluster != nil && slices.Contains(s.Cluster.Revoked, m.NodeName())
	if isKnownRevoked || slices.Contains(s.Home.Revoked, m.NodeName()) {
		return fmt.Errorf("cannot be %s, which has been revoked: give a fresh machine another name, as in NAME=%s",
			m.NodeName(), m.Destination)
	}
	if m.IsMember() || s.isNew() {
		return nil
	}
	var nodes []Node
	for _, place := range s.Home.Listed {
		if place.Address.IsValid() {
			nodes = append(nodes, Node{Place: place})
		}
	}
	if s.Cluster != nil {
		nodes = s.Cluster.Nodes
	}
	for _, node := range nodes {
		if node.Node == m.Name && (node.Up || node.Address != m.Address) {
			return fmt.Errorf("cannot be %s, since another machine is: name it as in NAME=%s", m.Name, m.Destination)
		}
	}
	if site := s.SiteOf(m); m.IsSited && site != m.Site {
		return errOtherSite(string(site))
	}
	if s.Cluster != nil && slices.Contains(s.Cluster.Catalog, string(m.Name)) && s.firstCatalog(m) == "" {
		return fmt.Errorf("was a member of the catalog, and can take its place again only if you also name the "+
			"machines of the others: %s", strings.Join(s.Cluster.Catalog, ", "))
	}
	return nil
}

func (s *State) checkFiles(m Machine) error {
	if !m.Files.Node.isEditable() && s.FilesFor(m).Node != m.Files.Node {
		return errors.New("has a quote or a backslash in /etc/driftwell/node.env that does not end on its line, " +
			"so the file cannot be changed safely: simplify it")
	}
	return nil
}

func (s *State) checkFounders() error {
	founders := s.Founders()
	switch {
	case len(founders) < catalogSize:
		return errors.New("a new cluster needs three machines at different sites, so that it can lose one")
	case s.Domain() == "":
		return errors.New("a new cluster needs --domain")
	}
	for _, founder := range founders {
		isIt := func(m Machine) bool { return Place{m.NodeName(), m.Address} == founder }
		if !slices.ContainsFunc(s.Machines, isIt) {
			return fmt.Errorf("an earlier run began this cluster with %v, so name those machines again. Nothing has "+
				"started yet: to begin anew, remove %s here, and /etc/driftwell on each of them", founders, s.Home.Dir)
		}
	}
	return nil
}

func (s *State) checkCluster() error {
	if !slices.ContainsFunc(s.Machines, Machine.IsMember) {
		return fmt.Errorf("%s has a cluster, and none of these machines is in it. To add them, name its machines too. "+
			"For a new cluster, pass another --dir", s.Home.Dir)
	}
	if s.Cluster == nil {
		return nil
	}
	if s.Cluster.Version < version.Oldest {
		return fmt.Errorf("the cluster is at version %d, and this program can run only beside version %d or later: "+
			"see docs/upgrading.md", s.Cluster.Version, version.Oldest)
	}
	for _, node := range s.Cluster.Nodes {
		if s.Wish.Program.isOlderThan(Build{Version: node.Version}) {
			return fmt.Errorf("the node %s runs Driftwell %s, and this program is the older %s: use a newer one",
				node.Node, node.Version, s.Wish.Program.Version)
		}
	}
	return nil
}
