package peer

import (
	"fmt"
	"testing"

	"github.com/driftwell/driftwell/internal/id"
)

func TestTopicsTakeTurns(t *testing.T) {
	o := newOutbox()
	for range 10 {
		o.put("", "backlog", make([]byte, batchBytes))
	}
	o.put("", "commit", []byte("x"))
	if got := o.take()[0].topic; got != "commit" {
		t.Errorf("the first batch begins with %q", got)
	}
}

func TestOutboxIsBounded(t *testing.T) {
	o := newOutbox()
	big := make([]byte, 1<<20)
	for range 100 {
		o.put("", "greedy", big)
	}
	queued, dropped := o.stats()
	o.put("", "modest", big)
	if after, _ := o.stats(); queued > maxTopicQueueBytes || dropped == 0 || after == queued {
		t.Errorf("one topic queued %d bytes and dropped %d messages; another then added %d", queued, dropped, after-queued)
	}
	for n := range 1000 {
		o.put("", fmt.Sprint(n), big)
	}
	if queued, _ := o.stats(); queued > maxQueueBytes {
		t.Errorf("%d bytes are queued", queued)
	}
	o.expire(0)
	if queued, _ := o.stats(); queued != 0 || o.take() != nil {
		t.Errorf("%d bytes outlived their expiry", queued)
	}
}

func TestTopicTableSurvivesOverflow(t *testing.T) {
	encoder, decoder := topicEncoder{}, topicDecoder{}
	for n := range 3 * maxTopics {
		sent := []message{{topic: fmt.Sprint(n)}, {topic: fmt.Sprint(n / 2)}}
		got, err := decoder.decode(encoder.encode(nil, sent))
		if err != nil || len(got) != 2 || got[0].topic != sent[0].topic || got[1].topic != sent[1].topic {
			t.Fatalf("sent %v, got %v: %v", sent, got, err)
		}
	}
}

func TestKnownTopicCostsOneByte(t *testing.T) {
	encoder := topicEncoder{}
	batch := []message{{topic: "quaystall@1", data: []byte("ack")}}
	encoder.encode(nil, batch)
	if got := encoder.encode(nil, batch); len(got) != 2+len("ack") {
		t.Errorf("encoded as %q", got)
	}
}

func TestLateSessionCannotOvertake(t *testing.T) {
	var s sender
	old, current, restarted := origin{1, 4}, origin{1, 5}, origin{2, 1}
	s.admit(current)
	s.admit(old)
	if s.ifCurrent(old, func() {}) || !s.ifCurrent(current, func() {}) {
		t.Error("an earlier session displaced a later one")
	}
	s.admit(restarted)
	if s.ifCurrent(current, func() {}) || !s.ifCurrent(restarted, func() {}) {
		t.Error("a restarted node did not displace its old process")
	}
}

func FuzzDecodeBatch(f *testing.F) {
	f.Add(topicEncoder{}.encode(nil, []message{{topic: "a", data: []byte("x")}, {topic: "a"}}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		batch, err := new(topicDecoder).decode(frame)
		if err != nil {
			return
		}
		again, err := new(topicDecoder).decode(topicEncoder{}.encode(nil, batch))
		if err != nil || fmt.Sprint(again) != fmt.Sprint(batch) {
			t.Errorf("%v came back as %v: %v", batch, again, err)
		}
	})
}

func FuzzDecodeCallFrame(f *testing.F) {
	encode := func(f callFrame) []byte { return append(f.appendHead(nil), f.data...) }
	f.Add(encode(callFrame{kind: kindRequest, number: 300, method: "echo", data: []byte("x")}))
	f.Fuzz(func(t *testing.T, data []byte) {
		frame, err := decodeCallFrame(data)
		if err != nil {
			return
		}
		if again, err := decodeCallFrame(encode(frame)); err != nil || fmt.Sprint(again) != fmt.Sprint(frame) {
			t.Errorf("%v came back as %v: %v", frame, again, err)
		}
	})
}

func TestOneTenantsServicesLeaveRoomInTheQueueToAPeer(t *testing.T) {
	o, big := newOutbox(), make([]byte, 1<<20)
	fill := func() (queued int) {
		for service := range 10 {
			for range 100 {
				o.put("mallory", fmt.Sprint("mallory-", service), big)
			}
		}
		queued, _ = o.stats()
		return queued
	}
	full := fill()
	for _, other := range []id.Tenant{"alice", ""} {
		queued, _ := o.stats()
		o.put(other, "shop", make([]byte, 8<<20))
		if after, _ := o.stats(); after == queued {
			t.Errorf("ten services have filled the queue, and a message of tenant %q is dropped", other)
		}
	}
	o.take()
	o.expire(0)
	if again := fill(); again != full {
		t.Errorf("the tenant could queue %d bytes, and once those have left, %d", full, again)
	}
}
