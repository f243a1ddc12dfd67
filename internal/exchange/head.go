package exchange

import "net/http"

// The limits on the head of a request, and of an app's answer.
const (
	MaxHeadBytes = 64 << 10
	// MaxHeadFields keeps the memory of a parsed head near to its length.
	MaxHeadFields = 500
)

const (
	// fieldBytes is what a parsed field takes beside its text.
	fieldBytes = 100
	// headCopies is how often a head is in memory at once: as it came, as it is passed on, and encoded.
	headCopies = 3
)

// Fields counts a header's fields.
func Fields(h http.Header) (fields int) {
	for _, values := range h {
		fields += len(values)
	}
	return fields
}

// HeadMemoryBytes estimates the memory that a head takes on its way through a node.
// otherBytes is the length of its text outside the header, such as a request's target.
func HeadMemoryBytes(h http.Header, otherBytes int) int64 {
	bytes := otherBytes
	for name, values := range h {
		for _, value := range values {
			bytes += fieldBytes + len(name) + len(value)
		}
	}
	return headCopies * int64(bytes)
}
