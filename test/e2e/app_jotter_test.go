package e2e_test

import (
	"bufio"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/rig"
)

var jotterImage = images.App{Name: "jotter", Package: "./test/apps/jotter"}

// jotterSpec has a private port for the protocol of lines, and none for HTTP.
func jotterSpec(name string) rig.Spec {
	return rig.Spec{
		"name": name, "image": jotterImage, "state": "/data", "placement": "manual",
		"ports": []rig.Spec{{"name": "lines", "port": 7000}},
	}
}

// jotterClient is one connection to a jotter's port for lines.
type jotterClient struct {
	net.Conn
	replies *bufio.Reader
}

func newJotterClient(c *rig.Cluster, conn net.Conn) jotterClient {
	c.T.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(3 * time.Minute)) // so that a hang fails this test, and not the whole run
	return jotterClient{conn, bufio.NewReader(conn)}
}

func dialJotter(c *rig.Cluster, address string) jotterClient {
	c.T.Helper()
	conn, err := net.Dial("tcp", address)
	c.Must(err)
	return newJotterClient(c, conn)
}

func (j jotterClient) say(line string) (string, error) {
	if _, err := fmt.Fprintln(j, line); err != nil {
		return "", err
	}
	reply, err := j.replies.ReadString('\n')
	return strings.TrimSpace(reply), err
}

// jot sends one line on a connection of its own.
func jot(c *rig.Cluster, address, line string) (string, error) {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return "", err
	}
	defer func() { _ = conn.Close() }()
	return newJotterClient(c, conn).say(line)
}

// awaitJot repeats a line that changes nothing until its reply begins as wanted.
func awaitJot(c *rig.Cluster, address, line, want string) {
	c.T.Helper()
	c.Eventually(fmt.Sprintf("%q in reply to %q", want, line), func() error {
		reply, err := jot(c, address, line)
		if err == nil && reply != want && !strings.HasPrefix(reply, want+" ") {
			err = fmt.Errorf("the reply is %q", reply)
		}
		return err
	})
}
