//go:build examples

package examples_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/test/rig"
)

const (
	crowdSize = 8
	nameBytes = 16
	textBytes = 500
	// writeInterval keeps a fast app from piling up notes while the test waits for something else.
	writeInterval = 20 * time.Millisecond
)

// note is something that a user wrote. It is required unless the write was in
// doubt and no read has shown it.
type note struct {
	name, text string
	required   bool
}

func newNote(random *rand.Rand) *note {
	letters := make([]byte, nameBytes+textBytes)
	for i := range letters {
		letters[i] = 'a' + byte(random.IntN(26))
	}
	return &note{name: string(letters[:nameBytes]), text: string(letters[nameBytes:])}
}

// check reads the note, which must be whole, single, and there if it is required.
func (n *note) check(a app, b *browser) error {
	texts, err := a.read(b, n.name)
	switch {
	case err != nil:
		return err
	case slices.Equal(texts, []string{n.text}):
		n.required = true
	case len(texts) > 0 || n.required:
		return fmt.Errorf("the note %s reads %q, and was written as %q", n.name, texts, n.text)
	}
	return nil
}

// user is a browser and all that it has written.
type user struct {
	*browser
	random *rand.Rand
	notes  []*note
}

// signUp prepares an app and returns its users.
func signUp(c *rig.Cluster, a app, open func() *browser) (users []*user) {
	seed := rand.Uint64()
	c.T.Logf("seed %d", seed)
	c.Must(a.prepare(open()))
	for i := range uint64(crowdSize) {
		u := &user{browser: open(), random: rand.New(rand.NewPCG(seed, i))}
		c.Must(a.signIn(u.browser))
		users = append(users, u)
	}
	return users
}

// add writes a new note.
func (u *user) add(a app) error {
	n := newNote(u.random)
	u.notes = append(u.notes, n)
	err := a.write(u.browser, n.name, n.text)
	n.required = err == nil
	if err != nil && !errors.Is(err, errInDoubt) {
		return fmt.Errorf("write %s: %w", n.name, err)
	}
	return nil
}

// recall checks one of the user's notes.
func (u *user) recall(a app) error {
	return u.notes[u.random.IntN(len(u.notes))].check(a, u.browser)
}

// step writes a note, reads it back at another site, and then reads an older one.
func (u *user) step(a app) error {
	if err := u.add(a); err != nil {
		return err
	}
	return errors.Join(u.notes[len(u.notes)-1].check(a, u.browser), u.recall(a))
}

// crowd is users at every gateway, who go on until they are stopped.
type crowd struct {
	service *rig.Service
	app     app
	users   []*user
	written atomic.Int64
	failure atomic.Pointer[error]
	power   power
	stop    func()
}

func startCrowd(service *rig.Service, a app) *crowd {
	c := service.Cluster
	var gateways []string
	for _, node := range c.Nodes() {
		gateways = append(gateways, node.Gateway)
	}
	transport := &http.Transport{MaxIdleConnsPerHost: crowdSize}
	c.T.Cleanup(transport.CloseIdleConnections)
	cr := &crowd{service: service, app: a}
	cr.users = signUp(c, a, func() *browser {
		b := newBrowser(c.T.Context(), transport, service.Name, gateways...)
		if service.Spec["reads"] == nil {
			b.reloads = &cr.power
		}
		return b
	})

	var running sync.WaitGroup
	var stopping atomic.Bool
	for _, u := range cr.users {
		running.Go(func() {
			for tick := time.Tick(writeInterval); !stopping.Load() && u.ctx.Err() == nil; <-tick {
				if err := u.step(a); err != nil {
					cr.failure.CompareAndSwap(nil, &err)
					return
				}
				cr.written.Add(1)
			}
		})
	}
	c.T.Cleanup(running.Wait)
	cr.stop = func() {
		stopping.Store(true)
		running.Wait()
		cr.mustBeWell()
		cr.report("under load")
	}
	return cr
}

func (cr *crowd) mustBeWell() {
	if err := cr.failure.Load(); err != nil {
		cr.service.Cluster.Must(*err)
	}
}

// awaitNotes waits for n more to be written.
func (cr *crowd) awaitNotes(n int) {
	goal := cr.written.Load() + int64(n)
	cr.service.Cluster.Eventually("more notes", func() error {
		cr.mustBeWell()
		if short := goal - cr.written.Load(); short > 0 {
			return fmt.Errorf("%d of %d are still to be written", short, n)
		}
		return nil
	})
}

// readEverything checks every note at one node's gateway. If site is set, each
// is read until a container at that site has answered.
func (cr *crowd) readEverything(node, site string) {
	c := cr.service.Cluster
	gateway := c.Gateway(node)
	var reading errgroup.Group
	for _, u := range cr.users {
		u.gateways = []string{gateway}
		reading.Go(func() error {
			for _, n := range u.notes {
				if err := cr.readAt(u, n, site); err != nil {
					return err
				}
			}
			return nil
		})
	}
	c.Must(reading.Wait())
	cr.report("at " + node)
}

func (cr *crowd) readAt(u *user, n *note, site string) error {
	for deadline := time.Now().Add(rig.Patience); time.Now().Before(deadline); {
		sent, served := u.sent, u.servedBy[site]
		if err := n.check(cr.app, u.browser); err != nil || site == "" || u.servedBy[site]-served == u.sent-sent {
			return err
		}
	}
	return fmt.Errorf("the reader at %s never answered for the note %s", site, n.name)
}

// report logs who has answered since the last report.
func (cr *crowd) report(when string) {
	servedBy, doubtful := map[string]int{}, 0
	for _, u := range cr.users {
		for site, n := range u.servedBy {
			servedBy[site] += n
		}
		clear(u.servedBy)
		for _, n := range u.notes {
			if !n.required {
				doubtful++
			}
		}
	}
	cr.service.Cluster.T.Logf("%s: %d notes, of which %d never took effect; reads were answered by %v", when, cr.written.Load(), doubtful, servedBy)
}
