package peer

import "testing"

func TestAnOfferWaitsForNoDialWhileALaneIsReady(t *testing.T) {
	var s session
	for i := range s.bulk {
		s.bulk[i].dialing = &dialing{done: make(chan struct{})}
	}
	busy := &s.bulk[0]
	busy.users = 1
	close(busy.dialing.done)
	if d, _ := laneForOffer(1 << 20)(&s); d != busy.dialing {
		t.Error("it took a lane that is being dialled")
	}
	close(s.bulk[2].dialing.done)
	if d, _ := laneForOffer(0)(&s); d != s.bulk[2].dialing {
		t.Error("it shares a lane though another is ready and free")
	}
	if d, _ := s.bulkLane(); d != s.bulk[1].dialing {
		t.Error("other bulk does not get a lane of its own")
	}
	if d, _ := laneForOffer(1 << 30)(&s); d != s.bulk[3].dialing {
		t.Error("a long download does not get a lane of its own")
	}
}
