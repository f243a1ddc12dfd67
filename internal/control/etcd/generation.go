package etcd

// etcd tells clusters apart by an ID, which it derives from the members' addresses and a token. With a fixed token,
// a member that had missed a rebuild would bring its old log into the new catalog. So each founding draws a token of
// its own, and all that descends from that founding is one generation.

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer/pki"
)

const (
	// proposalHeader is how a member without data answers the question that a running one answers with its members.
	proposalHeader = "Driftwell-Proposal"
	askTimeout     = 3 * time.Second
	askPause       = 50 * time.Millisecond
	maxAnswerBytes = 1 << 20
	// stragglerWait is how long a majority waits for the other members before it founds a catalog.
	stragglerWait = 2 * time.Second
	// watchPause is how often a member without a leader looks for another generation.
	watchPause = 2 * time.Second
	// lonelyFor is how long a founder waits for most members to follow, before it begins again.
	lonelyFor = 20 * time.Second
)

var (
	errSuperseded = errors.New("the other members have gone on without this one's generation")
	errLostData   = errors.New("this member has lost its data; start it with --enter-through, or to rebuild the catalog stop all members and start them with empty directories")
)

// answer is what another member says of itself. It has a proposal if it has no data, and is otherwise running.
type answer struct {
	proposal   string
	generation string
	members    []*membership.Member
}

// hasStarted reports whether a member has ever been part of a quorum, which is when it publishes its address.
func hasStarted(m *membership.Member) bool { return len(m.ClientURLs) > 0 }

func (a answer) established() bool { return slices.ContainsFunc(a.members, hasStarted) }

// awaits reports whether the generation has a place for this member that nobody has used.
func (c Config) awaits(a answer) bool {
	return a.established() && len(a.members) == len(c.Cluster) && slices.ContainsFunc(a.members, func(m *membership.Member) bool {
		return !hasStarted(m) && slices.Contains(m.PeerURLs, "https://"+c.Cluster[c.Name])
	})
}

func (c Config) memberDir() string { return filepath.Join(c.Dir, "member") }

func (c Config) hasData() bool { return wal.Exist(filepath.Join(c.memberDir(), "wal")) }

// generationOf returns the ID of the catalog that a token founds.
func (c Config) generationOf(token string) (string, error) {
	urls, err := types.NewURLsMap(c.initialCluster())
	if err != nil {
		return "", err
	}
	cluster, err := membership.NewClusterFromURLsMap(zap.NewNop(), token, urls)
	if err != nil {
		return "", err
	}
	return cluster.ID().String(), nil
}

func (c Config) memberClient() *http.Client {
	transport := &http.Transport{TLSClientConfig: c.Credentials.CatalogTLS(), DisableKeepAlives: true}
	return &http.Client{Timeout: askTimeout, Transport: transport}
}

// askOthers returns the answers of the members that can be reached.
func (c Config) askOthers(ctx context.Context) (answers []answer) {
	client := c.memberClient()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for name, address := range c.Cluster {
		if name == c.Name {
			continue
		}
		asking.Go(func() {
			if a, err := ask(ctx, client, address); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers = append(answers, a)
			}
		})
	}
	asking.Wait()
	return answers
}

func ask(ctx context.Context, client *http.Client, address string) (answer, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+"/members", nil)
	if err != nil {
		return answer{}, err
	}
	response, err := client.Do(request)
	if err != nil {
		return answer{}, err
	}
	defer func() { _ = response.Body.Close() }()
	a := answer{proposal: response.Header.Get(proposalHeader), generation: response.Header.Get("X-Etcd-Cluster-ID")}
	if a.proposal == "" {
		err = json.NewDecoder(io.LimitReader(response.Body, maxAnswerBytes)).Decode(&a.members)
	}
	return a, err
}

// findGeneration is for a member without data. It returns the token with which to found a catalog, or
// none once a running catalog has a place for it. Members that are all without data take the least of their proposals.
func (c Config) findGeneration(ctx context.Context) (token string, err error) {
	var proposal atomic.Pointer[string]
	proposal.Store(new(rand.Text()))
	stop, err := c.propose(&proposal)
	if err != nil {
		return "", err
	}
	defer stop()
	tokens := map[string]string{} // all that this member has proposed, by their generations
	for began, warned := time.Now(), false; ; {
		own := *proposal.Load()
		generation, err := c.generationOf(own)
		if err != nil {
			return "", fmt.Errorf("the list of members: %w", err)
		}
		tokens[generation] = own
		listening, answers := c.canEnter(ctx), c.askOthers(ctx)
		running := slices.DeleteFunc(slices.Clone(answers), func(a answer) bool { return a.proposal != "" })
		agreeing := 1
		for _, a := range answers {
			if token, known := tokens[a.generation]; known && (!a.established() || c.awaits(a)) {
				return token, nil
			} else if a.proposal == own {
				agreeing++
			} else if a.proposal != "" {
				proposal.Store(new(min(*proposal.Load(), a.proposal)))
			}
		}
		// etcd joins whichever member answers it first.
		unanimous := !slices.ContainsFunc(running, func(a answer) bool { return a.generation != running[0].generation })
		awaited := slices.ContainsFunc(running, c.awaits)
		pause := max(askPause, min(time.Since(began)/20, time.Second))
		switch established := slices.ContainsFunc(running, answer.established); {
		case awaited && unanimous:
			return "", nil
		case awaited, !unanimous && established:
		case len(c.EnterThrough) > 0 && (established || listening && len(running) == 0):
			err := c.enter(ctx)
			if err == nil {
				return "", nil
			}
			c.Logger.Warn("the catalog has not taken this member yet; the others need a quorum, and the same --cluster", "error", err)
			pause = enterPause
		case established:
			// The member that answered may be behind.
			if time.Since(began) > stragglerWait {
				return "", errLostData
			}
		case *proposal.Load() != own:
			pause = 0
		case agreeing == len(c.Cluster), 2*agreeing > len(c.Cluster) && time.Since(began) > stragglerWait:
			return own, nil
		}
		if !warned && time.Since(began) > lonelyFor {
			warned = true
			c.Logger.Warn("this member has no data, and waits for a catalog to join, or for most of the members to found one")
		}
		if !notify.Sleep(ctx, pause) {
			return "", ctx.Err()
		}
	}
}

// propose answers the other members in etcd's place, until stop is called.
func (c Config) propose(proposal *atomic.Pointer[string]) (stop func(), err error) {
	listener, err := net.Listen("tcp", c.Peer)
	if err != nil {
		return nil, fmt.Errorf("listen for other members: %w", err)
	}
	server := &http.Server{
		TLSConfig: c.Credentials.ServerTLS(pki.Node), ReadTimeout: askTimeout, ErrorLog: slog.NewLogLogger(c.Logger.Handler(), slog.LevelDebug),
		Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(proposalHeader, *proposal.Load())
			w.WriteHeader(http.StatusServiceUnavailable)
		}),
	}
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.ServeTLS(listener, "", "") }) // it ends when it is closed
	return func() {
		_ = server.Close()
		serving.Wait()
	}, nil
}

// awaitSuperseded reports, before ctx ends, that the member's generation can have no quorum, and that it could join another.
func (c Config) awaitSuperseded(ctx context.Context, server *etcdserver.EtcdServer) bool {
	own := server.Cluster().ID().String()
	for followed, warned := time.Now(), false; notify.Sleep(ctx, watchPause); {
		if server.Leader() != 0 {
			continue
		}
		counts, established := map[string]int{}, slices.ContainsFunc(server.Cluster().Members(), hasStarted)
		for _, a := range c.askOthers(ctx) {
			established = established || a.generation == own && a.established()
			counts[a.generation]++
			if a.generation == own || !a.established() || 2*counts[a.generation] <= len(c.Cluster) {
				continue
			}
			if c.awaits(a) || len(c.EnterThrough) > 0 {
				return true
			} else if !warned {
				warned = true
				c.Logger.Error("the catalog has been rebuilt since this member's data was written; start it with --enter-through")
			}
		}
		if established || 2*(counts[own]+1) > len(c.Cluster) {
			followed = time.Now()
		} else if time.Since(followed) > lonelyFor {
			return true
		}
	}
	return false
}

// setDataAside keeps the last generation's data, which etcd no longer reads.
func (c Config) setDataAside() error {
	aside := c.memberDir() + ".superseded"
	c.Logger.Warn("this member's catalog has no quorum to return to, so it begins again without data", "kept", aside)
	return errors.Join(os.RemoveAll(aside), os.Rename(c.memberDir(), aside), disk.OS{}.SyncDir(c.Dir))
}
