package commit

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/ledger"
	"github.com/driftwell/driftwell/internal/replica/primary/admit"
)

// play runs a script. Each line is an input, and after "->" all that the pipeline then says.
// An attempt named a or a2 is a write with the key a, unless it was begun with "read".
func play(t *testing.T, script string) {
	t.Helper()
	cfg := Config{Admission: admit.New(time.Minute), HasReaders: true}
	s := &scene{Pipeline: New(cfg), attempts: map[string]*Attempt{}}
	for line := range strings.Lines(strings.TrimSpace(script)) {
		input, want, _ := strings.Cut(line, "->")
		verb, arg, _ := strings.Cut(strings.TrimSpace(input), " ")
		s.said = nil
		s.do(verb, arg)
		s.doTasks()
		if got := strings.Join(s.said, ", "); got != strings.TrimSpace(want) {
			t.Fatalf("at %v, %s: got %q", s.now, strings.TrimSpace(line), got)
		}
	}
}

type scene struct {
	*Pipeline
	now      time.Duration
	newest   id.Version
	attempts map[string]*Attempt
	said     []string
}

func (s *scene) do(verb, arg string) {
	switch a := s.attempts[arg]; verb {
	case "write", "read":
		a = &Attempt{Key: ledger.Key{Text: arg[:1]}}
		a.Tell = func(step Step) {
			s.said = append(s.said, [...]string{"look up", "run", "release", "confirm", "replay", "refuse"}[step]+" "+arg)
		}
		s.attempts[arg] = a
		if verb == "write" {
			s.Arrive(s.now, a)
		} else {
			s.admission.Arrive(s.now, a.AsRead())
		}
	case "unsent":
		a.Unsent = true
	case "send":
		s.said = append(s.said, fmt.Sprint(s.Send(a)))
	case "absent", "known", "stale":
		s.LookedUp(s.now, a, map[string]ledger.State{"known": ledger.Answered, "stale": ledger.Stale}[verb])
	case "finish":
		if a.Ticket.Write {
			s.Finished(s.now, a, ledger.Record{State: ledger.Answered})
		} else {
			s.admission.Leave(s.now, &a.Ticket, true)
			s.Hold(a)
		}
	case "cancel":
		s.said = append(s.said, fmt.Sprint(s.Cancel(s.now, a)))
	case "turn-back":
		s.said = append(s.said, fmt.Sprint(s.TurnBack(s.now, a)))
	case "sealed":
		if arg != "empty" {
			s.newest++
		}
		s.Sealed(s.now, Sealing{Version: s.newest, Empty: arg == "empty"})
	case "commit": // up to a version, or all
		version, _ := strconv.Atoi(arg)
		s.Committed(s.now, 0, cmp.Or(id.Version(version), s.newest))
	case "revealed":
		s.said = append(s.said, fmt.Sprint(s.Revealed(s.committed), " of ", s.committed))
	case "applied": // what a read needs of a member that has applied all, and has yet to tell the pipeline
		s.said = append(s.said, fmt.Sprint(s.Revealed(s.newest), " of ", s.newest))
	case "live":
		s.hasLiveReaders = true
	case "hurry":
		s.Hurry(a)
	case "burst":
		s.NoteBurst(s.now)
	case "log":
		s.AllowPromptCuts(arg == "on")
	case "drain":
		s.Drain(s.now)
	case "resume":
		s.Resume(s.now)
	case "wait":
		length, _ := time.ParseDuration(arg)
		s.now += length
		s.Tick(s.now)
	}
}

func (s *scene) doTasks() {
	for s.TaskAt() <= s.now {
		task := s.NextTask(s.now)
		for _, r := range task.Records {
			s.said = append(s.said, "record "+r.Key.Text+map[bool]string{true: " as running"}[r.State == ledger.Running])
		}
		if task.Kind == Seal {
			how := map[bool]string{true: " quietly"}[task.Quiet] + map[bool]string{true: " promptly"}[task.Prompt]
			s.said = append(s.said, "seal"+how)
		}
	}
}

func TestAWriteAndItsRetry(t *testing.T) {
	play(t, `
		write a    -> look up a
		write a2
		absent a   -> run a
		finish a   -> record a, seal quietly
		write b    -> look up b
		absent b
		sealed     -> run b
		commit     -> look up a2, release a
		known a2   -> replay a2`)
}

func TestASlowWriteIsListedOnceAndThenKeepsItsAnswer(t *testing.T) {
	play(t, `
		write a    -> look up a
		absent a   -> run a
		read r     -> run r
		finish r
		wait 20ms  -> record a as running, seal
		finish a
		sealed     -> record a, seal quietly
		commit     -> release r
		sealed
		commit     -> release a`)
}

func TestAReadThatFindsNothingToCutNeedsConfirming(t *testing.T) {
	play(t, `
		read r     -> run r
		finish r   -> seal quietly
		sealed empty -> confirm r`)
}

func TestAStaleKeyIsRefusedOnlyAfterACommit(t *testing.T) {
	play(t, `
		write a    -> look up a
		stale a    -> seal quietly
		sealed
		commit     -> refuse a`)
}

func TestAWriteIsListedOnlyOnceItIsSentAndIsNotSentDuringASeal(t *testing.T) {
	play(t, `
		write a    -> look up a
		unsent a
		absent a   -> run a
		read r     -> run r
		finish r
		wait 20ms  -> seal
		send a     -> false
		sealed
		send a     -> true
		read s     -> run s
		wait 20ms
		finish s   -> record a as running, seal`)
}

func TestAWriteThatACutHasListedCannotBeRefused(t *testing.T) {
	play(t, `
		write a    -> look up a
		absent a   -> run a
		cancel a   -> false
		read r     -> run r
		wait 20ms
		finish r   -> record a as running, seal
		turn-back a -> false
		sealed
		wait 2ms   -> seal quietly
		sealed empty
		commit     -> release r, release a`)
}

func TestARetryKeepsThePlaceOfAnAttemptWhoseClientLeft(t *testing.T) {
	play(t, `
		drain      -> seal quietly
		sealed empty
		write a    -> look up a
		absent a
		wait 1ms
		write b    -> look up b
		absent b
		write c    -> look up c
		absent c
		cancel a   -> true
		cancel b   -> true
		wait 1s
		write a2   -> look up a2
		absent a2
		resume     -> run a2, run c`)
}

func TestOverlappingWritesArePausedForAQuietCut(t *testing.T) {
	play(t, `
		write a    -> look up a
		absent a   -> run a
		wait 400ms
		write b    -> look up b
		absent b   -> run b
		wait 400ms
		finish a   -> record a
		wait 200ms -> record b as running, seal
		sealed
		wait 400ms
		write c    -> look up c
		absent c   -> run c
		wait 400ms
		finish b   -> record b
		wait 200ms -> record c as running, seal
		sealed
		write d    -> look up d
		absent d
		wait 400ms
		finish c   -> record c, seal quietly
		sealed     -> run d`)
}
