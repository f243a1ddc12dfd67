package container

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAReplyOverUDPComesBackThroughTheDetour(t *testing.T) {
	config := of("alice", "echo", ":80")
	config.NamedAtDetour = true
	c := newStreet(t, func(*Runtime) {}).settle(config)
	var server, client *net.UDPConn
	check(t, inNetwork(c.network, func() (err error) {
		if server, err = net.ListenUDP("udp4", &net.UDPAddr{Port: 7001}); err != nil {
			return err
		}
		client, err = net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(detour, 7001)))
		return err
	}))
	defer server.Close()
	defer client.Close()
	deadline := time.Now().Add(time.Minute) // Only a datagram that is lost meets it.
	testkit.Check(t, server.SetDeadline(deadline), client.SetDeadline(deadline))
	datagram := []byte("x")
	testkit.Must(client.Write(datagram))
	_, from, err := server.ReadFromUDP(datagram)
	check(t, err)
	testkit.Must(server.WriteToUDP(datagram, from))
	testkit.Must(client.Read(datagram))
}

func TestEveryStartHasTheSameHardwareAddresses(t *testing.T) {
	addresses := func() (all []string) {
		check(t, inNetwork(start(t, probe("echo", ":80")).network, func() error {
			interfaces, err := net.Interfaces()
			for _, i := range interfaces {
				all = append(all, fmt.Sprint(i.Index, i.Name, i.HardwareAddr))
			}
			return err
		}))
		return all
	}
	if first, second := addresses(), addresses(); len(first) < 2 || !slices.Equal(first, second) {
		t.Errorf("one start has %v, and the next %v", first, second)
	}
}
