package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/id"
)

// The log's scrub is slower than the volume's, since each entry is a read of its own.
const (
	logScrubStepBytes   = 1 << 20
	logScrubStepEntries = 512
)

// scrubLog ends the stay at rot in entries that nobody reads (I5). Otherwise the
// group would count on them until the very crash after which they are needed.
func (s *stay) scrubLog(ctx context.Context) {
	log := s.log()
	for rest := scrubRest; sleep(ctx, rest); {
		began := time.Now()
		for next, end := log.First(), log.Last()+1; next < end && sleep(ctx, scrubStepInterval); {
			next = max(next, log.First())
			entries, err := log.Entries(next, min(next+logScrubStepEntries, end), logScrubStepBytes)
			if errors.Is(err, wal.ErrDamaged) {
				s.fail(fmt.Errorf("scrub: %w", err))
				return
			}
			if len(entries) == 0 { // the log was truncated meanwhile
				break
			}
			next += id.Index(len(entries))
		}
		rest = max(scrubRest, time.Since(began))
	}
}
