package catalog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	grpcpeer "google.golang.org/grpc/peer"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer/pki"
)

const (
	// attemptTimeout bounds one try at one etcd member. It allows for a
	// handshake and a quorum's round trip between continents.
	attemptTimeout = 4 * time.Second
	// loadTimeout bounds each step in reading the catalog, but for its pages.
	loadTimeout = 30 * time.Second
	pageRecords = 2048
	// changeTimeout bounds all tries at a change. It allows for an election.
	changeTimeout = 12 * time.Second
	// minProbeInterval is how often a session is tested, since a watch on a member
	// that is paused or cut off only falls silent.
	minProbeInterval = 2 * time.Second
	// maxProbesPerSecond is for all of a cluster's nodes together.
	maxProbesPerSecond = 100
	reconnectPause     = 200 * time.Millisecond
	// damagePause is how long a member that has shown damage counts as down.
	damagePause = 30 * time.Second
	// fullPause is how often a write is tried again while etcd has no room.
	fullPause = time.Second
)

// followedEnd ends the range of keys that mirrors follow: the records, and after them the seal.
var followedEnd = clientv3.GetPrefixRangeEnd(sealPrefix)

var errConnectionLost = errors.New("the connection was lost")

// errFull is an [ErrUnavailable] from an etcd that answers, and has no room.
type errFull struct{}

func (errFull) Error() string {
	return "the catalog is full, and takes no changes; an operator must restart its members, one at a time, with a larger --quota"
}

func (errFull) Is(target error) bool { return target == ErrUnavailable }

// session is a connection to one etcd member that was in a quorum.
//
// etcd's own client spreads calls over all members, paused ones too, and backs
// off for up to two minutes. Racing fresh connections instead finds the nearest
// working member, and does so as soon as there is one.
type session struct {
	client   *clientv3.Client
	endpoint string
	ctx      context.Context
	end      context.CancelCauseFunc
	member   pki.Identity
	// began is when all records had been read.
	began time.Time
	// upSince is when the member became part of a quorum, if it has said.
	upSince atomic.Pointer[time.Time]
	// caughtUp is set once the mirror has all that etcd had when the session began.
	caughtUp atomic.Bool
	catchUps catchUps

	receivedBytes atomic.Int64
}

// Connected reports whether etcd answered when it was last asked.
func (c *Catalog) Connected() bool { return c.session.Load() != nil }

// ConnectedFor returns how long the present connection to etcd has lasted, or zero.
// That member of etcd has been running for at least as long.
func (c *Catalog) ConnectedFor() time.Duration {
	if s := c.session.Load(); s != nil {
		return time.Since(s.began)
	}
	return 0
}

func (c *Catalog) follow(ctx context.Context) {
	for reported := false; ctx.Err() == nil; {
		s, err := c.connect(ctx)
		if err == nil {
			reported = false
			err := c.mirror(s)
			if cause := context.Cause(s.ctx); errors.Is(cause, ErrDamaged) {
				err = cause
			}
			if errors.Is(err, ErrDamaged) {
				c.damagedAt[s.endpoint], c.reached = time.Now(), bookmark{}
				c.config.Logger.Error("a member of the catalog is damaged, and must be replaced",
					"endpoint", s.endpoint, "error", err)
			} else if ctx.Err() == nil {
				c.config.Logger.Info("lost a member of the catalog, and looking for another", "error", err)
			}
		} else if !reported && ctx.Err() == nil {
			reported = true
			c.config.Logger.Warn("the catalog is unreachable; services carry on, but none can be deployed", "error", err)
		}
		if c.whole.Load() {
			c.setLoaded()
		}
		notify.Sleep(ctx, reconnectPause+rand.N(reconnectPause))
	}
}

// connect returns a session with the first member to answer.
func (c *Catalog) connect(ctx context.Context) (*session, error) {
	race, stop := context.WithTimeout(ctx, attemptTimeout)
	defer stop()
	type result struct {
		session *session
		err     error
	}
	results := make(chan result)
	endpoints := slices.DeleteFunc(slices.Clone(c.config.Endpoints), func(endpoint string) bool {
		at, wasDamaged := c.damagedAt[endpoint]
		return wasDamaged && time.Since(at) < damagePause
	})
	for _, endpoint := range endpoints {
		go func() {
			s, err := c.dial(ctx, endpoint)
			if err == nil {
				s.member, _, err = s.probe(race)
				if err != nil {
					s.end(err)
					err = fmt.Errorf("%s: %w", endpoint, err)
				}
			}
			results <- result{s, err}
		}()
	}
	var winner *session
	failure := errors.New("no endpoints that are sound")
	for range endpoints {
		switch r := <-results; {
		case r.err != nil:
			failure = r.err
		case winner == nil:
			winner = r.session
			stop()
		default:
			r.session.end(nil)
		}
	}
	if winner == nil {
		return nil, failure
	}
	return winner, nil
}

func (c *Catalog) dial(ctx context.Context, endpoint string) (*session, error) {
	s := &session{endpoint: endpoint}
	if !strings.Contains(endpoint, "://") {
		endpoint = "https://" + endpoint
	}
	var dialer net.Dialer
	if c.config.SourceIP != nil {
		dialer.LocalAddr = &net.TCPAddr{IP: c.config.SourceIP}
	}
	s.ctx, s.end = context.WithCancelCause(ctx)
	var dialled atomic.Bool
	client, err := clientv3.New(clientv3.Config{
		Endpoints: []string{endpoint},
		TLS:       c.config.TLS,
		Logger:    zap.NewNop(),
		DialOptions: []grpc.DialOption{
			grpc.WithChainUnaryInterceptor(s.checkReply),
			grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
				// A second connection could lead to a member that has come back with older records.
				if dialled.Swap(true) {
					s.end(errConnectionLost)
					return nil, errConnectionLost
				}
				conn, err := dialer.DialContext(ctx, "tcp", addr)
				if err != nil {
					return nil, err
				}
				return countingConn{conn, &s.receivedBytes}, nil
			}),
		},
		MaxUnaryRetries: 1,
	})
	if err != nil {
		s.end(err)
		return nil, err
	}
	s.client = client
	context.AfterFunc(s.ctx, func() { _ = client.Close() })
	return s, nil
}

// checkReply ends the session at a damaged record, which no caller then sees.
func (s *session) checkReply(
	ctx context.Context, method string, request, reply any,
	conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	if err := invoke(ctx, method, request, reply, conn, options...); err != nil {
		return err
	}
	err := CheckMessage(reply)
	if err != nil {
		s.end(err)
	}
	return err
}

// probe makes a linearizable read, which only a member of a quorum can
// answer, and returns who did, and etcd's revision.
func (s *session) probe(ctx context.Context) (pki.Identity, int64, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	request := &etcdserverpb.RangeRequest{Key: []byte(recordsPrefix)}
	// Unlike the client's Get, this fails at once if the connection is refused.
	var member grpcpeer.Peer
	var header metadata.MD
	ctx = metadata.AppendToOutgoingContext(ctx, UptimeHeader, "?")
	kv := etcdserverpb.NewKVClient(s.client.ActiveConnection())
	reply, err := kv.Range(ctx, request, grpc.Peer(&member), grpc.Header(&header))
	s.noteUptime(header)
	security, _ := member.AuthInfo.(credentials.TLSInfo)
	return pki.Remote(security.State), reply.GetHeader().GetRevision(), err
}

// mirror reads the whole catalog and then follows it, until the session fails.
func (c *Catalog) mirror(s *session) error {
	var probing sync.WaitGroup
	probing.Go(func() { c.keepProbing(s) })
	probing.Go(func() { c.enforceRevocations(s) })
	defer c.currentUntil.Store(nil)
	defer probing.Wait()
	defer c.endSession(s, nil)

	if err := c.load(s); err != nil {
		return err
	}
	s.began = time.Now()
	c.session.Store(s)
	c.connected.Broadcast()
	probing.Go(func() { c.keepMerging(s) })
	c.config.Logger.Info("following the catalog", "endpoint", s.client.Endpoints()[0])
	watch := s.client.Watch(clientv3.WithRequireLeader(s.ctx), recordsPrefix,
		clientv3.WithRange(followedEnd), clientv3.WithRev(c.reached.revision+1), clientv3.WithFilterDelete())
	probing.Go(s.askIfCaughtUp)
	s.catchUps.advance(c.reached.revision)
	probing.Go(func() { c.keepCatchingUp(s) })
	for changes := range watch {
		if err := changes.Err(); err != nil {
			if changes.CompactRevision != 0 {
				c.reached = bookmark{}
			}
			return err
		}
		if changes.IsProgressNotify() {
			c.noteCaughtUp(s)
			s.catchUps.advance(changes.Header.Revision)
			continue
		}
		for _, change := range changes.Events {
			if err := checkValue(change.Kv.Key, change.Kv.Value); err != nil {
				return err
			}
			if isSealKey(change.Kv.Key) {
				c.editSeal(func(s *sealState) { s.take(change.Kv) })
			} else {
				c.take(change.Kv)
			}
			c.reached.revision = change.Kv.ModRevision
			c.reached.note(change.Kv)
			c.followed.Store(c.reached.revision)
		}
		s.catchUps.advance(c.reached.revision)
		c.markIfWhole()
	}
	return cmp.Or(context.Cause(s.ctx), errors.New("the watch ended"))
}

func (c *Catalog) probeInterval() time.Duration {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return max(minProbeInterval, time.Duration(len(c.nodes))*time.Second/maxProbesPerSecond)
}

// keepProbing ends the session when its member stops answering.
func (c *Catalog) keepProbing(s *session) {
	for notify.Sleep(s.ctx, c.probeInterval()) {
		asked, bytesBefore := time.Now(), s.receivedBytes.Load()
		_, _, err := s.probe(s.ctx)
		// On a slow link, the reply can wait behind records.
		if err != nil && s.receivedBytes.Load()-bytesBefore < leastProgressBytes {
			s.end(err)
		} else if err == nil && s.caughtUp.Load() {
			c.noteCurrent(asked)
		}
	}
}

// askIfCaughtUp asks again and again, since etcd answers only once the watch has been sent all that it had missed.
func (s *session) askIfCaughtUp() {
	for pause := reconnectPause / 4; !s.caughtUp.Load() && s.ctx.Err() == nil; pause = min(2*pause, minProbeInterval) {
		_ = s.client.RequestProgress(clientv3.WithRequireLeader(s.ctx)) // the watch fails too
		notify.Sleep(s.ctx, pause)
	}
}

func (c *Catalog) noteCaughtUp(s *session) {
	s.caughtUp.Store(true)
	c.noteCurrent(time.Now())
}

// noteCurrent has [Mirror.Current] last until the next probe would have failed, even if this process is paused meanwhile.
func (c *Catalog) noteCurrent(at time.Time) {
	c.currentUntil.Store(new(at.Add(c.probeInterval() + attemptTimeout)))
}

// bookmark is how far a mirror has followed etcd. Without one, every node would read
// the whole catalog whenever etcd faltered, which in a large fleet would finish it off.
type bookmark struct {
	// generation is etcd's ID for its cluster, which a rebuild changes.
	generation uint64
	revision   int64
	// last is the latest record by then. An etcd that was restored has another.
	last *mvccpb.KeyValue
	// start is the record under [StartKey] by then, if any. That etcd has another even if it has come to store the same last one.
	start *mvccpb.KeyValue
}

func (b *bookmark) note(record *mvccpb.KeyValue) {
	if b.last == nil || record.ModRevision >= b.last.ModRevision {
		b.last = record
	}
	if string(record.Key) == StartKey {
		b.start = record
	}
}

// holdsAt reports whether etcd has the history that b belongs to, and whether that ends at b.
func (b bookmark) holdsAt(ctx context.Context, kv clientv3.KV) (holds, ends bool, err error) {
	if b.last == nil {
		return false, false, nil
	}
	for _, known := range []*mvccpb.KeyValue{b.last, b.start} {
		reply, err := kv.Get(ctx, cmp.Or(string(known.GetKey()), StartKey), clientv3.WithRev(b.revision))
		if errors.Is(err, rpctypes.ErrCompacted) || errors.Is(err, rpctypes.ErrFutureRev) {
			return false, false, nil
		} else if err != nil {
			return false, false, err
		}
		var stored *mvccpb.KeyValue
		if len(reply.Kvs) > 0 {
			stored = reply.Kvs[0]
		}
		if reply.Header.ClusterId != b.generation || stored.GetModRevision() != known.GetModRevision() ||
			stored.GetVersion() != known.GetVersion() || !bytes.Equal(stored.GetValue(), known.GetValue()) {
			return false, false, nil
		}
		ends = reply.Header.Revision == b.revision
	}
	return true, ends, nil
}

// load registers this node, and reads all records unless the mirror can go on from its bookmark.
// It takes a round trip for each page, and none for each record, so a distant node finishes it too.
func (c *Catalog) load(s *session) error {
	ctx, cancel := context.WithTimeout(s.ctx, loadTimeout)
	defer cancel()
	if err := c.exchangeVersion(ctx, s.client); err != nil {
		return err
	}
	if listed, err := c.register(ctx, s); listed && isFull(err) {
		c.unregistered.Store(true)
	} else if err != nil {
		return err
	}
	err := c.learnStart(ctx, s.client)
	if err != nil {
		return err
	}
	holds, ends, err := c.reached.holdsAt(ctx, s.client)
	if err != nil {
		return err
	} else if holds {
		if ends {
			c.noteCaughtUp(s)
		}
		return nil
	}
	c.unshown.mark(c.keys()...)
	var read bookmark
	seal := sealState{sealed: true}
	for from, more := recordsPrefix, true; more; {
		var err error
		if from, more, err = c.loadPage(s, from, &read, &seal); err != nil {
			return err
		}
	}
	c.editSeal(func(s *sealState) { *s = seal })
	// This comes before the session is used, so that a node which knows better never takes such a catalog for open.
	if err := c.sealIfBehind(s); err != nil && !isFull(err) {
		return err
	}
	c.reached = read
	c.followed.Store(read.revision)
	c.markIfWhole()
	c.noteCaughtUp(s)
	c.setLoaded()
	return nil
}

// register also reports whether etcd had any record of this node at its site.
func (c *Catalog) register(ctx context.Context, s *session) (listed bool, err error) {
	if err := c.found(ctx, s.client); err != nil && !isFull(err) {
		return false, err
	}
	var marked Node
	enter := func(n *Node) error {
		listed = n.Name != ""
		if listed && n.Addr != c.config.Self.Addr && c.config.BeforeMoving != nil {
			c.config.BeforeMoving(ctx, n.Addr)
		}
		known, _ := c.Node(c.config.Self.Name)
		marked = cmp.Or(*n, known).with(known)
		if marked.Name != "" && marked.Site != c.config.Self.Site {
			return errOtherSite
		}
		*n = c.config.Self
		n.Draining, n.Drains, n.Moves = marked.Draining, marked.Drains, marked.Moves
		n.CountsMoves = marked.Name != "" // A new node has made no change that could be undone.
		return nil
	}
	for {
		if err := updateNode(ctx, s.client, c.config.Self.Name, enter); !errors.Is(err, errOtherSite) {
			return listed, err
		}
		if err := c.changeSite(ctx, s.client, marked); err != nil {
			return false, err
		}
	}
}

// stayRegistered registers again if etcd had no room before, or if another mirror has listed this node at another site.
func (c *Catalog) stayRegistered(s *session) error {
	self, listed := c.Node(c.config.Self.Name)
	if moved := listed && self.Site != c.config.Self.Site; !moved && !c.unregistered.Load() {
		return nil
	}
	ctx, cancel := context.WithTimeout(s.ctx, loadTimeout)
	defer cancel()
	_, err := c.register(ctx, s)
	c.unregistered.Store(err != nil)
	return err
}

// isFull reports whether etcd refused a write for want of room. That never ends a session,
// since etcd still answers reads, and a group that has restarted waits for one.
func isFull(err error) bool { return errors.Is(err, rpctypes.ErrNoSpace) }

// markIfWhole may be called only once all of etcd's records have been read.
func (c *Catalog) markIfWhole() {
	if c.Sealed() {
		return
	}
	c.olderCache.Store(nil)
	if c.awaitsRollCall() { // A new disk must not pass for one that was kept.
		return
	}
	if !c.whole.Swap(true) {
		if c.config.Founding {
			c.config.Founded()
		}
		c.cache.touch(wholeKey)
	}
}

// loadPage reads records from a key on, at the revision of the first page. It takes as long as the link needs,
// since [Catalog.keepProbing] ends the session once nothing arrives.
func (c *Catalog) loadPage(
	s *session, from string, read *bookmark, seal *sealState,
) (next string, more bool, err error) {
	reply, err := s.client.Get(s.ctx, from,
		clientv3.WithRange(followedEnd), clientv3.WithRev(read.revision), clientv3.WithLimit(pageRecords))
	if err != nil {
		return "", false, err
	}
	read.generation, read.revision = reply.Header.ClusterId, cmp.Or(read.revision, reply.Header.Revision)
	for _, record := range reply.Kvs {
		if isSealKey(record.Key) {
			seal.take(record)
		} else {
			c.take(record)
		}
		read.note(record)
		next = string(record.Key) + "\x00"
	}
	return next, reply.More, nil
}

func (c *Catalog) take(record *mvccpb.KeyValue) {
	key, isRecord := strings.CutPrefix(string(record.Key), recordsPrefix)
	if !isRecord {
		return
	}
	c.showing.RLock()
	news, err := c.decode(key, record.Value)
	if news {
		c.cache.touch(key)
	}
	c.showing.RUnlock()
	if err != nil {
		c.config.Logger.Warn("ignoring a record in the catalog", "key", key, "error", err)
	}
	c.noteShown(key, record.Value)
}

func (c *Catalog) endSession(s *session, cause error) {
	s.end(cause)
	c.session.CompareAndSwap(s, nil)
}

func (c *Catalog) awaitSession(ctx context.Context) (s *session, err error) {
	err = c.connected.Until(ctx, func() bool { s = c.session.Load(); return s != nil })
	return s, cmp.Or(ctx.Err(), err)
}

// do runs op on one session after another, until it succeeds or is refused.
func (c *Catalog) do(caller context.Context, op func(context.Context, *clientv3.Client) error) error {
	ctx, cancel := context.WithTimeout(caller, changeTimeout)
	defer cancel()
	for failure := ErrUnavailable; ; {
		s, err := c.awaitSession(ctx)
		if err != nil {
			return cmp.Or(caller.Err(), failure)
		}
		attempt, cancel := context.WithTimeout(ctx, attemptTimeout)
		err = op(attempt, s.client)
		cancel()
		if err == nil || errors.Is(err, ErrConflict) {
			return err
		}
		if errors.Is(err, rpctypes.ErrRequestTooLarge) || errors.Is(err, rpctypes.ErrTooManyOps) {
			return conflictf("the catalog cannot store so large a change: %v", err)
		}
		if errors.Is(err, ErrSealed) {
			if awaited, isOn := c.RollCall(); isOn {
				return awaited
			}
			seal, _ := c.Seal()
			return seal
		}
		if isFull(err) {
			failure = errFull{}
			notify.Sleep(ctx, fullPause) // its members may be making room
		} else if ctx.Err() == nil && !errors.Is(err, errRaced) {
			c.endSession(s, err)
		}
	}
}
