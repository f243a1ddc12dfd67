package scenario

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/cluster"
	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
)

// keyedService has an instance for each key. Each has a record of its own, which all the rules judge.
const keyedService = "rooms"

var releaseSpreads = Promise{"a deploy to all instances succeeds once no fault is on", 172}

func instanceScenarios() []Scenario {
	return []Scenario{{Name: "instances", Nodes: 5, Service: Service{F: 1, Level: record.Linearizable}, Play: instances,
		About: "all gateways race to make each of many keys, through power losses, isolation and a deploy"}}
}

// instance is the clients of one key.
type instance struct {
	*load.Crowd
	key      string
	recorder *record.Recorder
}

// keyed is all the keys of a run.
type keyed struct {
	stage *Stage
	all   []instance
	races sync.WaitGroup
}

// race sends a new key's first writes to all gateways at once, after a delay. Clients then go on using the key.
// Those of every other key rest for so long that it falls asleep.
func (k *keyed) race(delay time.Duration) {
	s, key := k.stage, fmt.Sprint("k", len(k.all))
	recorder := s.recorder.Instance(key)
	in := instance{load.NewCrowd(key+"."+keyedService+".localhost", s.gateways(), recorder), key, recorder}
	rest := []time.Duration{600 * ms, 8 * time.Second}[len(k.all)%2]
	k.all = append(k.all, in)
	write := load.Writer(record.Session, chain.Order{})
	for _, node := range s.Names() {
		k.races.Go(func() {
			time.Sleep(delay)
			write(context.Background(), in.NewClient(node))
		})
	}
	k.races.Go(func() {
		time.Sleep(delay)
		in.Play(1, rest, load.Awkward(record.Linearizable))
		in.Play(1, rest, load.Reader(record.Linearizable, record.Session))
	})
}

func (k *keyed) stop() {
	k.races.Wait()
	var wg sync.WaitGroup
	for _, in := range k.all {
		wg.Go(in.Stop)
	}
	wg.Wait()
}

// directory returns the node of the primary that keeps the list of keys.
func (k *keyed) directory() string { return k.stage.redundantPrimary(keyedService) }

func instances(s *Stage) {
	deploy := func(release string) error {
		return s.Operate("deploy", s.specFile(map[string]any{"name": keyedService, "sleep": "2s", "writes": nil,
			"instances": map[string]string{"key": "host"}, "env": map[string]string{"RELEASE": release}}))
	}
	s.Must(deploy("1"))
	k := &keyed{stage: s}
	defer k.stop()
	s.Play(2, 100*ms, load.Writer(record.Linearizable, chain.Order{}))

	another := func() string { return s.Shuffled(s.Others(k.directory()))[0] }
	deal := func(strike func(*Stage, []string), victim string) {
		for i := range 8 {
			k.race(time.Duration(i*i) * 25 * ms)
		}
		s.Wait(s.Between(0, 100*ms))
		strike(s, []string{victim})
		s.Wait(s.Between(2*time.Second, 4*time.Second))
		s.Recover()
	}
	deal(plainly("power-off"), k.directory())
	s.Do("save-disk", s.Names()...)
	deal(isolate, k.directory())
	deal(wakeAlone, another())

	victim, struck := another(), make(chan struct{})
	go func() { defer close(struck); _ = deploy("2") }() // It may fail, and leave instances on either release.
	deal(plainly("power-off"), victim)
	<-struck
	var deploys []record.Operation
	if s.Await(releaseSpreads, recoveryBound, func() error { return deploy("3") }) {
		deploys = append(deploys, record.Operation{Release: 3, End: s.recorder.Now()})
	}
	deal(everywhere("power-off", ""), "")
	deal(isolate, another())
	for _, verb := range []string{"restore-disk", "wipe"} {
		for _, in := range k.all {
			s.redundantPrimary(keyedService + "/" + in.key)
		}
		_ = s.Operate("move", keyedService+"/"+k.all[0].key, "--primary", cluster.Site(another()))
		deal(plainly(verb), k.directory())
	}

	k.stop()
	s.Logf("settling %d keys", len(k.all))
	madeAmidFaults := 0
	for _, in := range k.all {
		s.settle(in.Crowd)
		if !s.Await(answersAgain, recoveryBound, in.finish) {
			panic(ended{})
		}
		s.verify(keyedService + "/" + in.key)
		var faults []*record.Fault
		s.recorder.With(func(r *record.Record) { faults = r.Faults })
		in.recorder.With(func(r *record.Record) {
			r.Operations = deploys
			if wasMadeAmid(faults, r.Attempts) {
				madeAmidFaults++
			}
		})
	}
	s.Logf("%d keys were made while a fault was on", madeAmidFaults)
	s.Meets(madeAmidFaults > 0, "a key that was made while a fault was on")
}

// finish makes one more write, and reads the final log.
func (in instance) finish() error {
	c := in.NewClient()
	c.Patience = load.Patient
	if a := c.Send(c.NewRequest(chain.Order{})); !a.Saved() {
		return fmt.Errorf("%s: (%v) %s", in.key, a, a.Body)
	}
	return readFinalLog(in.Crowd, in.recorder)
}

// wasMadeAmid reports whether a fault was on between a key's first attempt and its first answer.
func wasMadeAmid(faults []*record.Fault, attempts []*record.Attempt) bool {
	first := attempts[slices.IndexFunc(attempts, func(a *record.Attempt) bool { return a.View != nil })]
	return slices.ContainsFunc(faults, func(f *record.Fault) bool {
		return f.Start < first.End && attempts[0].Start < f.End
	})
}
