package appcheck

// A route is offered as static only on evidence: what the app serves there, to a user and to a stranger alike, is byte
// for byte a part of its image, from outside the state. Each route is one exact path, since no probe can show
// that a prefix has no other routes.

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

	"github.com/driftwell/driftwell/internal/consistency"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/spec"
)

const (
	// maxCrawled bounds the URLs that are followed from the samples, and maxStatic the routes that are offered.
	maxCrawled, maxStatic = 300, 40
	// A response shorter than minAssetBytes could be in a program by chance.
	minAssetBytes = 100
)

// plainPath can stand in a pattern as it is, and matches nothing else there.
var plainPath = regexp.MustCompile(`^(/[\w@~+-][\w.@~+-]*)+$`)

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
	// crawled has a request for each URL that was loaded.
	crawled []Sample
	router  *spec.Router
	// inState has the state's files.
	inState map[likeness]bool
	// offered has the assets that could be static, and are not yet.
	offered []string
}

// likeness is what a file has in common with a copy of it in another directory.
type likeness struct {
	name  string
	bytes int64
}

// survey loads the app's pages from a fresh process.
func (t *trial) survey(next *successor) (*survey, error) {
	router, err := t.cfg.Spec.Router()
	if err != nil {
		return nil, err
	}
	s := &survey{
		trial: t, app: next.App, image: os.DirFS(t.cfg.Image.Root), router: router,
		assets: map[string]string{}, inState: map[likeness]bool{},
	}
	s.crawl()
	committed := t.volume.View()
	defer committed.Close()
	files, err := listFiles(committed)
	for name, inode := range files {
		attr, err := committed.GetAttr(inode)
		if err != nil {
			return nil, err
		}
		s.inState[likeness{path.Base(name), attr.Size}] = true
	}
	return s, err
}

// findStatic makes the offers, which sendWrites may yet withdraw.
func (s *survey) findStatic() error {
	if len(s.assets) == 0 {
		return nil
	}
	if err := s.listImage(); err != nil {
		return err
	}
	for _, asset := range s.assetsOfImage() {
		if len(s.offered) < maxStatic && !s.isSpokenFor(asset) && s.isFixed(asset) {
			s.offered = append(s.offered, asset)
		}
	}
	return nil
}

// sendWrites looks again after each sample write, since a later one may undo it.
func (s *survey) sendWrites(look func()) {
	writer := s.client.clone()
	for _, write := range s.writes {
		writer.submit(s.app, write, s.round+1)
		s.offered = slices.DeleteFunc(s.offered, func(asset string) bool { return s.differsFor(writer, asset) })
		look()
	}
}

// differsFor reports whether a client is given something else for an asset, with the headers of any sample.
func (s *survey) differsFor(c client, asset string) bool {
	var tried []map[string]string
	return slices.ContainsFunc(s.cfg.Samples, func(sample Sample) bool {
		if slices.ContainsFunc(tried, func(headers map[string]string) bool { return maps.Equal(headers, sample.Headers) }) {
			return false
		}
		tried = append(tried, sample.Headers)
		request := getAt(s.site.Host, asset)
		for name, value := range sample.Headers {
			request.Headers[http.CanonicalHeaderKey(name)] = value
		}
		got := c.send(s.app, request, 1)
		return got.status != http.StatusOK || got.body != s.assets[asset]
	})
}

// isSpokenFor reports whether the spec already makes a path static, or a write.
func (s *survey) isSpokenFor(asset string) bool {
	get := &http.Request{Method: http.MethodGet, URL: &url.URL{Path: asset}}
	covers := func(pattern string) bool { return spec.Covers(pattern, http.MethodGet, asset) }
	return s.router.Route(get).Level == consistency.Static || slices.ContainsFunc(s.cfg.Spec.Writes, covers)
}

// isFixed looks for signs that more than the path decides what an asset is: the host, the query, a sample's headers,
// a sample write to it, a change that a sample read saw, or a copy in the state, which the app may be serving.
func (s *survey) isFixed(asset string) bool {
	for i, read := range s.reads {
		if req, err := s.client.parse(read); err == nil && req.URL.Path == asset && s.covered[i].shown() {
			return false
		}
	}
	replacesIt := func(sample Sample) bool {
		req, err := s.client.parse(sample)
		return err == nil && req.Method != http.MethodGet && req.URL.Path == asset
	}
	differsAt := func(host string) bool {
		got, alike := s.get(host, asset)
		return !alike || got.status != http.StatusOK || got.body != s.assets[asset]
	}
	hasCopy := s.inState[likeness{path.Base(asset), int64(len(s.assets[asset]))}]
	return !hasCopy && !slices.ContainsFunc(s.cfg.Samples, replacesIt) && !s.differsFor(s.client, asset) &&
		!slices.ContainsFunc(append([]string{s.site.Host}, s.cfg.Spec.Hosts...), differsAt)
}

func getAt(host, uri string) Sample {
	return Sample{Request: "GET " + uri, Headers: map[string]string{"Host": host}}
}

// get returns what the samples' client is given, and whether a client without cookies is given the same.
func (s *survey) get(host, uri string) (got *answer, alike bool) {
	sample := getAt(host, uri)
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
		got, alike := s.get(s.site.Host, link.RequestURI())
		s.crawled = append(s.crawled, getAt(s.site.Host, link.RequestURI()))
		queue = append(queue, linksIn(got, link)...)
		if isAsset := got.status == http.StatusOK && alike && plainPath.MatchString(link.Path); isAsset && got.body != "" {
			s.assets[link.Path] = got.body
		} else if got.status < http.StatusBadRequest || !alike {
			s.dynamic = append(s.dynamic, link.Path)
		}
	}
}

func (s *survey) listImage() error {
	replicated := slices.Clone(s.cfg.Spec.State)
	for _, share := range s.cfg.Spec.Shares {
		replicated = append(replicated, share.Path)
	}
	return fs.WalkDir(s.image, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		} else if entry.IsDir() && slices.Contains(replicated, "/"+name) {
			return fs.SkipDir
		}
		info, err := entry.Info()
		if err == nil && info.Mode().IsRegular() {
			s.files = append(s.files, "/"+name)
			if info.Mode()&0o111 != 0 {
				s.programs = append(s.programs, "/"+name)
			}
		}
		return err
	})
}

// assetsOfImage returns the paths at which the app has served a part of its image, and nothing else.
func (s *survey) assetsOfImage() (found []string) {
	rest := maps.Clone(s.assets)
	for asset, body := range s.assets {
		isSource := func(file string) bool { return path.Base(file) == path.Base(asset) && s.holds(file, body) }
		if slices.ContainsFunc(s.files, isSource) {
			found = append(found, asset)
			delete(rest, asset)
		}
	}
	found = append(found, s.takeEmbedded(rest)...)
	slices.Sort(found)
	inDirectory := map[string]int{}
	for _, asset := range found {
		inDirectory[path.Dir(asset)]++
	}
	return slices.DeleteFunc(found, func(asset string) bool {
		// A set of icons would crowd out the files that every page needs.
		return slices.Contains(s.dynamic, asset) || inDirectory[path.Dir(asset)] > maxStatic/2
	})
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
