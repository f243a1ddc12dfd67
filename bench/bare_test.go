package bench

import (
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/devcluster/relay"
	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// bareApp is the program in Quaystall's image, with its syncs off and nothing
// around it: not even namespaces, which could only slow it.
type bareApp struct {
	b               *testing.B
	binary, dir, at string
	command         []string
	process         *exec.Cmd
}

// startBareApp adds flags to those of `quaystall serve`, which they override.
func startBareApp(b *testing.B, seed string, flags ...string) *bareApp {
	dir := filepath.Join(b.TempDir(), "data")
	must(b, os.CopyFS(dir, os.DirFS(seed)))
	return startAppIn(b, dir, flags...)
}

func startAppIn(b *testing.B, dir string, flags ...string) *bareApp {
	binary, err := images.Quaystall.Binary(b.Context())
	must(b, err)
	app := &bareApp{b: b, binary: binary, dir: dir, at: freeAddress(b), command: append([]string{"serve", "--synchronous", "off"}, flags...)}
	app.start()
	b.Cleanup(app.kill)
	return app
}

func freeAddress(b *testing.B) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(b, err)
	must(b, listener.Close())
	return listener.Addr().String()
}

// start returns once the app is healthy.
func (a *bareApp) start() {
	a.process = exec.Command(a.binary, slices.Concat(a.command, []string{"--data", a.dir, "--listen", a.at})...)
	a.process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(a.b, a.process.Start())
	for deadline := time.Now().Add(rig.Patience); time.Now().Before(deadline); Hold(a.b, time.Millisecond) {
		if answer, err := http.Get("http://" + a.at + "/healthz"); err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusOK {
			return
		}
	}
	a.b.Fatal("the bare app never became healthy")
}

func (a *bareApp) kill() {
	if a.process.ProcessState != nil {
		return
	}
	must(a.b, a.process.Process.Kill())
	_ = a.process.Wait() // it reports the kill
}

// restart returns the time from a kill -9 until the app is healthy again.
func (a *bareApp) restart() time.Duration {
	began := time.Now()
	a.kill()
	a.start()
	return time.Since(began)
}

// placeAt returns the addresses at which each site's clients reach the app, if it is at that site.
func (a *bareApp) placeAt(home string) (gateways []load.Gateway) {
	network := newWorld(a.b)
	for _, site := range slices.Concat(sitesInOrder(), sitesInOrder()) {
		gateways = append(gateways, load.Gateway{Site: site, URL: "http://" + network.route(site, home, a.at)})
	}
	return gateways
}

func sitesInOrder() []string { return slices.Concat(Continents...) }

// world is the reference network for programs that are not Driftwell's. Its relay
// is the one that carries a cluster's traffic.
type world struct {
	b       *testing.B
	relay   *relay.Network
	dialers sync.Map // a listener's address -> the site that dials it
}

func newWorld(b *testing.B) *world {
	w, topology := &world{b: b}, Network(1)
	config := relay.Config{
		Delay: func(from, to string) time.Duration { return topology.RTT(from, to) / 2 },
		Mbit:  1000,
		// A gateway's connections overseas are open already, so these must be too.
		Pooled: true,
		Identify: func(_, target netip.AddrPort) string {
			site, _ := w.dialers.Load(target.String())
			name, _ := site.(string)
			return name
		},
	}
	for i, site := range sitesInOrder() {
		config.Hosts = append(config.Hosts,
			relay.Host{Name: site, Site: site, IP: netip.AddrFrom4([4]byte{127, 1, 0, byte(1 + i)})},
			relay.Host{Name: "server at " + site, Site: site, IP: netip.AddrFrom4([4]byte{127, 1, 0, byte(101 + i)})})
	}
	var err error
	w.relay, err = relay.New(config)
	must(b, err)
	b.Cleanup(w.relay.Close)
	return w
}

// route returns the address at which one site reaches a server that is at another.
func (w *world) route(from, to, server string) string {
	address, err := w.relay.Listen("server at "+to, server)
	must(w.b, err)
	w.dialers.Store(address, from)
	return address
}
