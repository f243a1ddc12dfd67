package agreement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// modelApp is one instance of an app. A reader gets a copy of the files, and nothing else.
type modelApp struct {
	files map[string]int
	// barred has the callers that have logged out, and the documents that have been withdrawn from one.
	barred map[string]bool
	// hasSessions is set at the primary, which alone knows the caller "memory".
	hasSessions bool
	name        string
	issued      int
	changes     uint64
}

// view is what a read shows, apart from its clock and its token.
func (a *modelApp) view(caller, path string) (status int, text string) {
	if caller == "memory" && !a.hasSessions {
		caller = ""
	}
	switch {
	case a.barred[caller], a.barred[caller+path]:
		return http.StatusForbidden, "no"
	case path == "/doc/6" && a.hasSessions:
		return http.StatusOK, "held in memory"
	case path == "/doc/1", path == "/doc/2", path == "/doc/3":
		return http.StatusOK, fmt.Sprint(a.files[path])
	case path == "/knock":
		return http.StatusOK, "welcome"
	}
	return http.StatusOK, fmt.Sprint(a.files[path], " for ", caller)
}

func (a *modelApp) serve(now time.Duration, caller, path string) *Reply {
	status, text := a.view(caller, path)
	at := time.Unix(1.8e9, 0).Add(now)
	switch {
	case status != http.StatusOK:
	case path == "/form":
		a.issued++
		text += fmt.Sprint(" | ", a.name, a.issued)
	case path == "/clock":
		text += " | " + at.UTC().Format(time.RFC3339Nano)
	case path == "/knock":
		a.files[path]++
		a.changes++
	}
	return &Reply{Status: status, Fixed: Key{byte(status)}, Text: []byte(text), From: at, To: at}
}

type modelAnswer struct {
	*Reply
	version id.Version
}

type comparison = Comparison[modelAnswer]

type model struct {
	*testing.T
	random  *rand.Rand
	learner Learner[modelAnswer]
	moment  Moment

	primary, reader *modelApp
	readerVersion   id.Version
	// history has the primary as it was at each version.
	history []*modelApp
	tokens  map[string]id.Version
	// later has the steps that are under way in the background.
	later      []func()
	usedTokens map[string]bool
	near       map[string]int
}

func (m *model) commit(isWrite bool) {
	m.moment.Committed++
	m.history = append(m.history, &modelApp{
		files: maps.Clone(m.primary.files), barred: maps.Clone(m.primary.barred), hasSessions: true,
	})
	if isWrite {
		m.moment.LastWrite = m.moment.Committed
	}
}

func (m *model) startReader() {
	m.readerVersion = m.moment.Committed
	m.reader = &modelApp{files: maps.Clone(m.primary.files), name: "reader"}
}

func (m *model) try(caller, path string) *Trial {
	before := m.reader.changes
	reply := m.reader.serve(m.moment.Now, caller, path)
	return &Trial{
		Reply: *reply, Base: m.readerVersion, Version: m.readerVersion,
		Files: m.reader.changes, Changed: m.reader.changes != before,
	}
}

// compare asks the primary now, and learns from that at once or some steps later.
func (m *model) compare(caller, path string, read Read, t *Trial, isSample bool) (c comparison, lesson Lesson) {
	c = comparison{Asked: m.moment, Read: read, Trial: t, Primary: m.primary.serve(m.moment.Now, caller, path)}
	if path == "/knock" || m.random.IntN(20) == 0 { // a side effect
		m.commit(false)
	}
	c.Version = m.moment.Committed
	learn := func() { lesson = m.learner.Learn(c) }
	if isSample {
		c.Unseen = &modelAnswer{c.Primary, c.Version}
		m.later = append(m.later, learn)
	} else {
		learn()
	}
	return c, lesson
}

func (m *model) read(caller, path string) {
	if m.readerVersion < m.tokens[caller] {
		m.startReader()
	}
	route := strings.TrimRight(path, "0123456789")
	read := Read{
		Caller: KeyOf([]byte(caller)), Resource: KeyOf([]byte(path)),
		IsStranger: caller == "", Seen: m.tokens[caller],
	}
	if owed := m.learner.Collect(m.moment, read); owed != nil {
		m.near["owed"]++
		m.judge(caller, path, owed.Reply, true)
		m.tokens[caller] = max(m.tokens[caller], owed.version)
		return
	}
	t := m.try(caller, path)
	verdict := m.learner.Judge(m.moment, read, t)
	reply, version := &t.Reply, verdict.Version
	switch {
	case verdict.Reason != Near:
		c, lesson := m.compare(caller, path, read, t, false)
		reply, version = c.Primary, lesson.Version
	case path == "/knock":
		m.Fatal("a read that changes data was answered by the reader")
	default:
		m.near[route]++
		if verdict.Sample {
			m.later = append(m.later, func() { m.compare(caller, path, read, t, true) })
		}
	}
	m.judge(caller, path, reply, verdict.Reason == Near)
	m.tokens[caller] = max(m.tokens[caller], version)
}

// judge demands what the primary would have said at some version that the caller's token allows.
func (m *model) judge(caller, path string, reply *Reply, isNear bool) {
	text, extra, _ := strings.Cut(string(reply.Text), " | ")
	isRight := slices.ContainsFunc(m.history[m.tokens[caller]:], func(then *modelApp) bool {
		status, want := then.view(caller, path)
		return status == reply.Status && want == text
	})
	if !isRight {
		m.Fatalf("%q got %q for %s (near: %v) at version %d", caller, text, path, isNear, m.tokens[caller])
	}
	if path == "/form" && extra != "" {
		if !strings.HasPrefix(extra, "primary") || m.usedTokens[extra] {
			m.Fatalf("%q got the form token %q, which the primary would not accept", caller, extra)
		}
		m.usedTokens[extra] = true
	}
}

var (
	modelCallers = []string{"", "ann", "bob", "memory"}
	modelPaths   = []string{
		"/doc/1", "/doc/2", "/doc/3", "/doc/4", "/doc/5", "/doc/6", "/home", "/form", "/clock", "/knock",
	}
)

func (m *model) step() {
	m.moment.Now += time.Duration(1 + m.random.Int64N(int64(time.Second)))
	caller, path := modelCallers[m.random.IntN(len(modelCallers))], modelPaths[m.random.IntN(len(modelPaths))]
	switch n := m.random.IntN(1000); {
	case n < 8:
		m.primary.files[path] = m.random.Int()
		m.commit(true)
		m.tokens[caller] = m.moment.Committed
	case n < 10 && caller != "":
		what := caller + []string{"", path}[m.random.IntN(2)]
		m.primary.barred[what] = !m.primary.barred[what]
		m.commit(true)
		m.tokens[caller] = m.moment.Committed
	case n < 14: // a job at the reader
		m.reader.files[path] = m.random.Int()
		m.reader.changes++
	case n < 40:
		m.startReader()
	case n < 500 && len(m.later) > 0:
		i := m.random.IntN(min(len(m.later), 3))
		next := m.later[i]
		m.later = slices.Delete(m.later, i, i+1)
		next()
	case path != "/knock" || n < 600:
		m.read(caller, path)
	}
}

func TestNoCallerGetsWhatThePrimaryWouldNotHaveSaid(t *testing.T) {
	near := map[string]int{}
	for seed := range uint64(150) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			m := &model{
				T: t, random: rand.New(rand.NewPCG(seed, 0)), near: near,
				primary: &modelApp{files: map[string]int{}, barred: map[string]bool{}, name: "primary"},
				tokens:  map[string]id.Version{}, usedTokens: map[string]bool{},
			}
			m.primary.hasSessions, m.history = true, []*modelApp{{hasSessions: true}}
			m.startReader()
			for range 2000 {
				m.step()
			}
		})
	}
	for _, route := range []string{"/doc/", "/home", "/clock"} {
		if near[route] < 1000 {
			t.Errorf("%s was served nearby only %d times", route, near[route])
		}
	}
	if near["owed"] < 50 {
		t.Errorf("only %d replies were owed", near["owed"])
	}
}

func TestALearnerStaysSmall(t *testing.T) {
	var l Learner[Reply]
	reply := Reply{Status: http.StatusOK}
	for i := range 5 * maxRecords {
		key := KeyOf(fmt.Append(nil, i))
		c := Comparison[Reply]{Read: Read{key, key, false, 0}, Trial: &Trial{Reply: reply}, Primary: &reply}
		l.Learn(c)
		l.Publish(c, time.Hour, false)
	}
	sizes := []int{
		len(l.records.recent) + len(l.records.aged), len(l.callers.recent) + len(l.callers.aged),
		len(l.publics.recent) + len(l.publics.aged),
	}
	if slices.Max(sizes) > 2*maxRecords || slices.Min(sizes) == 0 {
		t.Errorf("its tables hold %v", sizes)
	}
}

func TestAFloodOfLogoutsBringsNoAgreementBack(t *testing.T) {
	var l Learner[Reply]
	reply, read := Reply{Status: http.StatusOK}, Read{Caller: Key{1}, Resource: Key{1}}
	l.Learn(Comparison[Reply]{Read: read, Trial: &Trial{Reply: reply}, Primary: &reply})
	later := Moment{Now: time.Second}
	if !l.Expects(later, read) {
		t.Fatal("nothing was learned")
	}
	l.MayHaveLoggedOut(later, Read{Caller: read.Caller})
	for i := range 3 * maxRecords {
		l.MayHaveLoggedOut(later, Read{Caller: KeyOf(fmt.Append(nil, i))})
	}
	if l.Expects(later, read) {
		t.Error("the logout has been forgotten, and the agreement has not")
	}
}
