package primary

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/stream"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/internal/tunnel"
)

func withSnapshots(t *testing.T, test func(*rig)) {
	withRig(t, func(r *rig) {
		r.readers = spec.ReadersSnapshot
		r.failOver()
		test(r)
	})
}

// deafApp takes the app's end of a connection, at both ends of which all is read and dropped.
func (r *rig) deafApp(client stream.Conn) net.Conn {
	app := <-r.appEnds
	go func() { _, _ = io.Copy(io.Discard, app) }()
	go func() { _, _ = io.Copy(io.Discard, client) }()
	return app
}

func (r *rig) openPort() (client stream.Conn, app net.Conn) {
	client = testkit.Must(r.primary.Connect(r.t.Context(), tunnel.Request{Port: rigPort, MaxWait: 5 * time.Second}))
	return client, r.deafApp(client)
}

func TestNoReaderIsShownHalfOfWhatAPortsMessageBegan(t *testing.T) {
	withSnapshots(t, func(r *rig) {
		client, app := r.openPort()
		defer client.Close()
		testkit.Must(io.WriteString(client, "transfer"))
		<-time.After(time.Hour)
		r.changeUnasked("half")
		r.expectShown(toNone)
		r.expectReminder()
		testkit.Check(r.t, app.Close())
		r.expectShown(toAll)
	})
}

func TestAMessageWhoseClientHasLeftHidesCutsForARequestTimeout(t *testing.T) {
	withSnapshots(t, func(r *rig) {
		client, _ := r.openPort()
		testkit.Must(io.WriteString(client, "transfer"))
		testkit.Check(r.t, client.Close())
		r.changeUnasked("half")
		r.expectShown(toNone)
		<-time.After(r.primary.cfg.Spec.Limits.RequestTimeout)
		r.expectShown(toAll)
	})
}

func TestOnlyAWebSocketsDataFramesBeginWork(t *testing.T) {
	withSnapshots(t, func(r *rig) {
		opening := r.post("a", "/socket")
		r.expect(opening, "")
		defer opening.response.Close()
		client := opening.response.Stream
		app := r.deafApp(client)
		testkit.Check(r.t, ws.WriteFrame(client, ws.MaskFrame(ws.NewPongFrame([]byte("alive")))))
		r.changeUnasked("whole")
		r.expectShown(toAll)

		testkit.Check(r.t, ws.WriteFrame(client, ws.MaskFrame(ws.NewTextFrame([]byte("transfer")))))
		testkit.Check(r.t, ws.WriteFrame(app, ws.NewPingFrame([]byte("alive?"))))
		r.changeUnasked("half")
		r.expectShown(toNone)
		testkit.Check(r.t, ws.WriteFrame(app, ws.NewTextFrame([]byte("a broadcast"))))
		r.changeUnasked("more")
		r.expectShown(toNone)
		testkit.Check(r.t, app.Close())
		r.expectShown(toAll)
	})
}

const engineIOSocket = "/socket.io/?EIO=4&transport=websocket"

func TestASocketIOHeartbeatIsNoWork(t *testing.T) {
	for uri, afterPong := range map[string]string{engineIOSocket: toAll, "/socket": toNone} {
		withSnapshots(t, func(r *rig) {
			opening := r.post("a", uri)
			r.expect(opening, "")
			defer opening.response.Close()
			client := opening.response.Stream
			app := r.deafApp(client)
			testkit.Check(r.t, ws.WriteFrame(app, ws.NewTextFrame([]byte("2"))))
			<-time.After(aMoment)
			testkit.Check(r.t, ws.WriteFrame(client, ws.MaskFrame(ws.NewTextFrame([]byte("3")))))
			r.changeUnasked("whole")
			r.expectShown(afterPong)

			testkit.Check(r.t, ws.WriteFrame(client, ws.MaskFrame(ws.NewTextFrame([]byte(`42["transfer"]`)))))
			r.changeUnasked("half")
			r.expectShown(toNone)
		})
	}
}

// A broadcast looks the same: nothing says which message, if any, the app is replying to.
func TestNoReaderIsShownHalfOfTheSecondOfTwoPipelinedMessages(t *testing.T) {
	withSnapshots(t, func(r *rig) {
		client, app := r.openPort()
		defer client.Close()
		testkit.Must(io.WriteString(client, "look\ntransfer\n"))
		<-time.After(aMoment)
		testkit.Must(io.WriteString(app, "looked\n"))
		r.changeUnasked("half")
		r.expectShown(toNone)
	})
}

func TestTheTenantIsToldOnceOfWorkThatKeepsReadersFromAnswering(t *testing.T) {
	for name, begin := range map[string]func(r *rig){
		"message": func(r *rig) {
			client, _ := r.openPort()
			r.t.Cleanup(func() { _ = client.Close() })
			testkit.Must(io.WriteString(client, "heartbeat"))
		},
		"subscription": func(r *rig) { r.subscribe(r.sendKeyed("a", http.MethodGet, "/stream")) },
	} {
		withSnapshots(t, func(r *rig) {
			begin(r)
			<-time.After(aMoment)
			r.post("b", "/").outcome()
			<-time.After(5 * time.Second)
			early := r.toldOfWork.Load()
			<-time.After(time.Minute)
			if told := r.toldOfWork.Load(); early != 0 || told != 1 {
				t.Errorf("beside a %s the tenant was told %d times at once, and %d in all", name, early, told)
			}
		})
	}
}

func TestLiveReadersHeedAMessageOnlyOnceTheAppHasWorkedWithoutALock(t *testing.T) {
	withLiveReaders(t, "/healthz", func(r *rig) {
		client, app := r.openPort()
		defer client.Close()
		testkit.Must(io.WriteString(client, "heartbeat"))
		r.tookLock.Store(true)
		r.changeUnasked("a transaction")
		<-time.After(2 * slowStart)
		r.expectShown(toAll)

		r.changeUnasked("half")
		r.expectShown(toNone)
		testkit.Check(r.t, app.Close())
		r.expectShown(toSnapshots)
	})
}

func TestAWebSocketsDataIsFoundHoweverItIsCutUp(t *testing.T) {
	random := testkit.NewRand(t)
	var scanner socketScanner
	for range 500 {
		frame := ws.NewPingFrame(make([]byte, random.IntN(20)))
		isData := random.IntN(2) == 0
		if isData {
			frame = ws.NewBinaryFrame(make([]byte, []int{0, 5, 300, 70_000}[random.IntN(4)]))
		}
		if random.IntN(2) == 0 {
			frame = ws.MaskFrame(frame)
		}
		var encoded bytes.Buffer
		testkit.Check(t, ws.WriteFrame(&encoded, frame))
		var last bool
		for size := 1 + random.IntN(20); encoded.Len() > 0; size += random.IntN(size + 1) {
			last = scanner.hasData(encoded.Next(size))
			if last && !isData {
				t.Fatal("a ping counts as a message")
			}
		}
		if last != isData {
			t.Fatalf("the end of %+v does not count as a message", frame.Header)
		}
	}
}

func FuzzSocketScanner(f *testing.F) {
	f.Add([]byte("\x81\x85maskhello\x89\x00\x82\x7f\xff\xff\xff\xff\xff\xff\xff\xff"), uint8(3))
	f.Fuzz(func(t *testing.T, data []byte, size uint8) {
		var scanner socketScanner
		for rest := bytes.NewBuffer(data); rest.Len() > 0; {
			scanner.hasData(rest.Next(1 + int(size)))
			if len(scanner.head) >= ws.MaxHeaderSize {
				t.Fatalf("it keeps %d bytes", len(scanner.head))
			}
		}
	})
}

func TestNoReaderIsShownHalfOfABackgroundJob(t *testing.T) {
	if testkit.KnownBug(t, "the last cut is for") {
		return
	}
	withSnapshots(t, func(r *rig) {
		r.changeUnasked("half")
		r.expectShown(toNone)
	})
}
