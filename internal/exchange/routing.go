package exchange

import (
	"net/http"
	"strings"
)

// routedBy begins the name of a [Flag], which goes on with a [spec.Spec.RoutingDigest].
const routedBy = "Driftwell-Routed-By-"

// SetRouting says by which spec a read was routed. Its Release does not, if the group
// has been restored to before that release, and has given its number to another.
func (r *Request) SetRouting(digest string) { Flag(routedBy + digest).Set(r.Header) }

// Misrouted reports whether a read was routed by a spec with another digest.
// A write is safe as one under any spec.
func (r *Request) Misrouted(digest string) bool {
	used, found := flagWithPrefix(r.Header, routedBy)
	return !r.Write && found && used != digest
}

// flagWithPrefix returns the rest of the name of a [Flag] that begins so.
func flagWithPrefix(h http.Header, prefix string) (rest string, found bool) {
	for name, values := range h {
		if rest, ok := strings.CutPrefix(name, prefix); ok && len(values) == 0 {
			return rest, true
		}
	}
	return "", false
}
