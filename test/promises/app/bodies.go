package main

import (
	"encoding/json"
	"io"
	"net/http"
	"strconv"

	"github.com/driftwell/driftwell/test/promises/chain"
)

// serveCacheable shows the view, and lets any cache keep it for an hour.
func (s *store) serveCacheable(w http.ResponseWriter, _ *http.Request) {
	w.Header().Del(chain.HeaderAnswers)
	w.Header().Set("Cache-Control", "public, max-age=3600")
	_ = json.NewEncoder(w).Encode(s.view())
}

// serveRelease is a file of the image, which differs in each release.
func (s *store) serveRelease(w http.ResponseWriter, _ *http.Request) {
	w.Header().Del(chain.HeaderAnswers)
	_, _ = io.WriteString(w, strconv.Itoa(s.release))
}

// serveDownload sends ?bytes=N of the attempt's noise. It declares their length only with ?sized=true.
func serveDownload(w http.ResponseWriter, r *http.Request) {
	size, _ := strconv.ParseInt(r.FormValue("bytes"), 10, 64)
	if r.FormValue("sized") == "true" {
		w.Header().Set("Content-Length", r.FormValue("bytes"))
	}
	_, _ = io.CopyN(w, chain.Noise(r.Header.Get(chain.HeaderAttempt)), size)
}

// serveUpload makes a write, and gives the sum of its padding, which it does not keep.
func (s *store) serveUpload(w http.ResponseWriter, r *http.Request) {
	var order chain.Order
	if json.NewDecoder(r.Body).Decode(&order) != nil {
		s.add("partial-upload", r.Header.Get(chain.HeaderAttempt), func() {}) // which no rule allows
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	attempt := r.Header.Get(chain.HeaderAttempt)
	w.Header().Set(chain.HeaderRanAs, attempt)
	w.Header().Set(chain.HeaderSum, chain.Sum(order.Padding))
	_ = json.NewEncoder(w).Encode(s.add(order.Write, attempt, func() {}))
}
