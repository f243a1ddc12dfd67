package spec

// What a container writes outside `state` is in its layer, which is replicated too, unless `scratch` covers it.

import (
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// wholeRoot, as a container's `scratch`, leaves it without a layer.
const wholeRoot = "/"

// mayCache reports false for the scratch directories that a live reader may have. Every read asks, several times.
func mayCache(dir string) bool {
	for name := range strings.SplitSeq(strings.ToLower(dir), "/") {
		if name == "log" || name == "logs" || name == "run" || name == "pids" {
			return false
		}
	}
	return true
}

// WithLayers returns the spec as it is deployed.
func (s Spec) WithLayers() Spec {
	s.Layered = true
	return s
}

// HasLayer reports whether what one of the spec's containers writes to its root is replicated.
func (s Spec) HasLayer(c Sidecar) bool { return s.Layered && !c.IsScratch(wholeRoot) }

// HasState reports whether any container has a `state`.
func (s Spec) HasState() bool { return len(s.Directories()) > 0 }

// IsScratch reports whether an absolute path is within the container's [Settings.RootScratch].
func (s Settings) IsScratch(name string) bool {
	return slices.ContainsFunc(s.RootScratch, func(dir string) bool { return IsWithin(name, dir) })
}

// IsDisposable reports whether `disposable` names the file at a path.
func (s Spec) IsDisposable(name string) bool { return slices.Contains(s.Disposable, path.Base(name)) }

// IsWithin reports whether a clean, absolute path is dir or lies below it.
func IsWithin(name, dir string) bool {
	return strings.HasPrefix(name+"/", strings.TrimSuffix(dir, "/")+"/")
}

// mayCacheInScratch reports whether any scratch directory could hold what an app has derived from its data.
func (s *Spec) mayCacheInScratch() bool {
	inSidecar := func(c Sidecar) bool { return slices.ContainsFunc(c.RootScratch, mayCache) }
	return len(s.Scratch) > 0 || slices.ContainsFunc(s.RootScratch, mayCache) || slices.ContainsFunc(s.Sidecars, inSidecar)
}

// readScratch reads one container's. It needs all of the state directories, and the shares, to have been read.
func (s *Spec) readScratch(container string, into *Settings) func(value) {
	var taken []string
	return atMost(maxScratch, func(v value) {
		mayLackState := len(s.Container(container).State) == 0 && len(v.mistakes.List) > 0
		read := oneOrList[string]
		if v.isNull() {
			read = list
		}
		read(new([]string), func(text string) (string, error) {
			if mayLackState && filepath.IsLocal(text) { // a mistake in state must not seem to be one here as well
				defer func() { taken = append(taken, path.Clean(text)) }()
				return text, checkApart(path.Clean(text), taken)
			}
			whole, err := s.addScratch(container, into, text)
			if err == nil {
				err = checkApart(whole, taken)
				taken = append(taken, whole)
			}
			return whole, err
		})(v)
	})
}

// addScratch returns the directory's absolute path. A relative one starts at the container's first state directory.
func (s *Spec) addScratch(container string, into *Settings, text string) (whole string, err error) {
	c, whole := s.Container(container), path.Clean(text)
	if !path.IsAbs(whole) {
		if len(c.State) == 0 || !filepath.IsLocal(whole) || whole == "." {
			return "", fmt.Errorf("%q is neither an absolute path nor a directory inside `state`", text)
		}
		whole = path.Join(c.State[0], whole)
	}
	for _, dir := range s.Directories() {
		switch {
		case dir.Sidecar != container || !IsWithin(whole, dir.Path):
			continue
		case whole == dir.Path:
			return "", fmt.Errorf("%q cannot be both `state` and `scratch`", text)
		}
		s.Scratch = append(s.Scratch, path.Join(dir.InVolume, strings.TrimPrefix(whole, dir.Path+"/")))
		return whole, nil
	}
	if slices.ContainsFunc(c.Shares, func(share Share) bool { return IsWithin(whole, share.Path) }) {
		return "", fmt.Errorf("%q is in a directory that the container shares with another", text)
	}
	if whole != wholeRoot {
		_, err = parseState(whole)
	} else if !s.HasState() && container == "" && len(s.Sidecars) == 0 {
		err = errors.New("with `scratch: /` and no `state`, nothing would be replicated")
	}
	into.RootScratch = append(into.RootScratch, whole)
	return whole, err
}
