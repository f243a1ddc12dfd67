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
	flags           []string
	process         *exec.Cmd
}

// startBareApp adds flags to those of `quaystall serve`, which they override.
func startBareApp(b *testing.B, seed string, flags ...string) *bareApp {
	binary, err := images.Quaystall.Binary(b.Context())
	must(b, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(b, err)
	must(b, listener.Close())
	app := &bareApp{b: b, binary: binary, dir: filepath.Join(b.TempDir(), "data"), at: listener.Addr().String(), flags: flags}
	must(b, os.CopyFS(app.dir, os.DirFS(seed)))
	app.start()
	b.Cleanup(app.kill)
	return app
}

// start returns once the app is healthy.
func (a *bareApp) start() {
	a.process = exec.Command(a.binary, "serve", "--data", a.dir, "--listen", a.at, "--synchronous", "off")
	a.process.Args = append(a.process.Args, a.flags...)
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

// placeAt returns the addresses at which each site's clients reach the app, if it
// is at that site. The relay is the one that carries a cluster's traffic.
func (a *bareApp) placeAt(home string) (gateways []load.Gateway) {
	topology := Reference(1)
	var clients sync.Map // a listener's address -> the site that dials it
	config := relay.Config{
		Hosts: []relay.Host{{Name: "app", Site: home, IP: netip.AddrFrom4([4]byte{127, 1, 0, 100})}},
		Delay: func(from, to string) time.Duration { return topology.RTT(from, to) / 2 },
		Mbit:  1000,
		// A gateway's connections overseas are open already, so these must be too.
		Pooled: true,
		Identify: func(_, target netip.AddrPort) string {
			site, _ := clients.Load(target.String())
			name, _ := site.(string)
			return name
		},
	}
	sites := slices.Concat(Continents...)
	for i, site := range sites {
		config.Hosts = append(config.Hosts, relay.Host{Name: site, Site: site, IP: netip.AddrFrom4([4]byte{127, 1, 0, byte(1 + i)})})
	}
	network, err := relay.New(config)
	must(a.b, err)
	a.b.Cleanup(network.Close)
	for _, site := range slices.Concat(sites, sites) {
		address, err := network.Listen("app", a.at)
		must(a.b, err)
		clients.Store(address, site)
		gateways = append(gateways, load.Gateway{Site: site, URL: "http://" + address})
	}
	return gateways
}
