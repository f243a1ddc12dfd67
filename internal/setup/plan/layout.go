package plan

import (
	"cmp"
	"net/netip"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/internal/id"
)

const (
	// catalogSize is the number of founders. Each runs a member of the catalog and a name server.
	catalogSize = 3
	// Signers is how many of the first founders hold the authority's key. See journal/enrolment.md.
	Signers = 2
	// RootsPath is where a machine keeps the certificates that verify a private ACME authority.
	RootsPath = "/etc/driftwell/acme-roots.pem"

	dnsPort = 53
)

// facingClients are the flags of a new cluster. A stopping node serves on until resolvers have forgotten it.
var facingClients = []Flag{
	{"gateway", ":80"}, {"https", ":443"}, {"https-only", ""}, {"acme", ""}, {"drain", "15s"},
}

// ofOneMachine are the flags that a new machine does not take from a member. It takes all others, so that a flag which
// guards the cluster cannot be forgotten here.
var ofOneMachine = []string{
	"name", "site", "location", "capacity", "dir", "runtime-dir", "credentials", "peer", "admin", "advertise", "source-ip",
	"public-ip", "dns", "dns-geoip", "dns-networks", "lease-host", "trust-memory", "trust-clock", "trust-tenants",
	"write-log",
}

// chosenByARun are the flags that an earlier run may have left on a new machine, beside [facingClients].
var chosenByARun = []string{"archive", "acme-email", "acme-directory", "acme-roots", "dns", "public-ip"}

// Founders returns the first machines at different sites, or those that an earlier run chose.
func (s *State) Founders() (founders []Place) {
	if s.Home.Authority != "" {
		return s.Home.Listed
	}
	var sites []id.Site
	for _, m := range s.Machines {
		if len(sites) < catalogSize && !slices.Contains(sites, m.Site) {
			sites, founders = append(sites, m.Site), append(founders, Place{m.Name, m.Address})
		}
	}
	return founders
}

func (s *State) isNew() bool { return s.Home.Authority == "" || s.Home.Founding }

func (s *State) isFounder(m Machine) bool {
	return s.isNew() && slices.ContainsFunc(s.Founders(), func(p Place) bool { return p.Node == m.NodeName() })
}

// SiteOf returns the site at which a new machine joins. One that has lost its disk returns to that of its node.
func (s *State) SiteOf(m Machine) id.Site {
	if s.Cluster != nil {
		if i := slices.IndexFunc(s.Cluster.Nodes, func(n Node) bool { return n.Node == m.Name }); i >= 0 {
			return s.Cluster.Nodes[i].Site
		}
	}
	return m.Site
}

// Domain is the cluster's.
func (s *State) Domain() string {
	if i := slices.IndexFunc(s.Machines, Machine.IsMember); i >= 0 {
		return cmp.Or(s.Wish.Domain, s.Machines[i].flag("domain"))
	}
	return s.Wish.Domain
}

// FilesFor returns the files that a machine should have.
func (s *State) FilesFor(m Machine) Files {
	files := m.Files
	if !m.IsMember() {
		files = s.firstFiles(m)
	}
	files.Node = files.Node.withFlags(s.Wish.Flags...).withStoreVariables(s.Wish.Variables)
	files.Roots = cmp.Or(s.Wish.Roots, files.Roots)
	return files
}

// firstFiles replaces whatever an earlier run has left of them, since the machine's part may have changed.
func (s *State) firstFiles(m Machine) Files {
	files, flags := Files{Node: m.Files.Node}, slices.Clone(facingClients)
	variables := m.Files.Node.StoreVariables()
	if i := slices.IndexFunc(s.Machines, Machine.IsMember); i >= 0 {
		model := s.Machines[i].Files
		flags = slices.DeleteFunc(model.Node.Flags(), func(f Flag) bool { return slices.Contains(ofOneMachine, f.Name) })
		for j, flag := range flags { // The member may listen at an address of its own.
			if flag.Name == "gateway" || flag.Name == "https" {
				flags[j].Value = flag.Value[max(0, strings.LastIndex(flag.Value, ":")):]
			}
		}
		variables, files.Roots = model.Node.StoreVariables(), model.Roots
	}
	files.Catalog = s.firstCatalog(m)
	if _, hasACME := lookUp(flags, "acme"); hasACME && files.Catalog != "" {
		flags = append(flags, Flag{"dns", netip.AddrPortFrom(m.Local, dnsPort).String()})
	}
	flags = append(flags, Flag{"public-ip", m.Address.String()})
	isReplaced := func(own Flag) bool {
		if own.Name == "outbound-deny" { // Each adds to the others, and none may be lost.
			return slices.Contains(flags, own)
		}
		_, isGiven := lookUp(slices.Concat(flags, facingClients), own.Name)
		return isGiven || slices.Contains(chosenByARun, own.Name)
	}
	// The variables come last, wherever they stood, so that the same wish always gives the same text.
	files.Node = files.Node.without(IsStoreVariable).replaceFlags(isReplaced, flags...).withFlags(s.Wish.Flags...)
	files.Node = files.Node.withStoreVariables(variables)
	return files
}

// firstCatalog is empty unless the machine is a founder, or takes the place of one that has lost its disk.
func (s *State) firstCatalog(m Machine) Env {
	var members, others []string
	if s.isFounder(m) {
		for _, founder := range s.Founders() {
			members = append(members, founder.String())
		}
		return Env("").withFlags(Flag{"cluster", strings.Join(members, ",")})
	}
	members = s.catalogMembers()
	own := Place{m.Name, m.Address}.String()
	if !slices.Contains(members, own) {
		return ""
	}
	for _, member := range members {
		if _, address, _ := strings.Cut(member, "="); member != own {
			others = append(others, address)
		}
	}
	return Env("").withFlags(Flag{"cluster", strings.Join(members, ",")}, Flag{"enter-through", strings.Join(others, ",")})
}

// catalogMembers returns NAME=ADDRESS for each, if one of them has been named.
func (s *State) catalogMembers() []string {
	for _, m := range s.Machines {
		if members := m.Files.Catalog.Flag("cluster", ""); m.IsMember() && members != "" {
			return strings.Split(members, ",")
		}
	}
	return nil
}

// String returns NAME=ADDRESS.
func (p Place) String() string { return string(p.Node) + "=" + p.Address.String() }
