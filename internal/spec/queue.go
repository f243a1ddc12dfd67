package spec

import (
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/driftwell/driftwell/internal/consistency"
)

// Queue says when a write is accepted near its client and given to the app later. The zero value is never.
type Queue string

// The kinds of queued write.
const (
	QueueAlways Queue = "always"
	// QueueFallback queues a write only if the primary cannot be reached in time.
	QueueFallback Queue = "fallback"
)

// QueueLifetime returns for how long a queued write can wait and still be delivered, or zero if no route has a queue.
func (s *Spec) QueueLifetime() time.Duration {
	if len(s.Queues) == 0 {
		return 0
	}
	return s.Idempotency.Keys / 2
}

func parseQueue(text string) (Queue, error) {
	return oneOf(text, "a time to queue", QueueAlways, QueueFallback)
}

// readWrite reads one item of writes. Its level only says whether it may be queued, since
// a write that is not queued runs at the primary, which meets every level.
func (s *Spec) readWrite(item value, parsePattern func(string) (string, error)) {
	var pattern string
	var queue Queue
	level, match := s.Consistency, scalar(&pattern, parsePattern)
	if item.node.Kind != yaml.MappingNode {
		match(item)
	} else if given := item.mapping(fields{
		"match": match, "consistency": scalar(&level, parseLevel), "queue": scalar(&queue, parseQueue),
	}, "match"); queue != "" && level != consistency.Eventual {
		given["queue"].failf("a queued write takes effect after its answer, so it cannot be %s; give it `consistency: eventual`, or do not queue it", level)
	}
	s.Writes = append(s.Writes, pattern)
	if queue != "" {
		if s.Queues == nil {
			s.Queues = map[string]Queue{}
		}
		s.Queues[pattern] = queue
	}
}
