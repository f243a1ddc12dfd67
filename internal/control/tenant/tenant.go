// Package tenant says who a customer of the cluster is: the tokens that speak
// for it, and what it may ask for.
//
// A record holds only hashes of tokens, so neither the catalog nor a node's disk
// gives one away. The package does no I/O and starts no goroutines.
package tenant

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

// maxSavedAnswerBytes is low because an answer is in a node's memory while it is saved or replayed.
const maxSavedAnswerBytes = 16 << 20

// maxStoredSpecBytes keeps the 10,000 revisions that the catalog retains well within its 2 GiB.
const maxStoredSpecBytes = 64 << 10

// By default a tenant's instances may hold about as much as its services may.
const defaultInstances, defaultInstanceDiskBytes = 10_000, 64 << 20

// A spec's instances.rate may be up to leastRateLimit, or higher if one client would then still need fillSeconds to
// use up the tenant's instances.
const leastRateLimit, fillSeconds = 10, 100

// DefaultRequestTimeout is the default of [Terms.RequestTimeout].
const DefaultRequestTimeout = 5 * time.Minute

// Tenant is the record of one tenant. Its slices are shared between all who
// read the catalog's mirror, and must not be changed in place.
type Tenant struct {
	Name id.Tenant `json:"name"`
	// Account is random, and tells the tenant from one that had its name in a catalog that was lost. Without one, it
	// owns every archive under its name. It has no gate, since a rebuilt cluster begins at the oldest version, and the
	// previous release only drops it.
	Account string `json:"account,omitempty"`
	// Revision counts the changes under this name, deletions included.
	Revision uint64 `json:"revision"`
	// Exists is false in a tombstone.
	Exists bool `json:"exists"`
	Terms
	Tokens []Token `json:"tokens,omitempty"`
	// Revoked has the IDs of the last tokens that were taken away. A catalog that has gone back may still list them, even in a later revision.
	Revoked []string `json:"revoked,omitempty"`
	// Images are those that counted against its terms when it last sent one.
	Images []Image `json:"images,omitempty"`
	// Reservations are those of its recent deploys of large services.
	Reservations []Reservation `json:"reservations,omitempty"`
}

// Terms are what an operator grants a tenant.
type Terms struct {
	// Services is how many it may have at once.
	Services int `json:"services"`
	// LargeServices is how many of them may have over [SmallDiskBytes], unless it is zero. See [Terms.LargeRoom].
	LargeServices int `json:"large_services,omitempty"`
	// Instances bounds the sum of its services' instances.max, unless it is zero. See [Terms.InstanceRoom].
	Instances int `json:"instances,omitempty"`
	// InstanceDiskBytes bounds the state of each, unless it is zero. See [Terms.InstanceDisk].
	InstanceDiskBytes int64 `json:"instance_disk_bytes,omitempty"`
	// Resources is the most that one service may ask for, and what a silent spec gets.
	Resources spec.Resources `json:"resources"`
	// Copies is the most full copies that one service may ask for.
	Copies int `json:"copies"`
	// ImageBytes is the most that one image may unpack to.
	ImageBytes int64 `json:"image_bytes"`
	// AllImagesBytes is for all of its images together, unless it is zero. See [Terms.ImageRoom].
	AllImagesBytes int64 `json:"all_images_bytes,omitempty"`
	// RequestTimeout is the longest that a service may keep a request. If it is zero, that is [DefaultRequestTimeout].
	RequestTimeout time.Duration `json:"request_timeout_ns,omitempty"`
	// Domains are reserved: no other tenant may claim a host in or under them.
	Domains []string `json:"domains,omitempty"`
}

// DefaultTerms suit a small customer.
func DefaultTerms() Terms {
	return Terms{
		Services: 100, Copies: spec.Default().Copies, ImageBytes: 4 << 30,
		Resources: spec.Resources{CPUs: 2, MemoryBytes: 2 << 30, DiskBytes: 10 << 30, Processes: 1024, Files: 1 << 14},
	}
}

// Check returns an error unless the terms bound all that they should.
func (t Terms) Check() error {
	if r := t.Resources; t.Services < 0 || t.LargeServices < 0 || t.Copies < 1 || t.ImageBytes <= 0 || t.AllImagesBytes < 0 || t.RequestTimeout < 0 ||
		t.Instances < 0 || t.InstanceDiskBytes < 0 ||
		r.CPUs <= 0 || r.MemoryBytes <= 0 || r.DiskBytes <= 0 || r.Processes <= 0 || r.Files <= 0 {
		return errors.New("a tenant's limits must be positive")
	}
	for _, domain := range t.Domains {
		if domain != spec.CanonicalHost(domain) || !strings.Contains(domain, ".") {
			return fmt.Errorf("%q is not a domain such as example.com", domain)
		}
	}
	return nil
}

// LongestRequest returns the most that a spec may give as limits.request_timeout.
func (t Terms) LongestRequest() time.Duration { return cmp.Or(t.RequestTimeout, DefaultRequestTimeout) }

// InstanceRoom returns how many instances all of the tenant's services may have together.
func (t Terms) InstanceRoom() int { return cmp.Or(t.Instances, defaultInstances) }

// InstanceDisk returns the most that a spec with instances may give as resources.disk.
func (t Terms) InstanceDisk() int64 {
	return min(cmp.Or(t.InstanceDiskBytes, defaultInstanceDiskBytes), t.Resources.DiskBytes)
}

// Reserves reports whether a canonical host lies in one of the tenant's domains.
func (t Terms) Reserves(host string) bool {
	return slices.ContainsFunc(t.Domains, func(domain string) bool { return host == domain || strings.HasSuffix(host, "."+domain) })
}

// Confine returns the spec with the tenant's limits where it names none, or an
// error that lists all that it asks for beyond them.
func (t Terms) Confine(s spec.Spec) (spec.Spec, error) {
	var excess []string
	size := func(field string, asked *int64, most int64) {
		*asked = cmp.Or(*asked, most)
		if *asked > most {
			excess = append(excess, fmt.Sprintf("%s is at most %s", field, spec.FormatSize(most)))
		}
	}
	count := func(field string, asked *int, most int) {
		*asked = cmp.Or(*asked, most)
		if *asked > most {
			excess = append(excess, fmt.Sprintf("%s is at most %d", field, most))
		}
	}
	if s.HasInstances() {
		t.Resources.DiskBytes = t.InstanceDisk() // That bounds the ledger of each too, below.
		count("instances.rate", &s.Instances.Rate, max(leastRateLimit, t.InstanceRoom()/fillSeconds))
	}
	s.Resources.CPUs = cmp.Or(s.Resources.CPUs, t.Resources.CPUs)
	if s.Resources.CPUs > t.Resources.CPUs {
		excess = append(excess, fmt.Sprintf("resources.cpus is at most %g", t.Resources.CPUs))
	}
	size("resources.memory", &s.Resources.MemoryBytes, t.Resources.MemoryBytes)
	size("resources.disk", &s.Resources.DiskBytes, t.Resources.DiskBytes)
	count("resources.processes", &s.Resources.Processes, t.Resources.Processes)
	count("resources.files", &s.Resources.Files, t.Resources.Files)
	if s.Copies == spec.Default().Copies { // which is what a silent spec says
		s.Copies = max(min(s.Copies, t.Copies), s.F+1)
	}
	count("copies", &s.Copies, t.Copies)
	// These cost the nodes disk too, so they may grow past their defaults only
	// as far as the state may.
	usual := spec.Default().Limits
	size("limits.body", &s.Limits.BodyBytes, max(usual.BodyBytes, t.Resources.DiskBytes/8))
	size("limits.log", &s.Limits.LogBytes, max(usual.LogBytes, t.Resources.DiskBytes))
	// A tenant chooses what its ledger holds, through its app's answers or a
	// restore, so the ledger gets no more room than the state.
	if s.Limits.LedgerBytes == usual.LedgerBytes {
		s.Limits.LedgerBytes = min(usual.LedgerBytes, s.Resources.DiskBytes, t.Resources.DiskBytes)
	}
	size("limits.ledger", &s.Limits.LedgerBytes, t.Resources.DiskBytes)
	size("limits.saved_answer", &s.Limits.SavedAnswerBytes, maxSavedAnswerBytes)
	longest := t.LongestRequest()
	if s.Limits.RequestTimeout == usual.RequestTimeout {
		s.Limits.RequestTimeout = min(usual.RequestTimeout, longest)
	}
	if s.Limits.RequestTimeout > longest {
		excess = append(excess, fmt.Sprintf("limits.request_timeout is at most %v", longest))
	}
	if stored, err := json.Marshal(s); err != nil || len(stored) > maxStoredSpecBytes {
		excess = append(excess, fmt.Sprintf("the spec is at most %s as it is stored", spec.FormatSize(maxStoredSpecBytes)))
	}
	if excess != nil {
		return s, fmt.Errorf("%s asks for more than its tenant may: %s", s.Name, strings.Join(excess, ", "))
	}
	return s, nil
}
