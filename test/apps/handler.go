package apps

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

const maxPageSize = 5000

type badRequest string

func (e badRequest) Error() string { return string(e) }

var errNotFound = errors.New("not found")

// An endpoint returns what to answer as JSON, or nil if it has answered itself.
type endpoint func(http.ResponseWriter, *http.Request) (any, error)

func (e endpoint) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	requestID := rand.Text()
	w.Header().Set("X-Request-Id", requestID)
	answer, err := e(w, r)
	status := http.StatusOK
	switch _, mistake := errors.AsType[badRequest](err); {
	case mistake:
		status = http.StatusBadRequest
	case errors.Is(err, errNotFound):
		status = http.StatusNotFound
	case err != nil:
		status = http.StatusInternalServerError
		slog.Error("request failed", "path", r.URL.Path, "err", err)
	case answer == nil:
		return
	case w.Header().Get("Location") != "":
		status = http.StatusCreated
	}
	if err != nil {
		answer = map[string]string{"error": err.Error(), "request_id": requestID}
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(answer) // fails only if the client has left
}

type handler struct {
	market *market
	dir    string
	mux    *http.ServeMux
	wedged atomic.Bool
}

func newHandler(m *market, t *ticker, dir string) http.Handler {
	h := &handler{market: m, dir: dir, mux: http.NewServeMux()}
	for pattern, e := range map[string]endpoint{
		"GET /healthz":                          h.health,
		"GET /stalls":                           h.stalls,
		"GET /stalls/{stall}":                   h.stall,
		"POST /stalls/{stall}/bookings":         h.book,
		"POST /{route}/stalls/{stall}/bookings": h.book,
		"GET /live/events":                      h.liveEvents,
		"GET /live/poll":                        h.livePoll,
		"GET /live/socket":                      h.liveSocket,
		"GET /bookings":                         h.bookings,
		"GET /audit":                            h.audit,
		"GET /release":                          h.release,
		"/events":                               events,
		"GET /visit":                            h.visit,
		"GET /locked":                           h.locked,
		"POST /faults/{fault}":                  h.fault,
		"/echo":                                 echo,
	} {
		h.mux.Handle(pattern, e)
	}
	if t != nil {
		h.mux.Handle("GET /tick", endpoint(t.answer))
		h.mux.Handle("GET /copy-header", endpoint(t.copyHeader))
		h.mux.Handle("POST /setup", endpoint(t.setUp))
	}
	if blobs, ok := m.store.(*blobStore); ok {
		blobs.route(h.mux, m)
	}
	return h
}

func (h *handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if h.wedged.Load() {
		hang()
	}
	if err := litter(); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	h.mux.ServeHTTP(w, r)
}

func (h *handler) health(http.ResponseWriter, *http.Request) (any, error) {
	return "ok", h.market.audit(1)
}

func (h *handler) audit(http.ResponseWriter, *http.Request) (any, error) {
	return "ok", h.market.audit(math.MaxInt64)
}

func (h *handler) book(w http.ResponseWriter, r *http.Request) (any, error) {
	id, err := stallNumber(r.PathValue("stall"))
	if err != nil {
		return nil, err
	}
	var o order
	if json.NewDecoder(http.MaxBytesReader(w, r.Body, 16<<10)).Decode(&o) != nil || o.Customer == "" {
		return nil, badRequest("the body must be a JSON object that names a customer")
	}
	b, err := h.market.book(id, o)
	if err != nil {
		return nil, err
	}
	if slow, ok := h.market.store.(slowStore); ok {
		slow.linger()
	}
	h.inject(r.Header.Get("X-Fault"))
	w.Header().Set("Location", "/bookings/"+b.ID)
	return b, nil
}

func (h *handler) stall(_ http.ResponseWriter, r *http.Request) (any, error) {
	id, err := stallNumber(r.PathValue("stall"))
	if err != nil {
		return nil, err
	}
	b, err := h.market.board([]int64{id})
	if err != nil {
		return nil, err
	}
	return struct {
		LastTicket int64 `json:"last_ticket"`
		stall
	}{b.LastTicket, b.Stalls[0]}, nil
}

func (h *handler) stalls(_ http.ResponseWriter, r *http.Request) (any, error) {
	var ids []int64
	for text := range strings.SplitSeq(r.URL.Query().Get("ids"), ",") {
		id, err := stallNumber(text)
		if err != nil {
			return nil, err
		}
		ids = append(ids, id)
	}
	slices.Sort(ids)
	return h.market.board(slices.Compact(ids))
}

func (h *handler) bookings(_ http.ResponseWriter, r *http.Request) (any, error) {
	after, errAfter := number(cmp.Or(r.URL.Query().Get("after"), "0"))
	limit, errLimit := number(cmp.Or(r.URL.Query().Get("limit"), "100"))
	if err := cmp.Or(errAfter, errLimit); err != nil {
		return nil, err
	}
	found, err := h.market.page(after, min(limit, maxPageSize))
	return map[string][]booking{"bookings": found}, err
}

func (h *handler) visit(http.ResponseWriter, *http.Request) (any, error) {
	visitor := rand.Text()
	return visitor, os.WriteFile(filepath.Join(h.dir, "last-visitor"), []byte(visitor), 0o644)
}

func (h *handler) locked(http.ResponseWriter, *http.Request) (any, error) {
	return "ok", os.WriteFile(filepath.Join(h.dir, "lock"), nil, 0o644)
}

func (h *handler) fault(_ http.ResponseWriter, r *http.Request) (any, error) {
	if !h.inject(r.PathValue("fault")) {
		return nil, errNotFound
	}
	return "ok", nil
}

func (h *handler) inject(fault string) (known bool) {
	switch fault {
	case "crash":
		slog.Error("crashing, as asked")
		os.Exit(1)
	case "panic": // net/http recovers, closes the one connection, and serves on
		panic(http.ErrAbortHandler)
	case "crash-sidecar":
		crashSidecar()
		hang()
	case "seize":
		h.wedged.Store(true)
		hang()
	case "hang":
		hang()
	case "call-out":
		time.Sleep(100 * time.Millisecond)
	case "dawdle":
		time.Sleep(time.Second)
	case "wedge":
		h.wedged.Store(true)
		return true
	}
	return false
}

func events(w http.ResponseWriter, r *http.Request) (any, error) {
	count, err := number(cmp.Or(r.URL.Query().Get("count"), strconv.Itoa(math.MaxInt)))
	w.Header().Set("Content-Type", cmp.Or(r.URL.Query().Get("type"), "text/event-stream"))
	for i := int64(0); i < count && err == nil; i++ {
		_, _ = fmt.Fprintf(w, "data: %d%s\n\n", i, r.URL.Query().Get("pad"))
		err = http.NewResponseController(w).Flush()
		time.Sleep(time.Millisecond)
	}
	return nil, nil // an error means that the client has left
}

func echo(_ http.ResponseWriter, r *http.Request) (any, error) {
	if text := r.URL.Query().Get("log"); text != "" {
		slog.Info("echo", "text", text)
	}
	size, err := io.Copy(io.Discard, r.Body)
	return map[string]any{"method": r.Method, "uri": r.RequestURI, "host": r.Host, "header": r.Header, "body_bytes": size}, err
}

func number(text string) (int64, error) {
	n, err := strconv.ParseInt(text, 10, 64)
	if err != nil || n < 0 {
		return 0, badRequest(strconv.Quote(text) + " is not a whole number")
	}
	return n, nil
}

func stallNumber(text string) (int64, error) {
	id, err := number(text)
	if err == nil && (id < 1 || id > stallCount) {
		err = errNotFound
	}
	return id, err
}
