package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strconv"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
)

const (
	hearerHost     = chain.Hearer + ".internal"
	hearerPatience = 2 * time.Second
)

// addAndTell makes its write even if a call fails. Before its own view, it passes on the hearer's, if it got that.
func (s *store) addAndTell(w io.Writer, write, attempt string) {
	tell := []func(write, attempt string) chain.View{tellByHTTP, tellByPort}[rand.N(2)]
	if os.Getenv("OUTSIDE") != "" {
		tell = waysOut[rand.N(len(waysOut))]
	}
	tell(write, chain.Begins)
	view := s.add(write, attempt, func() {})
	_ = json.NewEncoder(w).Encode(tell(write, chain.Place(view.Length, view.Hash)))
	_ = json.NewEncoder(w).Encode(view)
}

// tellByHTTP sends no key, which would hide a second run of the caller's write.
func tellByHTTP(write, attempt string) (view chain.View) {
	order := must(json.Marshal(chain.Order{Write: write}))
	req := must(http.NewRequest("POST", "http://"+hearerHost+"/write", bytes.NewReader(order)))
	req.Header.Set(chain.HeaderAttempt, attempt)
	client := http.Client{Timeout: hearerPatience, Transport: &http.Transport{DisableKeepAlives: true}}
	if resp, err := client.Do(req); err == nil {
		defer resp.Body.Close()
		_ = json.NewDecoder(resp.Body).Decode(&view)
	}
	return view
}

func tellByPort(write, attempt string) (view chain.View) {
	conn, err := net.DialTimeout("tcp", net.JoinHostPort(hearerHost, strconv.Itoa(chain.HearerPort)), hearerPatience)
	if err != nil {
		return view
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(hearerPatience))
	_, _ = fmt.Fprintln(conn, attempt, write)
	reply := bufio.NewReader(conn)
	if _, err := reply.ReadString(' '); err == nil {
		_ = json.NewDecoder(reply).Decode(&view)
	}
	return view
}
