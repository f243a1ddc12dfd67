package gateway

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/testkit"
)

// The server would queue new streams behind such handlers, where nothing bounds their memory.
// Over HTTP/1 the client may have closed only its sending half, and still gets its response.
func TestAHandlerEndsWithItsStreamThoughItsWriteGoesOn(t *testing.T) {
	for _, major := range []int{1, 2} {
		testkit.Bubble(t, func(t *testing.T) {
			w := newWorld(t)
			w.svc.Primary, w.svc.Members = "self", []id.Node{"self"}
			stream, reset := context.WithCancel(t.Context())
			ran := make(chan struct{})
			w.set("self", func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
				reset()
				<-time.After(5 * time.Second)
				close(ran)
				return primaryAt("self", 1)(ctx, req)
			})
			r := request(http.MethodPost, "/", "body").WithContext(stream)
			r.ProtoMajor = major
			if response := w.do(r); notify.Closed(ran) != (major == 1) || response.StatusCode == 503 {
				t.Errorf("over HTTP/%d the handler ended with %s", major, response.Status)
			}
			<-ran
		})
	}
}
