package peer

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

const (
	// batchBytes is the size at which a batch takes no more messages.
	batchBytes = 128 << 10
	// maxTopicQueueBytes and maxQueueBytes bound what waits for one peer, and the
	// second is shared fairly between tenants, and between the topics of each.
	maxTopicQueueBytes = 64 << 20
	maxQueueBytes      = 192 << 20
	// overheadBytes is charged for each message, so that empty ones are bounded too.
	overheadBytes = 64
	maxTopicBytes = 255
)

type message struct {
	topic  string
	tenant id.Tenant // whose share it takes while it is queued
	data   []byte
	queued time.Time
}

func (m message) cost() int { return len(m.topic) + len(m.data) + overheadBytes }

// outbox holds the messages for one peer. Topics share the link, so that one
// service's backlog delays another's commit by a message and not by all of it.
type outbox struct {
	filled chan struct{} // holds a token after a put
	// writer is nil while there is no connection.
	writer atomic.Pointer[messageWriter]

	mu    sync.Mutex
	queue fair.Queue[message]
	// tenantBytes leaves out the operator's messages.
	tenantBytes map[id.Tenant]int
	dropped     uint64
}

func newOutbox() *outbox {
	return &outbox{filled: make(chan struct{}, 1), tenantBytes: map[id.Tenant]int{}}
}

// send writes a message on the caller's goroutine if it can, so that no other has to wake. Otherwise it queues it.
func (o *outbox) send(tenant id.Tenant, topic string, data []byte) {
	if w := o.writer.Load(); w != nil && len(topic) <= maxTopicBytes && w.mu.TryLock() {
		queuedBytes, _ := o.stats()
		sent := queuedBytes == 0 && w.tryWrite(message{topic: topic, data: data})
		w.mu.Unlock()
		if sent {
			return
		}
	}
	o.put(tenant, topic, data)
}

// drainTo passes messages to w until ctx ends.
func (o *outbox) drainTo(ctx context.Context, w *messageWriter) {
	o.writer.Store(w)
	defer o.writer.CompareAndSwap(w, nil)
	for ctx.Err() == nil {
		// Taking a batch under the writer's lock keeps send from passing it.
		w.mu.Lock()
		batch := o.take()
		w.writeBacklog(batch)
		w.mu.Unlock()
		if batch == nil {
			notify.Await(ctx, o.filled)
		}
	}
}

// put queues a message, or drops it if there is no room.
func (o *outbox) put(tenant id.Tenant, topic string, data []byte) {
	m := message{topic: topic, tenant: tenant, data: data, queued: time.Now()}
	o.mu.Lock()
	defer o.mu.Unlock()
	held, free := int64(o.queue.BytesOf(topic)+m.cost()), int64(maxQueueBytes-o.queue.Bytes()-m.cost())
	if tenant != "" {
		free = fair.FreeTo(int64(o.tenantBytes[tenant]+m.cost()), free)
	}
	if len(data) > MaxMessageBytes || len(topic) > maxTopicBytes || held > maxTopicQueueBytes || !fair.Allows(held, free) {
		o.dropped++
		return
	}
	o.queue.Push(topic, m, m.cost())
	o.charge(tenant, m.cost())
	notify.Wake(o.filled)
}

func (o *outbox) charge(tenant id.Tenant, bytes int) {
	if tenant == "" {
		return
	}
	o.tenantBytes[tenant] += bytes
	if o.tenantBytes[tenant] == 0 {
		delete(o.tenantBytes, tenant)
	}
}

// next waits for messages and returns a batch of them, or nil once ctx ends.
func (o *outbox) next(ctx context.Context) []message {
	for ctx.Err() == nil {
		if batch := o.take(); batch != nil {
			return batch
		}
		notify.Await(ctx, o.filled)
	}
	return nil
}

func (o *outbox) take() (batch []message) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for size := 0; size < batchBytes; {
		m, ok := o.queue.Pop()
		if !ok {
			break
		}
		o.charge(m.tenant, -m.cost())
		batch = append(batch, m)
		size += m.cost()
	}
	return batch
}

// expire drops the messages that have waited for age or longer.
func (o *outbox) expire(age time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.dropped += uint64(o.queue.DropWhile(func(m message) bool {
		isOld := time.Since(m.queued) >= age
		if isOld {
			o.charge(m.tenant, -m.cost())
		}
		return isOld
	}))
}

func (o *outbox) stats() (queuedBytes int, dropped uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.queue.Bytes(), o.dropped
}
