package spec

import (
	"fmt"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/internal/id"
)

// Safeguards is what a spec says of who may reach the data, and where it may be. No restore takes them back unasked.
type Safeguards struct {
	Private   bool      `json:"private,omitempty"`
	Sites     []id.Site `json:"sites,omitempty"`
	NoArchive bool      `json:"no_archive,omitempty"`
	// Archive is the one that the spec asks for. Without it, Sites would end the archiving.
	Archive Archive `json:"archive,omitzero"`
}

// Safeguards returns the spec's own.
func (s Spec) Safeguards() Safeguards {
	g := Safeguards{Private: s.Private, Sites: s.Sites, NoArchive: s.Archive.None}
	if !g.NoArchive {
		g.Archive = s.Archive
	}
	return g
}

// ArchiveWithin returns the `archive` that a spec with those sites needs to go on being archived as s is.
// One with `sites` must ask for the archive that others get by default.
func (s Spec) ArchiveWithin(sites []id.Site) Archive {
	if len(sites) > 0 && len(s.Sites) == 0 && s.Archive == (Archive{}) {
		return Archive{Wanted: true}
	}
	return s.Archive
}

// ArchivedAlike returns a spec's text with the `archive` by which it goes on being archived as g's service was.
func (g Safeguards) ArchivedAlike(text string) string {
	parsed, err := Parse("", []byte(text))
	last := Spec{Sites: g.Sites, Archive: g.Archive}
	last.Archive.None = g.NoArchive
	if wanted := last.ArchiveWithin(parsed.Sites); err == nil && wanted != parsed.Archive {
		return WithKeys(text, map[string]any{"archive": wanted.Value()})
	}
	return text
}

// beyond returns the keys that s must be given to be as strict as g.
func (g Safeguards) beyond(s Spec) map[string]any {
	keys := map[string]any{}
	if g.Private && !s.Private {
		keys["private"] = true
	}
	isOutside := func(site id.Site) bool { return !slices.Contains(g.Sites, site) }
	if len(g.Sites) > 0 && (len(s.Sites) == 0 || slices.ContainsFunc(s.Sites, isOutside)) {
		keys["sites"] = g.Sites
	}
	if g.NoArchive && !s.Archive.None {
		keys["archive"] = "none"
	} else if len(g.Sites)+len(s.Sites) > 0 && s.Archive == (Archive{}) && g.Archive != s.Archive {
		keys["archive"] = g.Archive.Value()
	}
	return keys
}

// MissingIn names those that a spec lacks. It is empty if there are none.
func (g Safeguards) MissingIn(s Spec) string {
	var missing []string
	for key, value := range g.beyond(s) {
		if _, isMapping := value.(map[string]string); isMapping {
			value = "{...}"
		}
		missing = append(missing, fmt.Sprintf("`%s: %v`", key, value))
	}
	slices.Sort(missing)
	return strings.Join(missing, " and ")
}

// AddTo returns a spec's text with those that it lacks.
func (g Safeguards) AddTo(text string) string {
	parsed, _ := Parse("", []byte(text)) // One that is invalid stays so.
	return WithKeys(text, g.beyond(parsed))
}
