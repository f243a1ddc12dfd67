package peer

import (
	"context"
	"sync"
	"time"
)

const (
	// batchBytes is the size at which a batch takes no more messages.
	batchBytes = 128 << 10
	// maxTopicQueueBytes and maxQueueBytes bound what waits for one peer. The
	// first keeps a single topic from taking all of the second.
	maxTopicQueueBytes = 64 << 20
	maxQueueBytes      = 192 << 20
	// overheadBytes is charged for each message, so that empty ones are bounded too.
	overheadBytes = 64
	maxTopicBytes = 255
)

type message struct {
	topic  string
	data   []byte
	queued time.Time
}

func (m message) cost() int { return len(m.topic) + len(m.data) + overheadBytes }

// outbox holds the messages for one peer. Topics take turns, so that one
// service's backlog delays another's commit by a message and not by all of it.
type outbox struct {
	filled chan struct{} // holds a token after a put

	mu      sync.Mutex
	queues  map[string]*topicQueue // none is empty
	turns   []*topicQueue          // the same queues, the next to go first
	bytes   int
	dropped uint64
}

type topicQueue struct {
	messages []message
	bytes    int
}

func newOutbox() *outbox {
	return &outbox{filled: make(chan struct{}, 1), queues: map[string]*topicQueue{}}
}

// put queues a message, or drops it if there is no room.
func (o *outbox) put(topic string, data []byte) {
	m := message{topic: topic, data: data, queued: time.Now()}
	o.mu.Lock()
	defer o.mu.Unlock()
	q := o.queues[topic]
	if len(data) > MaxMessageBytes || len(topic) > maxTopicBytes ||
		o.bytes+m.cost() > maxQueueBytes || q != nil && q.bytes+m.cost() > maxTopicQueueBytes {
		o.dropped++
		return
	}
	if q == nil {
		q = &topicQueue{}
		o.queues[topic] = q
		o.turns = append(o.turns, q)
	}
	q.messages = append(q.messages, m)
	q.bytes += m.cost()
	o.bytes += m.cost()
	select {
	case o.filled <- struct{}{}:
	default:
	}
}

// next waits for messages and returns a batch of them, or nil once ctx ends.
func (o *outbox) next(ctx context.Context) []message {
	for ctx.Err() == nil {
		if batch := o.take(); batch != nil {
			return batch
		}
		select {
		case <-o.filled:
		case <-ctx.Done():
		}
	}
	return nil
}

func (o *outbox) take() (batch []message) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for size := 0; size < batchBytes && len(o.turns) > 0; {
		q := o.turns[0]
		o.turns = o.turns[1:]
		m := o.pop(q)
		if len(q.messages) > 0 {
			o.turns = append(o.turns, q)
		}
		batch = append(batch, m)
		size += m.cost()
	}
	return batch
}

// pop leaves it to the caller to take an emptied queue out of o.turns.
func (o *outbox) pop(q *topicQueue) message {
	m := q.messages[0]
	q.messages[0] = message{}
	q.messages = q.messages[1:]
	q.bytes -= m.cost()
	o.bytes -= m.cost()
	if len(q.messages) == 0 {
		delete(o.queues, m.topic)
	}
	return m
}

// expire drops the messages that have waited for age or longer.
func (o *outbox) expire(age time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	var kept []*topicQueue
	for _, q := range o.turns {
		for len(q.messages) > 0 && time.Since(q.messages[0].queued) >= age {
			o.pop(q)
			o.dropped++
		}
		if len(q.messages) > 0 {
			kept = append(kept, q)
		}
	}
	o.turns = kept
}

func (o *outbox) stats() (queuedBytes int, dropped uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.bytes, o.dropped
}
