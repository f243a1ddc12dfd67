package admin

// What the restores from a backup and from an archive both check, and record.

import (
	"context"
	"net/http"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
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
