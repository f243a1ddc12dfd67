package devcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/driftwell/driftwell/internal/devcluster/relay"
)

// The descriptors that the supervisor is started with.
const (
	socketFd = 3
	lockFd   = 4
)

// supervisor owns a running cluster. Its fields are fixed before it takes requests.
type supervisor struct {
	dir      layout
	plan     plan
	logger   *slog.Logger
	network  *relay.Network
	nodes    []*machine
	catalog  []*machine
	machines []*machine // both
}

// Supervise is the body of the process that [Up] starts. When ctx ends it takes
// the cluster down; if it is killed instead, the cluster's processes die with it.
func Supervise(ctx context.Context, dir string, logger *slog.Logger) error {
	syscall.CloseOnExec(lockFd)
	socket := os.NewFile(socketFd, "socket")
	listener, err := net.FileListener(socket)
	if err = errors.Join(err, socket.Close()); err != nil {
		return fmt.Errorf("a supervisor is started only by `driftwell dev up`: %w", err)
	}
	s := &supervisor{dir: layout(dir), logger: logger}
	s.plan, err = s.dir.loadPlan()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if s.plan.EndWithCaller {
		go func() {
			_, _ = io.Copy(io.Discard, os.Stdin)
			cancel()
		}()
	}
	if err := os.Mkdir(s.plan.RuntimeDir, 0o700); err != nil {
		return err
	}
	if err := s.wire(); err != nil {
		return err
	}
	// The network is many tiny steps. With threads to spare, waking them for each took two fifths of its time.
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), 2+(runtime.NumCPU()+len(s.machines))/16+s.network.Lanes()))
	s.serve(ctx, listener)
	// Waiting for the children here leaves no zombies for init to find.
	err = inParallel(s.machines, (*machine).halt)
	s.network.Close()
	return errors.Join(err, teardown(s.dir))
}

func (s *supervisor) serve(ctx context.Context, listener net.Listener) {
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	var serving sync.WaitGroup
	defer serving.Wait()
	for ctx.Err() == nil {
		conn, err := listener.Accept()
		if err != nil { // closed, or out of descriptors for the moment
			time.Sleep(pollInterval)
			continue
		}
		serving.Go(func() { s.answer(ctx, conn) })
	}
}

func (s *supervisor) answer(ctx context.Context, conn net.Conn) {
	const maxRequestBytes, patience = 1 << 20, 10 * time.Second
	defer func() { _ = conn.Close() }()
	var req request
	_ = conn.SetReadDeadline(time.Now().Add(patience))
	if json.NewDecoder(io.LimitReader(conn, maxRequestBytes)).Decode(&req) != nil {
		return
	}
	var r reply
	if req.Verb == verbStatus {
		r.Status = s.status()
	} else {
		s.logger.Info(string(req.Verb), "target", req.Target, "other", req.Other, "one_way", req.OneWay)
		if err := s.perform(ctx, req); err != nil {
			s.logger.Error(string(req.Verb)+" failed", "target", req.Target, "error", err)
			r.Error = err.Error()
		}
	}
	_ = conn.SetWriteDeadline(time.Now().Add(patience))
	_ = json.NewEncoder(conn).Encode(r) // the caller may have stopped waiting
}

func (s *supervisor) status() Status {
	status := Status{Links: s.network.Traffic(), SupervisorPid: os.Getpid()}
	for _, m := range s.nodes {
		status.Nodes = append(status.Nodes, m.status())
	}
	for _, m := range s.catalog {
		status.Catalog = append(status.Catalog, m.status())
	}
	return status
}

func (s *supervisor) perform(ctx context.Context, req request) error {
	switch req.Verb {
	case verbBoot:
		return s.boot(ctx)
	case verbHeal:
		s.network.Heal()
		return nil
	case verbIsolate, verbCut, verbSlow:
		return s.disturb(req)
	case verbLose:
		return s.lose(req.Target, req.Percent)
	}
	targets, err := s.find(req.Target, s.nodes)
	if req.Verb == verbNoise && req.Target == Everywhere {
		targets, err = s.nodes, nil
	}
	if err != nil {
		return err
	}
	return inParallel(targets, func(m *machine) error {
		if err := m.perform(ctx, req); err != nil {
			return fmt.Errorf("%s %s: %w", req.Verb, m.name, err)
		}
		if req.Verb == verbStart {
			s.settle(ctx, m)
		}
		return nil
	})
}

// disturb carries out a fault of the network.
func (s *supervisor) disturb(req request) error {
	near, err := s.find(req.Target, s.machines)
	if err != nil {
		return err
	}
	far := s.allBut(near)
	if req.Verb != verbIsolate {
		if far, err = s.find(req.Other, s.machines); err != nil {
			return err
		}
	}
	from, to := names(near), names(far)
	if req.Verb == verbSlow {
		if slow := req.Slowness; slow.Delay < 0 || slow.Jitter < 0 || (slow.Mbit != 0 && slow.Mbit < minMbit) {
			return fmt.Errorf("delay and jitter must not be negative, and a rate must be at least %g Mbit/s", minMbit)
		}
		s.network.Impair(from, to, req.Slowness)
		s.network.Impair(to, from, req.Slowness)
		return nil
	}
	s.network.Cut(from, to)
	if !req.OneWay {
		s.network.Cut(to, from)
	}
	return nil
}

func (s *supervisor) lose(target string, percent float64) error {
	if s.plan.Topology.LossPercent == nil {
		return errors.New("this cluster's network cannot lose packets: start it with `loss_percent: 0` in its topology")
	}
	if !within(percent, 100) {
		return errors.New("the share that is lost must be from 0 to 100 percent")
	}
	if target == Everywhere {
		return inParallel(s.plan.Topology.Sites, func(site Site) error { return s.lose(site.Name, percent) })
	}
	near, err := s.find(target, s.nodes)
	if err != nil {
		return err
	}
	if !near[0].isNode() {
		return errors.New("only the links between nodes can lose packets")
	}
	s.network.Lose(names(near), names(s.allBut(near)), percent)
	s.network.Lose(names(s.allBut(near)), names(near), percent)
	return nil
}

func (s *supervisor) allBut(these []*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return slices.Contains(these, m) })
}

// find returns the machines that target names. A site stands for those of
// candidates that are at it.
func (s *supervisor) find(target string, candidates []*machine) ([]*machine, error) {
	if target == Catalog {
		return s.catalog, nil
	}
	if i := slices.Index(names(s.machines), target); i >= 0 {
		return s.machines[i : i+1], nil
	}
	atSite := slices.DeleteFunc(slices.Clone(candidates), func(m *machine) bool { return m.site != target })
	if len(atSite) == 0 {
		return nil, fmt.Errorf("there is no node or site %q; the nodes are %v", target, names(s.nodes))
	}
	return atSite, nil
}

func names(machines []*machine) []string {
	all := make([]string, len(machines))
	for i, m := range machines {
		all[i] = m.name
	}
	return all
}
