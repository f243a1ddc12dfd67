package admin

// These look at a service's archive, and look after it.

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/archive/restore"
	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

// clockSlack is how far in the future a time may be and still mean now, since the asker's clock may be ahead.
const clockSlack = time.Minute

// ArchiveSource says where a name's archive is. The zero value means where this cluster keeps it.
type ArchiveSource struct {
	From spec.Archive `json:"from,omitzero"`
	// Key is another cluster's. Only an operator may give one, since whoever has a key can forge an archive.
	Key string `json:"key,omitempty"`
	// StoreSecrets are those with which the store is entered.
	StoreSecrets map[string]string `json:"store_secrets,omitempty"`
}

// MomentRequest names a moment in a service's history. With neither At nor Ago, that is the present.
type MomentRequest struct {
	ArchiveSource
	At time.Time `json:"at,omitzero"`
	// Ago counts back from the node's own time.
	Ago *time.Duration `json:"ago_ns,omitempty"`
	// Chosen says that At is a [Moment.Asked], which a primary's clock may have put in this node's future.
	Chosen bool `json:"chosen,omitempty"`
	// Unproven takes the archive's best state for that time, even if it may lack writes that were acknowledged by then.
	Unproven bool `json:"unproven,omitempty"`
}

// Moment is what a restore or a fork would begin with.
type Moment struct {
	archive.Point
	// Asked is the time that was asked for. It is zero for the present.
	Asked time.Time `json:"asked,omitzero"`
	// MayBeShort says that it is the archive's last cut before the service stopped or restarted.
	MayBeShort bool `json:"may_be_short,omitempty"`
	// MayBeOutdated says that the service may have had later secrets and safeguards than the archive has.
	MayBeOutdated bool `json:"may_be_outdated,omitempty"`
	// Unproven says why a moment that was chosen by force may lack writes.
	Unproven string `json:"unproven,omitempty"`
	// Undated is as in [archive.Plan].
	Undated uint64 `json:"undated,omitempty"`
	// Bytes is how much of the archive must be read.
	Bytes       int64     `json:"bytes"`
	Tenant      id.Tenant `json:"tenant,omitempty"`
	Spec        string    `json:"spec"`
	ImageDigest string    `json:"image_digest"`
	// Secrets are only named.
	Secrets []string `json:"secrets,omitempty"`
	// Keys, in the result of a rehearsal, are those that had an instance.
	Keys []string `json:"keys,omitempty"`
	// OwedKeys are those of them that an earlier restore had yet to bring back, with its time.
	OwedKeys map[string]time.Time `json:"owed_keys,omitempty"`
	// UnfoundKeys are owed too, but this archive lacks them.
	UnfoundKeys []string `json:"unfound_keys,omitempty"`
	// LaterKeys had none then, but have had one since.
	LaterKeys []string `json:"later_keys,omitempty"`
	// Node is one at which the moment's spec allows its data, for a rehearsal.
	Node catalog.Node `json:"node,omitzero"`
	// Existing is the service that has the name now, if any. Silent is set if it has no primary that answers.
	Existing *Summary `json:"existing,omitempty"`
	Silent   bool     `json:"silent,omitempty"`
	// InService is set for an instance whose service exists, even if the instance does not.
	InService bool `json:"in_service,omitempty"`
}

// ArchiveFate says what becomes of a service's archive when the service is deleted.
type ArchiveFate struct {
	// Store is empty if the service is not archived. Own is set if its spec names the store.
	Store string        `json:"store,omitempty"`
	Own   bool          `json:"own,omitempty"`
	Keep  time.Duration `json:"keep_ns,omitempty"`
	// Endpoint is the server of its own store, if its spec names one.
	Endpoint string `json:"endpoint,omitempty"`
	// Problem says why the archive is behind, if it is.
	Problem string `json:"problem,omitempty"`
}

// archives answers for the archives of all services.
type archives struct{ *Server }

// origin finds the history of the name in a request's path.
func (a archives) origin(r *http.Request, source ArchiveSource) (*restore.Origin, error) {
	name := r.PathValue("name")
	if err := spec.CheckTarget(name); err != nil {
		return nil, errorf(Invalid, "%v", err)
	}
	if a.Restorer == nil {
		return nil, errNoArchives
	}
	record, err := a.Catalog.FetchOnceOpen(r.Context(), id.ParentOf(name))
	if err != nil {
		return nil, err
	}
	if err := mayChoose(r.Context(), record); err != nil {
		return nil, err
	}
	if source.Key != "" && !callerOf(r.Context()).Operator {
		return nil, errorf(Forbidden, "only an operator may restore from another cluster's archive")
	}
	if key, err := archive.ParseKey(source.Key); err == nil && key != a.Restorer.Stores.Key {
		record = catalog.Service{ID: id.Service{Name: name}, State: catalog.Deleted} // This cluster's is another service.
	}
	var origin *restore.Origin
	if id.IsInstance(name) {
		origin, err = a.originUnder(r.Context(), record, name)
	} else {
		origin, err = a.Restorer.Find(r.Context(), record)
	}
	if caller := callerOf(r.Context()); err == nil && !caller.Operator {
		account, _ := a.Catalog.Tenant(caller.Tenant)
		origin.Owner.Account = account.Account
	}
	return origin, err
}

// originUnder finds the history of an instance, whose service may be gone.
func (a archives) originUnder(ctx context.Context, parent catalog.Service, name string) (o *restore.Origin, err error) {
	record := catalog.NoInstance(name, parent)
	if hasInstances(parent) {
		if record, err = a.Catalog.FetchOnceOpen(ctx, name); err != nil {
			return nil, err
		}
	}
	record.Tenant = parent.Tenant
	if o, err = a.Restorer.Find(ctx, record); err != nil {
		return nil, err
	}
	o.Guarding = parent
	o.Owner = archive.OwnerOf(parent).Instance(record)
	if hasInstances(parent) {
		o.Parent, err = a.Restorer.Find(ctx, parent)
	}
	return o, err
}

// archived is [archives.origin] with the archive open.
func (a archives) archived(r *http.Request, source ArchiveSource) (*restore.Origin, error) {
	origin, err := a.origin(r, source)
	if err != nil {
		return nil, err
	}
	err = origin.OpenArchive(callerOf(r.Context()).Tenant, source.From, source.StoreSecrets)
	if err == nil && source.Key != "" {
		origin.Archive.Key, err = archive.ParseKey(source.Key)
	}
	if err != nil {
		return nil, errorf(Invalid, "%v", err)
	}
	return origin, nil
}

var errNoArchives = errorf(Conflict, "this node has no archives")

// moment also returns the time that the request means.
func (a archives) moment(r *http.Request, request MomentRequest) (m *restore.Moment, at time.Time, err error) {
	if a.Restorer == nil {
		return nil, at, errNoArchives
	}
	now := a.Restorer.Now()
	switch at = request.At; {
	case request.Ago != nil:
		at = now.Add(-request.Ago.Abs())
	case at.IsZero():
		m, err = a.present(r)
		return m, at, err
	case request.Chosen:
	case at.Sub(now) > clockSlack:
		return nil, at, errorf(Invalid, "%s is in the future; it is now %s", archive.FormatTime(at), archive.FormatTime(now))
	case at.After(now):
		at = now
	}
	origin, err := a.archived(r, request.ArchiveSource)
	if err != nil {
		return nil, at, err
	}
	if request.Ago != nil && *request.Ago == 0 {
		m, at, err = origin.Now(r.Context(), now, request.Unproven)
	} else {
		origin.AcceptsLastStored = request.Chosen // Only `now` can have chosen that.
		m, err = origin.At(r.Context(), at, request.Unproven)
	}
	// A catalog that was lost may have let the name pass to another tenant.
	if err == nil && !mayRead(r.Context(), origin.Owner, m.Plan.Timeline, m.Code.Terms) {
		return nil, at, errorf(Forbidden, "at that time the name was another tenant's")
	} else if err == nil {
		m.IsStranded = a.isStranded(r.Context(), m)
	}
	return m, at, err
}

// mayRead reports whether the caller may have the data of a timeline with those terms.
func mayRead(ctx context.Context, o archive.Owner, t archive.Timeline, terms archive.Terms) bool {
	caller := callerOf(ctx)
	o.Record.Tenant = caller.Tenant
	return caller.Operator || o.Owns(t, terms)
}

func (a archives) present(r *http.Request) (*restore.Moment, error) {
	origin, err := a.origin(r, ArchiveSource{})
	if err != nil {
		return nil, err
	} else if origin.Record.State != catalog.Ready {
		return nil, a.unknown(origin.Name)
	}
	return origin.Present()
}

func (a archives) describe(m *restore.Moment, asked time.Time) Moment {
	described := Moment{
		Point: m.Point, Asked: asked, Tenant: m.Code.Tenant, Spec: m.Spec, ImageDigest: m.Code.ImageDigest,
		Secrets: slices.Sorted(maps.Keys(m.Secrets())), Silent: m.Silence != nil && !m.IsStranded,
		MayBeOutdated: m.MayBeOutdated && !m.IsStranded, InService: m.Parent != nil,
	}
	if m.Plan != nil {
		described.MayBeShort, described.Bytes, described.Undated = m.MayBeShort, m.Plan.Bytes, m.Plan.Undated
	}
	if m.Unproven != nil {
		described.Unproven = m.Unproven.Error()
	}
	if m.Record.State != catalog.Deleted {
		described.Existing = new(a.summarize(m.Record))
	}
	if nodes := a.mayRehearse(m); len(nodes) > 0 {
		described.Node = catalog.Node{Name: nodes[0].Name, Site: nodes[0].Site, Admin: nodes[0].Admin}
	}
	return described
}

// mayRehearse returns the live nodes at which a moment's data may be, best first.
func (a archives) mayRehearse(m *restore.Moment) []catalog.Node {
	nodes := a.alive(usable(spec.Spec{Sites: m.Sites}, usable(m.Record.Spec, a.Catalog.Nodes())))
	return rankForRehearsal(nodes, m.Record.Primary)
}

// rankForRehearsal puts upgraded nodes first, since a client asks no other, and spares the primary if it can.
func rankForRehearsal(nodes []catalog.Node, primary id.Node) []catalog.Node {
	if i := slices.IndexFunc(nodes, func(n catalog.Node) bool { return n.Name == primary }); i >= 0 {
		nodes = slices.Concat(nodes[i+1:], nodes[:i+1])
	}
	slices.SortStableFunc(nodes, func(a, b catalog.Node) int { return cmp.Compare(b.Protocol, a.Protocol) })
	return nodes
}

// choose says which moment a request names, and changes nothing.
func (a archives) choose(r *http.Request, request MomentRequest) (Moment, error) {
	m, asked, err := a.moment(r, request)
	if err != nil {
		return Moment{}, err
	}
	return a.describe(m, asked), nil
}

// rehearse rebuilds a moment as a restore would, and throws it away.
func (a archives) rehearse(r *http.Request, progress func(operator.Progress)) (Moment, error) {
	request, _, err := readJSON[MomentRequest](r)
	if err != nil {
		return Moment{}, err
	}
	m, asked, err := a.moment(r, request)
	if err != nil {
		return Moment{}, err
	}
	if !slices.Contains(catalog.Names(a.mayRehearse(m)), a.self) {
		return Moment{}, errorf(Invalid, "the data of %s may not be at %s", m.Name, a.self)
	}
	staged, err := a.Restorer.Stage(m.Record.Tenant)
	if err != nil {
		return Moment{}, err
	}
	defer staged.Discard()
	if _, err := m.Fill(r.Context(), staged, progress); err != nil {
		return Moment{}, err
	}
	rebuilt := a.describe(m, asked)
	owed := slices.Sorted(maps.Keys(m.Owed))
	unlisted, later, err := m.OtherKeys(r.Context())
	if err != nil {
		return Moment{}, err
	}
	rebuilt.Keys = slices.Concat(m.Keys, unlisted, slices.Sorted(maps.Keys(m.Owed)))
	rebuilt.OwedKeys, rebuilt.LaterKeys = m.Owed, later
	rebuilt.UnfoundKeys = slices.DeleteFunc(owed, func(key string) bool { _, isFound := m.Owed[key]; return isFound })
	err = m.ReadImage(r.Context(), func(pack io.Reader) error { return image.CheckPack(pack, m.Code.ImageDigest) })
	return rebuilt, err
}

func (a archives) survey(r *http.Request, source ArchiveSource) (archive.Survey, error) {
	origin, err := a.archived(r, source)
	if err != nil {
		return archive.Survey{}, err
	}
	look := func() (survey archive.Survey, err error) {
		origin.Flush(r.Context()) // If that fails, the last span just ends earlier.
		if callerOf(r.Context()).Operator {
			survey, err = origin.Archive.Survey(r.Context(), origin.Name)
		} else {
			survey, err = origin.Archive.SurveyOwned(r.Context(), origin.Owner)
		}
		if err == nil {
			err = survey.Judge(r.Context(), origin.Owner, time.Now())
		}
		return survey, err
	}
	if survey, err := look(); err != nil || survey.IsWhole() {
		return survey, err
	}
	return look() // A listing may catch a base that is stored just before its segments.
}

// verify is [archives.survey], but also reads every object.
func (a archives) verify(r *http.Request, progress func(operator.Progress)) (archive.Survey, error) {
	survey, err := withBody(a.survey)(r)
	if err != nil {
		return survey, err
	}
	err = survey.Verify(r.Context(), restore.Meter("reading every object", survey.Bytes, progress))
	return survey, err
}

// renew has the primary store a new base.
func (a archives) renew(r *http.Request) (struct{}, error) {
	m, err := a.present(r)
	if err != nil {
		return struct{}{}, err
	}
	flushed, err := a.Restorer.Operator.FlushArchive(r.Context(), m.Record.ID, true)
	if err == nil && flushed.Problem != "" {
		err = errors.New(flushed.Problem)
	}
	return struct{}{}, err
}

func (a archives) fate(r *http.Request) (ArchiveFate, error) {
	service, err := a.named(r)
	if err != nil {
		return ArchiveFate{}, err
	}
	return a.fateOf(r.Context(), service), nil
}

// fateOf also asks the primary, since either that node or this one may have been started without the store.
func (a archives) fateOf(ctx context.Context, service catalog.Service) (fate ArchiveFate) {
	declared := service.Spec.Archive
	if a.Restorer == nil || declared.None || service.State != catalog.Ready {
		return fate
	}
	if now, _ := a.Host.Status(ctx, service.ID.Name); now.Archive != nil {
		fate = ArchiveFate{Store: cmp.Or(now.Archive.Store, "its store"), Keep: now.Archive.Keep}
		fate.Problem = now.Archive.Problem
	}
	if stores := a.Restorer.Stores; declared.To != "" {
		fate.Store, fate.Endpoint, fate.Own, fate.Keep = declared.To, declared.Endpoint, true, 0
	} else if stores.Archives(service.Spec) {
		fate.Store, fate.Keep = stores.Cluster.String(), stores.KeepOf(service.Tenant, declared)
	}
	return fate
}

func (a archives) key(*http.Request) (string, error) {
	return archive.DeriveKey(a.Credentials.SecretsKey).Text(), nil
}

// vouchedFor is [Client.checkVouchedForSecrets] for a request that may carry secrets.
func (c *Client) vouchedFor(ctx context.Context, source ArchiveSource) error {
	if source.Key == "" && len(source.StoreSecrets) == 0 {
		return nil
	}
	return c.checkVouchedForSecrets(ctx)
}

// askArchive makes a request about a name's archive that is safe to repeat.
func askArchive[T any](ctx context.Context, c *Client, name, path string, source ArchiveSource, body any) (T, error) {
	if err := c.vouchedFor(ctx, source); err != nil {
		return *new(T), err
	}
	return ask[T](ctx, c, "POST", servicePath(name)+"/archive/"+path, body)
}

// ChooseMoment says what a restore or a fork would begin with, and changes nothing.
func (c *Client) ChooseMoment(ctx context.Context, name string, request MomentRequest) (Moment, error) {
	return askArchive[Moment](ctx, c, name, "moments", request.ArchiveSource, request)
}

// SurveyArchive says which moments of a name can be restored.
func (c *Client) SurveyArchive(ctx context.Context, name string, source ArchiveSource) (archive.Survey, error) {
	return askArchive[archive.Survey](ctx, c, name, "surveys", source, source)
}

// EraseArchive erases the archive of a name that is no longer archived.
func (c *Client) EraseArchive(ctx context.Context, name string, source ArchiveSource) error {
	_, err := askArchive[struct{}](ctx, c, name, "erasures", source, source)
	return err
}

// VerifyArchive is [Client.SurveyArchive], but has every object read.
func (c *Client) VerifyArchive(
	ctx context.Context, name string, source ArchiveSource, progress func(operator.Progress),
) (archive.Survey, error) {
	if err := c.vouchedFor(ctx, source); err != nil {
		return archive.Survey{}, err
	}
	return atAnyNode(ctx, c, func(address string) (archive.Survey, error) {
		return follow[archive.Survey](ctx, c, address, servicePath(name)+"/archive/verifications", source, progress)
	})
}

// Rehearse has a moment that was chosen rebuilt and thrown away, at a site that its spec allows.
func (c *Client) Rehearse(
	ctx context.Context, name string, source ArchiveSource, chosen Moment, progress func(operator.Progress),
) (Moment, error) {
	if chosen.Node.Name == "" {
		return Moment{}, errorf(Unavailable, "no node is up at a site where the data of %s may be", name)
	}
	request := MomentRequest{ArchiveSource: source, At: chosen.Asked, Chosen: true, Unproven: chosen.Unproven != ""}
	path := servicePath(name) + "/archive/rehearsals"
	return follow[Moment](ctx, c, c.addressOf(chosen.Node), path, request, progress)
}

// RenewArchive returns once a service's archive has a new base.
func (c *Client) RenewArchive(ctx context.Context, name string) error {
	_, err := order[struct{}](ctx, c, "POST", servicePath(name)+"/archive/bases", nil)
	return err
}

// ArchiveFate says what would become of a service's archive if the service were deleted.
func (c *Client) ArchiveFate(ctx context.Context, name string) (ArchiveFate, error) {
	return ask[ArchiveFate](ctx, c, "GET", servicePath(name)+"/archive/fate", nil)
}

// ArchiveKey returns the key of all the cluster's archives.
func (c *Client) ArchiveKey(ctx context.Context) (string, error) {
	return ask[string](ctx, c, "GET", "/v1/archive/key", nil)
}
