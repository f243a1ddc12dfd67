package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/grpc"
)

// serveLines never ends a connection before its client does.
func (s *store) serveLines(conn net.Conn) {
	defer conn.Close()
	for lines := bufio.NewReader(conn); ; {
		line, err := lines.ReadString('\n')
		if err != nil {
			return
		}
		_, _ = conn.Write(s.reply(line))
	}
}

// reply takes "ATTEMPT WRITE" as a write and "ATTEMPT " as a read, and returns a line with the attempt and the view.
func (s *store) reply(line string) []byte {
	var view chain.View
	attempt, write, _ := strings.Cut(strings.TrimSpace(line), " ")
	if write == "" {
		view = s.view()
	} else {
		view = s.add(write, attempt, func() {})
	}
	return fmt.Appendf(nil, "%s %s\n", attempt, must(json.Marshal(view)))
}

// serveGRPC takes each message of a call as a line.
func (s *store) serveGRPC(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", grpc.ContentType)
	for {
		line, err := grpc.Read(r.Body)
		if errors.Is(err, io.EOF) {
			w.Header().Set(http.TrailerPrefix+grpc.HeaderStatus, grpc.OK)
			return
		}
		if err != nil || grpc.Write(w, s.reply(string(line))) != nil {
			panic(http.ErrAbortHandler)
		}
		_ = http.NewResponseController(w).Flush()
	}
}
