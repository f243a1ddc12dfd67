package appcheck

// A route is offered as static only on evidence: what the app serves there, to a user and to a stranger alike, is byte
// for byte a part of its image, from outside the state.

import (
	"bytes"
	"io/fs"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/internal/consistency"
	"github.com/driftwell/driftwell/internal/replica/app"
)

const (
	// maxCrawled bounds the URLs that are followed from the samples, and maxStatic the routes that are offered.
	maxCrawled, maxStatic = 300, 40
	// maxProbed is how many of a directory's files are requested, beside one of each kind.
	maxProbed = 40
	// A response shorter than minAssetBytes could be in a program by chance.
	minAssetBytes = 100
	missingName   = "driftwell-check-missing.css"
)

// plainPath can stand in a pattern as it is.
var plainPath = regexp.MustCompile(`^(/[\w@~+-][\w.@~+-]*)+/?$`)

// survey finds out which of an app's URLs serve its image.
type survey struct {
	*trial
	app *app.App
	// site has the host that the samples use.
	site  *url.URL
	image fs.FS
	// files are the image's regular files outside the state, with a leading slash. programs are the executable ones.
	files, programs []string
	// assets has the body at each path that serves everybody alike, and dynamic the other paths that were seen.
	assets  map[string]string
	dynamic []string
	// verdicts remembers what servesOnly has said.
	verdicts map[[2]string]bool
}

// findStatic returns patterns for the routes that could be static, and are not yet.
func (t *trial) findStatic(a *app.App) (patterns []string, err error) {
	s := &survey{
		trial: t, app: a, image: os.DirFS(t.cfg.Image.Root), assets: map[string]string{}, verdicts: map[[2]string]bool{},
	}
	if s.crawl(); len(s.assets) == 0 {
		return nil, nil
	}
	if err := s.listImage(); err != nil {
		return nil, err
	}
	router, err := t.cfg.Spec.Router()
	if err != nil {
		return nil, err
	}
	for _, route := range s.routes() {
		get := &http.Request{Method: http.MethodGet, URL: &url.URL{Path: route}}
		isStatic := router.Route(get).Level == consistency.Static
		if !isStatic && !slices.Contains(t.cfg.Spec.Writes, "GET "+route) && len(patterns) < maxStatic {
			patterns = append(patterns, "GET "+route)
		}
	}
	return patterns, nil
}

// get returns what the samples' client is given, and whether a client without cookies is given the same.
func (s *survey) get(uri string) (got *answer, alike bool) {
	sample := Sample{Request: "GET " + uri, Headers: map[string]string{"Host": s.site.Host}}
	got, strangers := s.client.send(s.app, sample, 1), newClient().send(s.app, sample, 1)
	return got, got.status == strangers.status && (got.body == strangers.body || got.status != http.StatusOK)
}

// crawl loads the front page and the samples' pages, with all that they need.
func (s *survey) crawl() {
	var queue []*url.URL
	for _, sample := range slices.Concat([]Sample{{Request: "GET /"}}, s.reads) {
		req := s.client.build(sample, 1)
		if page, err := url.Parse("http://" + req.Host + req.URI); err == nil && !sample.health {
			queue, s.site = append(queue, page), page
		}
	}
	for _, sample := range s.cfg.Samples {
		if form, err := s.site.Parse(sample.Form); err == nil {
			queue = append(queue, form)
		}
	}
	for seen := map[string]bool{}; len(queue) > 0 && len(seen) < maxCrawled; queue = queue[1:] {
		link := queue[0]
		if seen[link.RequestURI()] {
			continue
		}
		seen[link.RequestURI()] = true
		got, alike := s.get(link.RequestURI())
		queue = append(queue, linksIn(got, link)...)
		if isAsset := got.status == http.StatusOK && alike && plainPath.MatchString(link.Path); isAsset && got.body != "" {
			s.assets[link.Path] = got.body
		} else if got.status < http.StatusBadRequest || !alike {
			s.dynamic = append(s.dynamic, link.Path)
		}
	}
}

func (s *survey) listImage() error {
	return fs.WalkDir(s.image, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		} else if entry.IsDir() && slices.Contains(s.cfg.Spec.State, "/"+name) {
			return fs.SkipDir
		}
		info, err := entry.Info()
		if err == nil && info.Mode().IsRegular() {
			if s.files = append(s.files, "/"+name); info.Mode()&0o111 != 0 {
				s.programs = append(s.programs, "/"+name)
			}
		}
		return err
	})
}

// routes returns the widest paths that serve only the image, none within another.
func (s *survey) routes() (routes []string) {
	sources, rest := map[string][]string{}, maps.Clone(s.assets)
	for asset, body := range s.assets {
		for _, file := range s.files {
			if path.Base(file) == path.Base(asset) && s.holds(file, body) {
				sources[asset] = append(sources[asset], file)
				delete(rest, asset)
			}
		}
	}
	embedded := s.takeEmbedded(rest)
	s.dynamic = slices.AppendSeq(s.dynamic, maps.Keys(rest))
	for asset, files := range sources {
		for _, file := range files {
			routes = append(routes, s.widen(asset, file))
		}
	}
	for _, asset := range embedded {
		routes = append(routes, s.widenByName(asset))
	}
	routes = slices.DeleteFunc(routes, func(route string) bool { return slices.Contains(s.dynamic, route) })
	slices.Sort(routes)
	var widest []string
	for _, route := range routes {
		if last := len(widest) - 1; last < 0 || !covers(widest[last], route) {
			widest = append(widest, route)
		}
	}
	inDirectory := map[string]int{}
	for _, route := range widest {
		inDirectory[path.Dir(route)]++
	}
	// A set of icons would crowd out the files that every page needs.
	return slices.DeleteFunc(widest, func(route string) bool { return inDirectory[path.Dir(route)] > maxStatic/2 })
}

func covers(route, other string) bool {
	return route == other || strings.HasSuffix(route, "/") && strings.HasPrefix(other, route)
}

func (s *survey) holds(file, body string) bool {
	content, err := fs.ReadFile(s.image, file[1:])
	return err == nil && string(content) == body
}

// takeEmbedded removes and returns the assets whose bodies are compiled into a program.
func (s *survey) takeEmbedded(assets map[string]string) (embedded []string) {
	for _, program := range s.programs {
		if len(assets) == 0 {
			break
		}
		code, _ := fs.ReadFile(s.image, program[1:]) // One that cannot be read is no evidence.
		for asset, body := range assets {
			// A page may be a template that has yet to be given any data.
			isPage := slices.Contains([]string{"", ".html", ".htm", ".json", ".xml", ".txt"}, path.Ext(asset))
			if !isPage && len(body) >= minAssetBytes && bytes.Contains(code, []byte(body)) {
				embedded = append(embedded, asset)
				delete(assets, asset)
			}
		}
	}
	return embedded
}

// widen goes up from an asset and from its file together, for as long as the one directory serves only the other.
func (s *survey) widen(asset, file string) (route string) {
	for route = asset; path.Base(asset) == path.Base(file); route = asset + "/" {
		asset, file = path.Dir(asset), path.Dir(file)
		if asset == "/" || file == "/" || !s.servesOnly(asset+"/", file+"/") {
			break
		}
	}
	return route
}

// widenByName is for an embedded asset. Its directory cannot be listed, so only its name can show it to be static.
func (s *survey) widenByName(asset string) string {
	for _, name := range []string{"/static/", "/assets/"} {
		if above, _, found := strings.Cut(asset, name); found && s.hasNothingDynamic(above+name) {
			return above + name
		}
	}
	return asset
}

func (s *survey) hasNothingDynamic(prefix string) bool {
	missing, alike := s.get(prefix + missingName)
	isBelow := func(other string) bool { return covers(prefix, other) }
	isReadBelow := func(read Sample) bool { return isBelow(s.client.build(read, 1).URI) }
	seenNone := !slices.ContainsFunc(s.dynamic, isBelow) && !slices.ContainsFunc(s.reads, isReadBelow)
	return seenNone && alike && missing.status == http.StatusNotFound
}

func (s *survey) servesOnly(prefix, dir string) bool {
	key := [2]string{prefix, dir}
	if _, known := s.verdicts[key]; !known {
		s.verdicts[key] = !s.leadsToState(dir) && s.hasNothingDynamic(prefix) && s.servesAsTheyAre(prefix, dir)
	}
	return s.verdicts[key]
}

// leadsToState reports whether a directory of the image holds the state, or a link that may lead there.
func (s *survey) leadsToState(dir string) bool {
	leads := slices.ContainsFunc(s.cfg.Spec.State, func(state string) bool { return covers(dir, state+"/") })
	err := fs.WalkDir(s.image, strings.Trim(dir, "/"), func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Type() != fs.ModeSymlink {
			return err
		}
		target, err := fs.ReadLink(s.image, name)
		if !path.IsAbs(target) {
			target = path.Join("/", path.Dir(name), target)
		}
		leads = leads || !slices.Contains(s.files, target)
		return err
	})
	return leads || err != nil
}

// servesAsTheyAre tries a directory's files of each kind, since the app may run one of them and not send it.
func (s *survey) servesAsTheyAre(prefix, dir string) bool {
	files := slices.DeleteFunc(slices.Clone(s.files), func(file string) bool { return !covers(dir, file) })
	kinds := map[string]bool{}
	for i, file := range files {
		if kinds[path.Ext(file)] && i%(1+len(files)/maxProbed) != 0 {
			continue
		}
		kinds[path.Ext(file)] = true
		got, alike := s.get((&url.URL{Path: prefix + strings.TrimPrefix(file, dir)}).EscapedPath())
		isWithheld := got.status == http.StatusForbidden || got.status == http.StatusNotFound
		if isSent := got.status == http.StatusOK && s.holds(file, got.body); !alike || !isSent && !isWithheld {
			return false
		}
	}
	return true
}
