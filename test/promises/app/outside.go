package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
)

// waysOut each send their message once, and return the outside's view if that came back.
var waysOut = []func(write, attempt string) chain.View{tellByNewConnection, tellByOpenConnection, tellByName}

var openConnections = make(chan net.Conn, 16)

func dialOutside() (net.Conn, error) {
	return net.DialTimeout("tcp", net.JoinHostPort(chain.Outside, strconv.Itoa(chain.HearerPort)), hearerPatience)
}

func exchange(conn net.Conn, write, attempt string) (view chain.View, err error) {
	_ = conn.SetDeadline(time.Now().Add(hearerPatience))
	_, _ = fmt.Fprintln(conn, attempt, write)
	reply, err := bufio.NewReader(conn).ReadBytes('\n')
	if err == nil {
		err = json.Unmarshal(reply, &view)
	}
	return view, err
}

func tellByNewConnection(write, attempt string) (view chain.View) {
	if conn, err := dialOutside(); err == nil {
		defer conn.Close()
		view, _ = exchange(conn, write, attempt)
	}
	return view
}

// tellByOpenConnection sends bytes that no connection's opening has waited for.
func tellByOpenConnection(write, attempt string) (view chain.View) {
	var conn net.Conn
	var err error
	select {
	case conn = <-openConnections:
	default:
		if conn, err = dialOutside(); err != nil {
			return view
		}
	}
	if view, err = exchange(conn, write, attempt); err == nil {
		select {
		case openConnections <- conn:
			return view
		default:
		}
	}
	_ = conn.Close()
	return view
}

// tellByName looks up ATTEMPT.WRITE.NONCE.example. The nonce tells a resolver's retry from a second call.
func tellByName(write, attempt string) chain.View {
	name := fmt.Sprintf("%s.%s.%s.example.", strings.ReplaceAll(attempt, "/", "-"), write, strings.ToLower(rand.Text()))
	ctx, cancel := context.WithTimeout(context.Background(), hearerPatience)
	defer cancel()
	_, _ = net.DefaultResolver.LookupIP(ctx, "ip4", name)
	return chain.View{}
}
