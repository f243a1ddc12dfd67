package scenario

import (
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
)

// requestScenarios each have one awkward kind of request or app. Those named control-* differ from
// their neighbours in one point, and show that the app and the clients are not to blame.
func requestScenarios() []Scenario {
	live := Service{F: 1, Level: record.Session, Readers: "live"}
	with := func(change func(*Service)) Service { service := live; change(&service); return service }
	locked := with(func(s *Service) { s.Locks = true })
	unread := with(func(s *Service) { s.Readers = "none" })
	behind := func(command string) Service { return with(func(s *Service) { s.Command = []string{command} }) }
	prefork := with(func(s *Service) { s.Command, s.More = []string{"prefork"}, map[string]any{"health": nil} })
	named := with(func(s *Service) {
		s.More = map[string]any{"idempotency": map[string]any{"caller": []string{"cookie:login"}}}
	})

	losing := func(service Service) Service { service.MayLoseReaders = true; return service }

	events := chain.Order{Shape: chain.Events, PauseMillis: 300}
	crashes := chain.Order{Shape: chain.Crash, PauseMillis: 20}
	jobs := chain.Order{Shape: chain.Job, PauseMillis: 200}
	drops := chain.Order{Shape: chain.Drop, PauseMillis: 200}
	scenario := func(name, about string, service Service, play func(*Stage)) Scenario {
		return Scenario{Name: name, About: about, Nodes: 3, Service: service, Play: play}
	}
	return []Scenario{
		scenario("event-writes", "writes that are answered with events, under live readers", live, underReaders(events, true)),
		scenario("control-slow-writes", "the same writes, with plain or chunked answers", live, func(s *Stage) {
			s.Play(1, 3*time.Second, load.Patiently(load.Writer(record.Session, chain.Order{Shape: chain.Chunked, PauseMillis: 1300})))
			underReaders(chain.Order{PauseMillis: 300}, true)(s)
		}),
		scenario("event-writes-moved", "such writes and their retries, with moves, no readers and no fault", unread, movedWrites(events)),
		scenario("chunked-writes-moved", "the same, with chunked answers of over a second", unread, movedWrites(chain.Order{Shape: chain.Chunked, PauseMillis: 1300})),
		scenario("control-slow-moved", "the same, with plain answers that take as long", unread, movedWrites(chain.Order{PauseMillis: 1300})),
		scenario("supervised-proxy", "the server dies in mid-write behind a supervisor that answers 502", behind("supervisor"), underReaders(crashes, false)),
		scenario("supervised-script", "the server dies in mid-write, and a script starts it again", losing(behind("script")), underReaders(crashes, false)),
		scenario("supervised-prefork", "a worker dies in mid-write, its parent holds the socket, and the spec has no health", losing(prefork), underReaders(crashes, false)),
		scenario("supervised-locked", "as supervised-proxy, with a store that locks its files", with(func(s *Service) { s.Command, s.Locks = []string{"supervisor"}, true }), underReaders(crashes, false)),
		scenario("crashing-app", "the server dies in mid-write, and is the first process", live, underReaders(crashes, false)),
		scenario("hanging-app", "a write hangs half way, past request_timeout", live, underReaders(chain.Order{PauseMillis: 60_000}, false)),
		scenario("background-job", "a job that writes in the background, under live readers", losing(live), underReaders(jobs, true)),
		scenario("control-locked-job", "the same, with a store that locks its files", locked, underReaders(jobs, true)),
		scenario("dropped-connection", "the app closes a write's connection, and goes on with it", losing(live), underReaders(drops, true)),
		scenario("meddling-live", "reads that change files, at live readers", losing(locked), meddlers),
		scenario("meddling-snapshot", "the same, at snapshot readers", losing(with(func(s *Service) { s.Readers, s.Locks = "snapshot", true })), meddlers),
		scenario("cookies", "retries from a browser whose cookies change", live, browsers),
		scenario("control-cookies-named", "the same, with the cookie that counts named in the spec", named, func(s *Stage) {
			s.recorder.With(func(r *record.Record) { r.CookiesIgnored = true })
			browsers(s)
		}),
	}
}

// underReaders makes one write like the order now and then, while all copies are read. With
// powerLoss the primary also fails, so that a half write can be rolled back. Without, the order itself is the fault.
func underReaders(order chain.Order, powerLoss bool) func(*Stage) {
	return func(s *Stage) {
		s.AddCopies(s.Others(s.Members().Voters("primary", "backup")...)...)
		for _, node := range s.Names() {
			s.Play(2, 15*ms, load.Reader(record.Session, record.Eventual, record.Linearizable), node)
		}
		s.Play(1, 300*ms, load.Writer(record.Session, chain.Order{}))
		s.Wait(2 * time.Second)
		rest := 500 * ms
		if !powerLoss {
			s.begin("the app fails", nil, func() {})
			rest = 3 * time.Second
		}
		s.Play(1, rest, load.Patiently(load.Writer(record.Linearizable, order)))
		if !powerLoss {
			s.Wait(30 * time.Second)
			return
		}
		for range 5 {
			s.Wait(s.Between(3*time.Second, 4*time.Second))
			s.Strike("power-off", s.Primary())
			s.Wait(time.Second)
			s.Recover()
		}
	}
}

func movedWrites(order chain.Order) func(*Stage) {
	return func(s *Stage) {
		s.Play(1, 100*ms, load.Patiently(load.Writer(record.Session, order)))
		s.keepMoving()
	}
}

// keepMoving moves the primary fifteen times under a light load.
func (s *Stage) keepMoving() {
	s.Play(2, 20*ms, load.Reader(record.Linearizable))
	s.Play(1, 700*ms, load.Patiently(load.Writer(record.Session, chain.Order{})))
	for range 15 {
		s.Wait(s.Between(time.Second, 2*time.Second))
		s.MoveCalmly(s.Shuffled(s.Others(s.Primary()))[0])
	}
}

func browsers(s *Stage) {
	s.Play(6, 50*ms, load.Browser)
	s.Wait(5 * time.Second)
	s.Strike("power-off", s.Primary())
	s.Wait(3 * time.Second)
}

func meddlers(s *Stage) {
	s.Murmur()
	s.Wait(2 * time.Second)
	s.Play(1, 1500*ms, load.Meddler)
	s.Wait(30 * time.Second)
}
