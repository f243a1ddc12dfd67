package e2e_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/rig"
)

func tillSpec() rig.Spec {
	return rig.Spec{
		"name": "till", "image": images.App{Name: "till", Package: "./test/apps/till"}, "port": 8080, "state": "/data",
		"health": "/orders", "reads": []any{"GET /"}, "placement": "manual",
	}
}

// tillOpen sends a request such as "GET /path HTTP/1.0" on a connection of its own, and returns once the answer's head has come.
func tillOpen(s *rig.Service, node, request string, fields ...string) *http.Response {
	c := s.Cluster
	c.T.Helper()
	conn, err := net.Dial("tcp", strings.TrimPrefix(c.Gateway(node), "http://"))
	c.Must(err)
	c.T.Cleanup(func() { _ = conn.Close() })
	c.Must(conn.SetDeadline(time.Now().Add(rig.Patience)))
	_, err = io.WriteString(conn, strings.Join(append([]string{request, "Host: " + s.Name, "Content-Length: 0"}, fields...), "\r\n")+"\r\n\r\n")
	c.Must(err)
	answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
	c.Must(err)
	return answer
}

// tillCount returns how often an order is in the state.
func tillCount(s *rig.Service, node, name string) int {
	s.Cluster.T.Helper()
	orders := strings.Fields(s.Expect("200", node, "GET /orders", "").Body)
	return len(slices.DeleteFunc(orders, func(order string) bool { return order != name }))
}

// tillFlusher returns the process that flushes a node's mounts.
func tillFlusher(c *rig.Cluster, node string) int {
	status, err := c.Status(c.T.Context())
	c.Must(err)
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", status.Node(node).Pid))
	for _, list := range lists {
		children, _ := os.ReadFile(list)
		for child := range strings.FieldsSeq(string(children)) {
			if command, _ := os.ReadFile("/proc/" + child + "/cmdline"); strings.HasPrefix(string(command), "driftwell-flusher") {
				pid, _ := strconv.Atoi(child)
				return pid
			}
		}
	}
	c.T.Fatalf("%s has no flusher", node)
	return 0
}
