package exchange

import "strings"

// routedBy begins the name of a [Flag], which goes on with a [spec.Spec.RoutingDigest].
const routedBy = "Driftwell-Routed-By-"

// SetRouting says by which spec a read was routed. Its Release does not, if the group
// has been restored to before that release, and has given its number to another.
func (r *Request) SetRouting(digest string) { Flag(routedBy + digest).Set(r.Header) }

// Misrouted reports whether a read was routed by a spec with another digest.
// A write is safe as one under any spec.
func (r *Request) Misrouted(digest string) bool {
	if r.Write {
		return false
	}
	for name, values := range r.Header {
		if used, ok := strings.CutPrefix(name, routedBy); ok && len(values) == 0 {
			return used != digest
		}
	}
	return false
}
