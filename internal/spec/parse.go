package spec

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"
	"golang.org/x/net/http/httpguts"

	"github.com/driftwell/driftwell/internal/consistency"
	"github.com/driftwell/driftwell/internal/id"
)

const (
	minProcesses, maxProcesses = 32, 1 << 15
	minFiles, maxFiles         = 64, 1 << 20

	// MaxFileBytes bounds a spec, which every node keeps in memory.
	MaxFileBytes = 256 << 10
	// maxHosts keeps a service's claims within one etcd transaction.
	maxHosts = 50
	// Each scratch directory is a mount, and each caller is looked for in every write.
	maxScratch, maxCallers = 64, 32
	maxF                   = 2
	maxCopies              = 64
)

const label = `[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?`

var (
	namePattern = regexp.MustCompile(`^` + label + `$`)
	// Compose files have underscores in the names by which their containers reach each other.
	sidecarPattern = regexp.MustCompile(`^[a-z0-9]([a-z0-9_-]{0,61}[a-z0-9])?$`)
	hostPattern    = regexp.MustCompile(`^` + label + `(\.` + label + `)*$`)
)

// Parse reads a spec from YAML. Its error is a *[Mistakes] that lists all that
// is wrong, under the given file name. It takes any spec that has ever been deployed.
func Parse(file string, data []byte) (Spec, error) { return parseSpec(file, data, false) }

// ParseNew is [Parse] for a spec that its author can still mend. It also refuses what cannot be meant.
func ParseNew(file string, data []byte) (Spec, error) { return parseSpec(file, data, true) }

func parseSpec(file string, data []byte, isNew bool) (Spec, error) {
	mistakes := &Mistakes{File: file}
	root, mistake := parseYAML(data)
	if root == nil {
		mistakes.List = []Mistake{mistake}
		return Spec{}, mistakes
	}
	s := Default()
	s.read(value{node: root, mistakes: mistakes}, isNew)
	if len(mistakes.List) > 0 {
		slices.SortStableFunc(mistakes.List, func(a, b Mistake) int { return cmp.Compare(a.Line, b.Line) })
		return Spec{}, mistakes
	}
	return s, nil
}

// parseYAML returns the document's top mapping, or else why there is none.
func parseYAML(data []byte) (*yaml.Node, Mistake) {
	if len(data) > MaxFileBytes {
		return nil, Mistake{1, "a spec may not be larger than " + FormatSize(MaxFileBytes)}
	}
	var document yaml.Node
	if err := yaml.Load(data, &document); err != nil {
		if syntax, ok := errors.AsType[*yaml.LoadError](err); ok {
			return nil, Mistake{max(syntax.Mark.Line, 1), "not valid YAML: " + syntax.Message}
		}
		return nil, Mistake{1, "not valid YAML: " + err.Error()}
	}
	if len(document.Content) != 1 || document.Content[0].Kind != yaml.MappingNode {
		return nil, Mistake{1, "a spec needs at least the keys name, image and port"}
	}
	if !fits(document.Content[0], 0, new(MaxFileBytes)) {
		return nil, Mistake{1, fmt.Sprintf("with its aliases written out, a spec may not be larger than %s or more than %d levels deep", FormatSize(MaxFileBytes), maxDepth)}
	}
	return document.Content[0], Mistake{}
}

func (s *Spec) read(root value, isNew bool) {
	later, directories := func(value) {}, 0
	given := root.mapping(s.with(fields{
		"name":        scalar(&s.Name, parseName),
		"image":       scalar(&s.Image, parseImage),
		"port":        scalar(&s.Port, between(1, 65535)),
		"ports":       later,
		"uses":        later,
		"instances":   later,
		"state":       readPaths(&s.State, &directories),
		"consistency": scalar(&s.Consistency, parseLevel),
		"reads":       later,
		"writes":      later,
		"f":           scalar(&s.F, between(0, maxF)),
		"copies":      scalar(&s.Copies, between(1, maxCopies)),
		"readers":     scalar(&s.Readers, parseReaders),
		"disposable":  set(&s.Disposable, parseFileName),
		"staleness":   duration(&s.Staleness),
		"scratch":     later,
		"command":     list(&s.Command, anyText),
		"env":         readEnv(&s.Env),
		"secrets":     scalar(&s.SecretsFile, parseSource),
		"forward":     later,
		"schedule":    later,
		"sidecars":    later,
		"stop_grace":  scalar(&s.StopGrace, parseStopGrace),
		"stop_signal": scalar(&s.StopSignal, parseSignal),
		"health":      scalar(&s.Health, parseHealth),
		"early_start": scalar(&s.NoEarlyStart, parseNegated),
		"keep_alive":  scalar(&s.KeepAlive, parseBool),
		"outbound":    scalar(&s.Outbound, parseBool),
		"hosts":       atMost(maxHosts, set(&s.Hosts, parseHost)),
		"home":        scalar(&s.Home, parseHost),
		"browsers":    scalar(&s.LinearizableBrowsers, parseBrowsers),
		"private":     scalar(&s.Private, parseBool),
		"archive":     s.Archive.read,
		"sites":       set(&s.Sites, parseSite),
		"placement":   scalar(&s.Placement, parsePlacement),
		"sleep":       scalar(&s.Sleep, parseSleep),
		"resources":   s.Resources.read,
		"limits":      s.Limits.read,
		"idempotency": s.Idempotency.read,

		"calls_at_start":  scalar(&s.CallsAtStart, parseBool),
		"nested_state":    scalar(&s.NestedState, parseBool),
		"require_framing": scalar(&s.RequireFraming, parseBool),
		"proxy_address":   scalar(&s.ProxyAddress, parseProxyAddress),
	}), "name", "image")

	if sidecars, ok := given["sidecars"]; ok {
		s.readSidecars(sidecars, &directories)
	}
	s.readShares(&s.Settings, s.State, given)
	if secrets, ok := given["secrets"]; ok {
		s.checkPrograms(secrets)
	}
	if forward, ok := given["forward"]; ok {
		atMost(maxForwards, s.readForward)(forward)
	}
	if ports, ok := given["ports"]; ok {
		atMost(maxPorts, s.readPorts)(ports)
	}
	if uses, ok := given["uses"]; ok {
		atMost(maxUses, set(&s.Uses, s.parseUse))(uses)
	}
	if schedule, ok := given["schedule"]; ok {
		atMost(MaxJobs, s.readSchedule)(schedule)
	}
	if scratch, ok := given["scratch"]; ok {
		s.readScratch("", &s.Settings)(scratch)
	}

	// Reads inherit the service's level, wherever in the file it stands.
	var patterns patternSet
	valid := map[string]value{}
	patternIn := func(item value) func(string) (string, error) {
		return func(text string) (_ string, err error) {
			if err = patterns.add(text); err == nil {
				valid[text] = item
			}
			return text, err
		}
	}
	if reads, ok := given["reads"]; ok {
		reads.items(func(item value) { s.readRead(item, patternIn(item)) })
	}
	if writes, ok := given["writes"]; ok {
		writes.items(func(item value) { s.readWrite(item, patternIn(item)) })
	}

	if _, ok := given["port"]; !ok {
		s.checkWithoutHTTP(root, given)
	}
	if instances, ok := given["instances"]; ok {
		s.readInstances(instances, given)
	}
	if isNew {
		s.checkIntents(valid)
		s.checkSecretRefs(root)
	}
	s.checkHome(given["home"])
	if s.Private && len(s.Queues) > 0 {
		given["private"].failf("no gateway takes a private service's writes, so none can be queued")
	}
	if s.Copies <= s.F {
		given["copies"].failf("f: %d needs at least %d full copies", s.F, s.F+1)
	}
	if len(s.Sites) > 0 && len(s.Sites) < s.Voters() {
		given["sites"].failf("f: %d needs %d sites; list more, or lower f", s.F, s.Voters())
	}
}

func readEnv(into *map[string]string) func(value) {
	return func(v value) {
		v.pairs(func(key, val value) {
			name := key.node.Value
			if name == "" || strings.ContainsAny(name, "=\x00") {
				key.failf("%q cannot be the name of a variable", name)
			}
			if *into == nil {
				*into = make(map[string]string)
			}
			(*into)[name], _ = parseScalar(val, anyText)
		})
	}
}

func (r *Resources) read(v value) {
	v.mapping(fields{
		"cpus":      scalar(&r.CPUs, parseCPUs),
		"memory":    size(&r.MemoryBytes),
		"disk":      size(&r.DiskBytes),
		"processes": scalar(&r.Processes, between(minProcesses, maxProcesses)),
		"files":     scalar(&r.Files, between(minFiles, maxFiles)),
	})
}

func (l *Limits) read(v value) {
	v.mapping(fields{
		"body":            size(&l.BodyBytes),
		"request_timeout": duration(&l.RequestTimeout),
		"start_timeout":   duration(&l.StartTimeout),
		"log":             size(&l.LogBytes),
		"ledger":          size(&l.LedgerBytes),
		"saved_answer":    size(&l.SavedAnswerBytes),
	})
}

func (i *Idempotency) read(v value) {
	var caller []string
	given := v.mapping(fields{"keys": duration(&i.Keys), "answers": duration(&i.Answers), "caller": atMost(maxCallers, list(&caller, parseCaller))})
	if _, ok := given["caller"]; ok {
		i.stateCaller(caller)
	}
	if answers, ok := given["answers"]; ok && i.Answers > i.Keys {
		answers.failf("an answer cannot be kept for longer than its key (%v)", i.Keys)
	}
	i.Answers = min(i.Answers, i.Keys)
}

func parseBool(text string) (bool, error) {
	choice, err := oneOf(text, "a truth value", "true", "false")
	return choice == "true", err
}

func parseNegated(text string) (*bool, error) {
	value, err := parseBool(text)
	return new(!value), err
}

// CheckCaller returns an error unless a spec could have that as its idempotency.caller.
func CheckCaller(caller []string) error {
	if len(caller) > maxCallers {
		return fmt.Errorf("it may have %d items", maxCallers)
	}
	for _, item := range caller {
		if _, err := parseCaller(item); err != nil {
			return err
		}
	}
	return nil
}

func parseCaller(text string) (string, error) {
	if !httpguts.ValidHeaderFieldName(strings.TrimPrefix(text, CookiePrefix)) {
		return "", fmt.Errorf("%q is not the name of a header, nor %sNAME", text, CookiePrefix)
	}
	return text, nil
}

// CheckName returns an error unless name could be a service's: one DNS label in
// lower case, which is also safe in a path.
func CheckName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%q is not a name: use up to 63 lower-case letters, digits and inner hyphens", name)
	}
	return nil
}

func anyText(text string) (string, error) { return text, nil }

func parseName(text string) (string, error) { return text, CheckName(text) }

func parseSite(text string) (id.Site, error) {
	if text == "" {
		return "", errors.New("a site's name cannot be empty")
	}
	return id.Site(text), nil
}

func parseImage(text string) (string, error) {
	if text == "" {
		return "", errors.New("name a `docker save` archive, an OCI layout or a registry reference")
	}
	return text, nil
}

func parseFileName(text string) (string, error) {
	if text != path.Base(text) || !filepath.IsLocal(text) {
		return "", fmt.Errorf("%q is not a file's name without its directory, such as lock.mdb", text)
	}
	return text, nil
}

func parseLevel(text string) (consistency.Level, error) {
	return oneOf(text, "a level", consistency.Levels()...)
}

func parseRouteLevel(text string) (consistency.Level, error) {
	return oneOf(text, "a level", consistency.RouteLevels()...)
}

func parseReaders(text string) (Readers, error) {
	return oneOf(text, "a kind of reader", ReadersNone, ReadersAuto, ReadersSnapshot, ReadersLive)
}

func parsePlacement(text string) (Placement, error) {
	return oneOf(text, "a kind of placement", PlacementAuto, PlacementManual)
}

func parseSleep(text string) (time.Duration, error) {
	if text == "never" {
		return 0, nil
	}
	after, err := parseDuration(text)
	if err != nil {
		return 0, fmt.Errorf("%w, nor the word never", err)
	}
	return after, nil
}

func parseHealth(text string) (string, error) {
	if _, err := url.ParseRequestURI(text); err != nil || text[0] != '/' || strings.Contains(text, " ") {
		return "", fmt.Errorf("%q is not a path such as /healthz", text)
	}
	return text, nil
}

// ParseHost returns a host name in lower case, without a final dot.
func ParseHost(text string) (string, error) { return parseHost(text) }

func parseHost(text string) (string, error) {
	const maxHostBytes = 253
	host := strings.ToLower(strings.TrimSuffix(text, "."))
	if len(host) > maxHostBytes || !hostPattern.MatchString(host) {
		return "", fmt.Errorf("%q is not a host name such as book.example.com, without scheme or port", text)
	}
	return host, nil
}

func parseCPUs(text string) (float64, error) {
	const least, most = 0.01, 4096
	if cpus, err := strconv.ParseFloat(text, 64); err == nil && cpus >= least && cpus <= most {
		return cpus, nil
	}
	return 0, fmt.Errorf("%q is not a number of CPUs, such as 0.5 or 4", text)
}
