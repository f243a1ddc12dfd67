package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"strings"

	"github.com/driftwell/driftwell/test/promises/chain"
)

// serveLines takes "ATTEMPT WRITE" as a write and "ATTEMPT " as a read, and replies with the attempt and the view.
// It never syncs, and never ends a connection before its client does.
func (s *store) serveLines(conn net.Conn) {
	defer conn.Close()
	for lines := bufio.NewReader(conn); ; {
		line, err := lines.ReadString('\n')
		if err != nil {
			return
		}
		var view chain.View
		attempt, write, _ := strings.Cut(strings.TrimSpace(line), " ")
		if write == "" {
			view = s.view()
		} else {
			view = s.add(write, attempt, func() {})
		}
		_, _ = fmt.Fprintf(conn, "%s %s\n", attempt, must(json.Marshal(view)))
	}
}
