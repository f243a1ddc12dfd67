package inprocess

// The same commands and faults, on a plain service and on one instance.

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

// twin is one of the two. Both draw the same numbers, and each writes down what its user sees.
type twin struct {
	*keyed
	rng *rand.Rand
	// name is that of the group with the data, and extra is added to every spec.
	name, extra string
	stopped     bool
	seen        []string
}

func (w *twin) see(format string, args ...any) { w.seen = append(w.seen, fmt.Sprintf(format, args...)) }
func (w *twin) anyMachine() *machine           { return w.machines[w.rng.IntN(len(w.machines))] }

// settle returns the machine of the data's primary, once every group could lose a member again.
func (w *twin) settle() (primary *machine) {
	w.t.Helper()
	w.awaitRedundant()
	w.insist("redundant data", func() error {
		s, err := w.machines[0].operator.Status(w.t.Context(), w.name)
		if err != nil || !s.Redundant || s.Problem != "" {
			return errors.Join(err, errors.New(s.Problem))
		}
		primary = w.machines[s.Primary.Node[0]-'a']
		return nil
	})
	return primary
}

// command does what the admin API does with a request for a release, and returns all that it would print.
func (w *twin) command(request release.Request) (printed string, failed bool) {
	request.ID = fmt.Sprint("command-", w.serial.Add(1))
	deployed, err := w.machines[0].operator.Deploy(w.t.Context(), serviceName, request, func(operator.Progress) {})
	if err == nil && id.IsInstance(w.name) {
		var ended status.Standing
		w.awaitStanding("the end of the sweep", func(s status.Standing) bool {
			ended = s
			return s.Release == deployed.Number && s.Done
		})
		var warnings []string
		asked := status.Command{OnlyPower: request.Power != "", Unchanged: deployed.Unchanged}
		warnings, err = ended.Outcome(serviceName, asked)
		deployed.Warnings = append(deployed.Warnings, warnings...)
	}
	return fmt.Sprint(deployed.Warnings, err), err != nil
}

func (w *twin) run(request release.Request) {
	_, failed := w.command(request)
	w.see("%s failed: %t", request.Reason, failed)
}

func (w *twin) deploy(env string) {
	declared := specWith("1m", fmt.Sprintf("%senv: {%s: '%d'}\n", w.extra, env, w.rng.Uint32()))
	w.run(release.Request{Reason: "deploy", Code: &release.Code{Spec: declared, ImageDigest: "sha256:0"}})
}

// deployUnfit deploys code that fails only on the user's data. A service with instances has then taken it, so its user
// rolls back, as the error says. Before that, changes of power must leave the data's code alone.
func (w *twin) deployUnfit(env string) {
	w.changePower(release.Start) // Such a deploy would start a stopped service, for the sake of its other instances.
	w.look()
	good := w.releases().Current().Code
	w.deploy(env)
	for range w.rng.IntN(3) {
		w.look()
		w.changePower([]release.Power{release.Stop, release.Start, release.Restart}[w.rng.IntN(3)])
	}
	w.look()
	good.Spec.Stopped = false
	_, failed := w.command(release.Request{Reason: "rollback", Code: &good})
	w.see("failed: %t", failed)
}

func (w *twin) changePower(power release.Power) {
	w.see("%s", power)
	w.run(release.Request{Reason: string(power), Power: power, Unrehearsed: true})
}

func (w *twin) setSecret(name string) {
	sealed := testkit.Must(w.machines[0].host.Vault.Seal(serviceName, map[string]string{name: "value"}))
	w.run(release.Request{Reason: release.ReasonSecrets + name, Set: sealed})
}

func (w *twin) releases() (history release.History) {
	w.insist("the releases", func() (err error) {
		history, err = w.machines[0].operator.Releases(w.t.Context(), w.name)
		return err
	})
	return history
}

// request repeats one until it gets the app's answer, or is told that the service is stopped.
func (w *twin) request(method, path, body string) (answer string) {
	w.t.Helper()
	at, header := w.anyMachine(), http.Header{"X-Key": {"ada"}, "Idempotency-Key": {fmt.Sprint(w.rng.Uint64())}}
	w.insist(method+" "+path, func() error {
		code, reply, text := w.sendWith(at, header.Clone(), method, path, body)
		if answer = fmt.Sprintf("%d %s", code, text); reply.Get("Driftwell-Error") == "stopped" && w.stopped {
			answer = "stopped"
		} else if code == 0 || code >= http.StatusInternalServerError {
			return errors.New(answer)
		}
		return nil
	})
	return answer
}

// look notes the release that goes with the data, and then adds to the data and reads it.
func (w *twin) look() {
	current := w.releases().Current()
	w.stopped = current.Spec.Stopped
	w.see("runs %v with the secrets %v, stopped: %t", current.Spec.Env, current.SecretNames(), w.stopped)
	w.request(http.MethodPost, "/stalls/1/bookings", fmt.Sprintf(`{"customer":"c%d"}`, len(w.seen)))
	page := w.request(http.MethodGet, "/bookings?limit=5000", "")
	w.see("%.3s %v", page, customerPattern.FindAllString(page, -1))
}

var customerPattern = regexp.MustCompile(`"c[0-9]+"`)

var twinSteps = map[string]func(w *twin, primary *machine){
	"deploy":        func(w *twin, _ *machine) { w.deploy("NUMBER") },
	"broken deploy": func(w *twin, _ *machine) { w.deploy(brokenEnv) },
	"astray deploy": func(w *twin, _ *machine) { w.deployUnfit(astrayEnv) },
	"picky deploy":  func(w *twin, _ *machine) { w.deployUnfit(pickyEnv) },
	"secret":        func(w *twin, _ *machine) { w.setSecret(fmt.Sprint("S", w.rng.Uint32())) },
	"broken secret": func(w *twin, _ *machine) { w.setSecret(brokenEnv) },
	"stop":          func(w *twin, _ *machine) { w.changePower(release.Stop) },
	"start":         func(w *twin, _ *machine) { w.changePower(release.Start) },
	"restart":       func(w *twin, _ *machine) { w.changePower(release.Restart) },
	"move": func(w *twin, _ *machine) {
		request := mover.Request{Verb: mover.MovePrimary, Site: w.anyMachine().Site, Force: true}
		w.see("%v", w.machines[0].operator.Change(w.t.Context(), w.name, request, func(operator.Progress) {}))
	},
	"sleep":      func(*twin, *machine) { time.Sleep(90 * time.Second) },
	"kill":       func(w *twin, primary *machine) { w.killProcess(primary); w.boot(primary) },
	"power loss": func(w *twin, primary *machine) { w.powerOff(primary); time.Sleep(5 * time.Second); w.boot(primary) },
	"empty disk": func(w *twin, primary *machine) { w.emptyDisk(primary, w.rng) },
	"blackout":   func(w *twin, _ *machine) { w.rebootAll(w.rng) },
}

// live takes every step once, in an order that the seed chooses.
func (w *twin) live(seed uint64) []string {
	w.rng = rand.New(rand.NewPCG(seed, 0))
	w.deploy("NUMBER")
	w.request(http.MethodPost, storePath+"?1", "")
	names := slices.Sorted(maps.Keys(twinSteps))
	for _, pick := range w.rng.Perm(len(names)) {
		w.see("STEP %s", names[pick])
		w.note("", "STEP", names[pick])
		twinSteps[names[pick]](w, w.settle())
		w.settle()
		w.look()
	}
	for _, m := range w.machines {
		m.stop()
	}
	return w.seen
}

func TestAnInstanceFaresAsAPlainServiceDoes(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		plain := &twin{keyed: &keyed{cluster: newCluster(t, seed, 3)}, name: serviceName}
		plain.create(specWith("3s", ""))
		want := plain.live(seed)
		instance := &twin{keyed: newKeyed(t, seed, 3, ""), name: serviceName + "/ada", extra: keyedSpec}
		for i, got := range instance.live(seed) {
			if got != want[i] {
				t.Fatalf("after\n%s\nthe service has %q, and the instance %q", strings.Join(want[:i], "\n"), want[i], got)
			}
		}
	})
}
