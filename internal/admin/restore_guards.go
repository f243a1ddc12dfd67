package admin

// What the restores from a backup and from an archive both check, and record.

import (
	"context"
	"fmt"
	"net/http"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/version"
)

// Safeguards are those of a name's service, or of its last if that is deleted.
type Safeguards struct {
	spec.Safeguards
	// Follows lists the incarnations for which they are the last word. It is empty if that was not recorded.
	Follows []id.Incarnation `json:"follows,omitempty"`
	// Unknown says that the service was deleted with no record of them.
	Unknown bool `json:"unknown,omitempty"`
}

func (s *Server) safeguards(r *http.Request) (Safeguards, error) {
	if err := spec.CheckTarget(r.PathValue("name")); err != nil {
		return Safeguards{}, errorf(Invalid, "%v", err)
	}
	record, err := s.Catalog.FetchOnceOpen(r.Context(), id.ParentOf(r.PathValue("name")))
	known := Safeguards{Safeguards: record.Safeguards(), Unknown: record.HasLostSafeguards()}
	if record.KnowsSafeguards() {
		known.Follows = archive.OwnerOf(record).Served()
	}
	return known, err
}

// Safeguards returns what the last service of a name has said of where its data may go. It returns none for a name
// that was never used, or is another's, and if the node is too old to know.
func (c *Client) Safeguards(ctx context.Context, name string) (Safeguards, error) {
	known, err := atAnyNode(ctx, c, func(address string) (Safeguards, error) {
		if fitness, err := c.askFitness(ctx, address); err != nil || !fitness.isUpgraded() {
			return Safeguards{}, err
		}
		return call[Safeguards](ctx, c, address, "GET", servicePath(name)+"/safeguards", nil)
	})
	if isCode(err, NotFound) {
		return Safeguards{}, nil
	}
	return known, err
}

// checkSafeguards refuses a backup whose client has not seen the name's safeguards, or is too old to ask.
func (s *Server) checkSafeguards(ctx context.Context, request Deployment, declared spec.Spec) error {
	if request.Loosens || request.Key != "" { // An instance goes by its service's spec.
		return nil
	}
	record, err := s.Catalog.FetchOnceOpen(ctx, declared.Name)
	if lacks := record.Safeguards().MissingIn(declared); lacks != "" && callerOf(ctx).is(record.Tenant) {
		return errorf(Conflict, "nothing was changed: %s last had %s, and this spec does not; "+
			"give the command again, with the latest driftwell", declared.Name, lacks)
	}
	if record.HasLostSafeguards() && callerOf(ctx).is(record.Tenant) {
		return errorf(Conflict, "nothing was changed: %s was deleted with no record of its `private` or `sites`; "+
			"give the command again, with the latest driftwell", declared.Name)
	}
	return err
}

// checkFiles refuses a restore whose spec means other `files` than its image has.
func (s *Server) checkFiles(request Deployment, declared spec.Spec) error {
	if len(request.FileSums) == 0 {
		return nil
	}
	img, err := s.Images.Get(request.ImageDigest)
	if err != nil {
		return err
	}
	if err := img.CheckFiles(declared, request.FileSums); err != nil {
		return errorf(Invalid, "a restore brings back `files` as they were, but %v; "+
			"restore it without that change, and then deploy the new spec", err)
	}
	return nil
}

// marks returns those of a backup, as far as its command has passed them on. Hosts begins with its service's name.
func (d Deployment) marks() (marks operator.Marks) {
	if d.Marks != nil {
		marks = *d.Marks
	}
	if marks.HostName == "" && len(d.Hosts) > 0 {
		marks.HostName = d.Hosts[0]
	}
	return marks
}

// heedMarks fits the release with which a restored state goes on to what a failover would know of that state. Every
// backup, fork and moment of an archive passes here. It returns what the asker must be told.
func (s *Server) heedMarks(
	next *release.Request, marks operator.Marks, target string, isForced bool,
) (warnings []string, _ error) {
	if spec.CheckName(marks.HostName) == nil && s.Peers.Gate().Allows(version.FormerNames) {
		if marks.HostName != next.Code.Spec.Name {
			next.Former.HostName = marks.HostName
		}
		if spec.CheckKey(marks.Key) == nil && marks.Key != id.KeyOf(target) {
			next.Former.Key = marks.Key
		}
	}
	if key := id.KeyOf(target); key != "" && marks.Key != "" && marks.Key != key {
		warnings = []string{fmt.Sprintf("The app now has %s in %s, and so misses whatever it has stored under its "+
			"former key.", key, spec.InstanceVariable)}
	}
	const fact = "The state has writes of a later release than its own, whose code might misread them"
	switch {
	case !marks.LeftWrites:
		return warnings, nil
	case !id.IsInstance(target):
		next.Code.Spec.Stopped, next.LeftWrites = true, true
		return []string{fmt.Sprintf("%s, so %s is stopped. Deploy a correction, or restore an earlier state, or "+
			"start it if that code can go on with them.", fact, target)}, nil
	case !isForced: // Only its service stops an instance, and would start it again.
		return nil, errorf(Conflict, "nothing was changed. %s. Restore an earlier state of %s, or make a stopped copy "+
			"with --name, or use --force if that code can go on with them", fact, target)
	}
	next.Incomplete = true // It takes a release to accept them.
	return append(warnings, fact+"."), nil
}
