package main

import (
	"cmp"
	"crypto/rand"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"time"
)

const (
	maxOrderBytes  = 16 << 10
	maxBoardStalls = 200
	maxPageSize    = 5000
	maxSearchHits  = 50
)

//go:embed index.html
var page []byte

// A badRequest is the customer's mistake, in words fit to show them.
type badRequest string

func (e badRequest) Error() string { return string(e) }

type handler struct{ store *store }

func newHandler(s *store) http.Handler {
	h := handler{s}
	mux := http.NewServeMux()
	mux.Handle("GET /{$}", endpoint(h.home))
	mux.Handle("GET /healthz", endpoint(h.health))
	mux.Handle("GET /stalls", endpoint(h.stalls))
	mux.Handle("GET /stalls/{stall}", endpoint(h.stall))
	mux.Handle("POST /stalls/{stall}/bookings", endpoint(h.book))
	mux.Handle("GET /bookings", endpoint(h.bookings))
	mux.Handle("GET /bookings/{id}", endpoint(h.booking))
	mux.Handle("GET /bookings/{id}/permit", endpoint(h.permit))
	mux.Handle("GET /search", endpoint(h.search))
	return mux
}

// An endpoint either answers or returns an error, which becomes the answer.
type endpoint func(http.ResponseWriter, *http.Request) error

func (e endpoint) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	requestID := rand.Text()
	w.Header().Set("X-Request-Id", requestID)
	err := e(w, r)
	if err == nil {
		return
	}
	status, message := http.StatusInternalServerError, "something went wrong at our end"
	if mistake, ok := errors.AsType[badRequest](err); ok {
		status, message = http.StatusBadRequest, string(mistake)
	} else if errors.Is(err, errNotFound) {
		status, message = http.StatusNotFound, "there is no such stall or booking"
	} else {
		slog.Error("request failed", "request", requestID, "path", r.URL.Path, "err", err)
	}
	send(w, status, "application/json", fmt.Appendf(nil, `{"error":%q,"request_id":%q}`, message, requestID))
}

func send(w http.ResponseWriter, status int, contentType string, body []byte) {
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	w.WriteHeader(status)
	_, _ = w.Write(body) // fails only if the customer has left
}

func sendJSON(w http.ResponseWriter, status int, value any) error {
	body, err := json.Marshal(value)
	if err == nil {
		send(w, status, "application/json", append(body, '\n'))
	}
	return err
}

func (h handler) home(w http.ResponseWriter, _ *http.Request) error {
	send(w, http.StatusOK, "text/html; charset=utf-8", page)
	return nil
}

func (h handler) health(w http.ResponseWriter, _ *http.Request) error {
	if _, err := h.store.board([]int64{1}); err != nil {
		return err
	}
	send(w, http.StatusOK, "text/plain", []byte("ok\n"))
	return nil
}

func (h handler) book(w http.ResponseWriter, r *http.Request) error {
	stallID, err := number("stall", r.PathValue("stall"))
	if err != nil {
		return err
	}
	var o order
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxOrderBytes)).Decode(&o); err != nil {
		return badRequest("the body must be a JSON object of at most 16 KiB")
	}
	if err := o.validate(); err != nil {
		return err
	}
	b, err := h.store.book(stallID, o)
	if err != nil {
		return err
	}
	w.Header().Set("Location", "/bookings/"+b.ID)
	return sendJSON(w, http.StatusCreated, b)
}

// validate also fills in what may be left out.
func (o *order) validate() error {
	o.Day = cmp.Or(o.Day, time.Now().UTC().Format(time.DateOnly))
	_, dayErr := time.Parse(time.DateOnly, o.Day)
	switch {
	case o.Customer == "" || len(o.Customer) > 100:
		return badRequest("customer must have 1 to 100 characters")
	case len(o.Reference) > 100:
		return badRequest("reference must have at most 100 characters")
	case len(o.Note) > 2000:
		return badRequest("note must have at most 2000 characters")
	case dayErr != nil:
		return badRequest("day must look like 2030-06-21")
	}
	return nil
}

func (h handler) stall(w http.ResponseWriter, r *http.Request) error {
	id, err := number("stall", r.PathValue("stall"))
	if err != nil {
		return err
	}
	b, err := h.store.board([]int64{id})
	if err != nil {
		return err
	}
	return sendJSON(w, http.StatusOK, struct {
		LastTicket int64 `json:"last_ticket"`
		stall
	}{b.LastTicket, b.Stalls[0]})
}

func (h handler) stalls(w http.ResponseWriter, r *http.Request) error {
	var ids []int64
	for text := range strings.SplitSeq(r.URL.Query().Get("ids"), ",") {
		id, err := number("each of ids", text)
		if err != nil {
			return err
		}
		if ids = append(ids, id); len(ids) > maxBoardStalls {
			return badRequest(fmt.Sprintf("ids may name at most %d stalls", maxBoardStalls))
		}
	}
	b, err := h.store.board(ids)
	if err != nil {
		return err
	}
	return sendJSON(w, http.StatusOK, b)
}

type bookingList struct {
	Bookings []booking `json:"bookings"`
}

// bookings lists a page in ticket order. The next page is after its last ticket.
func (h handler) bookings(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	after, err := number("after", cmp.Or(query.Get("after"), "0"))
	if err != nil {
		return err
	}
	limit, err := number("limit", cmp.Or(query.Get("limit"), "100"))
	if err != nil {
		return err
	}
	found, err := queryBookings(h.store.afterTicket, after, min(limit, maxPageSize))
	if err != nil {
		return err
	}
	return sendJSON(w, http.StatusOK, bookingList{found})
}

func (h handler) booking(w http.ResponseWriter, r *http.Request) error {
	found, err := queryBookings(h.store.byID, r.PathValue("id"))
	if err != nil {
		return err
	}
	if len(found) == 0 {
		return errNotFound
	}
	return sendJSON(w, http.StatusOK, found[0])
}

func (h handler) permit(w http.ResponseWriter, r *http.Request) error {
	scan, err := h.store.permit(r.PathValue("id"))
	if err == nil {
		send(w, http.StatusOK, "application/octet-stream", scan)
	}
	return err
}

func (h handler) search(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	stmt, term := h.store.byReference, query.Get("reference")
	if term == "" {
		stmt, term = h.store.byPerson, query.Get("customer")
	}
	if term == "" {
		return badRequest("search by reference or by customer")
	}
	found, err := queryBookings(stmt, term, maxSearchHits)
	if err != nil {
		return err
	}
	return sendJSON(w, http.StatusOK, bookingList{found})
}

func number(name, text string) (int64, error) {
	n, err := strconv.ParseInt(text, 10, 64)
	if err != nil || n < 0 {
		return 0, badRequest(name + " must be a whole number")
	}
	return n, nil
}
