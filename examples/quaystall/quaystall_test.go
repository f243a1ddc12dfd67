package main

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func openMarket(t testing.TB, dir string) http.Handler {
	t.Helper()
	s, err := openStore(settings{dir: dir, journal: "wal", synchronous: "off"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := s.close(); err != nil {
			t.Error(err)
		}
	})
	return newHandler(s)
}

func call[T any](t *testing.T, h http.Handler, method, path, body string, status int) (answer T) {
	t.Helper()
	w := httptest.NewRecorder()
	h.ServeHTTP(w, httptest.NewRequest(method, path, strings.NewReader(body)))
	if err := json.Unmarshal(w.Body.Bytes(), &answer); err != nil || w.Code != status {
		t.Fatalf("%s %s: %d %s (%v), want %d", method, path, w.Code, w.Body, err, status)
	}
	return answer
}

func TestBookingsAreNumberedAndShown(t *testing.T) {
	h := openMarket(t, t.TempDir())
	var made []booking
	for _, stall := range []string{"7", "9", "7", "7", "7"} {
		made = append(made, call[booking](t, h, "POST", "/stalls/"+stall+"/bookings", `{"customer":"Ada","reference":"r"}`, 201))
	}
	last := made[4]
	if last.Ticket != 5 || last.Sequence != 4 || last.ID == made[3].ID {
		t.Errorf("last booking: %+v", last)
	}
	b := call[board](t, h, "GET", "/stalls?ids=9,8,7", "", 200)
	if b.LastTicket != 5 || len(b.Stalls) != 3 || b.Stalls[1].Bookings != 0 || b.Stalls[2].Latest[0] != made[1] {
		t.Errorf("board: %+v", b)
	}
	if s := call[stall](t, h, "GET", "/stalls/7", "", 200); s.Bookings != 4 || len(s.Latest) != 3 || s.Latest[0] != last {
		t.Errorf("stall: %+v", s)
	}
	if page := call[bookingList](t, h, "GET", "/bookings?after=2&limit=2", "", 200).Bookings; len(page) != 2 || page[0] != made[2] {
		t.Errorf("page: %+v", page)
	}
	if got := call[booking](t, h, "GET", "/bookings/"+last.ID, "", 200); got != last {
		t.Errorf("by ID: %+v", got)
	}
	if hits := call[bookingList](t, h, "GET", "/search?reference=r", "", 200).Bookings; len(hits) != 5 {
		t.Errorf("search: %+v", hits)
	}
}

func TestMistakesChangeNothing(t *testing.T) {
	h := openMarket(t, t.TempDir())
	call[any](t, h, "POST", "/stalls/0/bookings", `{"customer":"Ada"}`, 404)
	call[any](t, h, "POST", "/stalls/1/bookings", `{}`, 400)
	call[any](t, h, "POST", "/stalls/1/bookings", `{"customer":"Ada","day":"soon"}`, 400)
	call[any](t, h, "GET", "/stalls?ids=x", "", 400)
	call[any](t, h, "GET", "/bookings/none/permit", "", 404)
	if b := call[board](t, h, "GET", "/stalls/1", "", 200); b.LastTicket != 0 {
		t.Errorf("last ticket is %d", b.LastTicket)
	}
}

func TestStartingAndReadingWriteNothing(t *testing.T) {
	dir := t.TempDir()
	if err := seed(dir, 4<<20, io.Discard); err != nil {
		t.Fatal(err)
	}
	contents := func(suffix string) []byte {
		data, err := os.ReadFile(filepath.Join(dir, databaseName+suffix))
		if err != nil {
			t.Fatal(err)
		}
		return data
	}
	seeded := contents("")
	if b := call[board](t, openMarket(t, dir), "GET", "/stalls?ids=1,2", "", 200); b.LastTicket == 0 || len(seeded) < 4<<20 {
		t.Errorf("seeded %d bytes and %d tickets", len(seeded), b.LastTicket)
	}
	if !bytes.Equal(seeded, contents("")) || len(contents("-wal")) != 0 {
		t.Error("the database changed")
	}
}

func FuzzOrder(f *testing.F) {
	h := openMarket(f, f.TempDir())
	f.Add(`{"customer":"Ada","day":"2030-06-21","note":"figs"}`)
	f.Fuzz(func(t *testing.T, body string) {
		w := httptest.NewRecorder()
		h.ServeHTTP(w, httptest.NewRequest("POST", "/stalls/1/bookings", strings.NewReader(body)))
		if w.Code != http.StatusCreated && w.Code != http.StatusBadRequest {
			t.Errorf("%d %s", w.Code, w.Body)
		}
	})
}
