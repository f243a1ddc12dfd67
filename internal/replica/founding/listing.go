package founding

import (
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// Listing is what the directory in a rebuilt volume says of its service's instances.
type Listing struct {
	// Keys are those that had a ready instance.
	Keys []string
	// Owed are those that an earlier restore had yet to bring back, with the time that it was asked for.
	Owed map[string]time.Time
	// Since is the service's first incarnation, and WholeIn the last in which the directory had every row, if any.
	Since, WholeIn id.Incarnation
	// Files names what is left of the directory in the volume's hidden root.
	Files []string
}
