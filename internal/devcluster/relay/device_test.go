package relay

import (
	"net"
	"strings"
	"testing"
)

func TestATunnelGivesTheMachineNoNewAddress(t *testing.T) {
	opened, err := openTunnel(2)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = opened.close() }()
	devices, err := net.Interfaces()
	found := false
	for _, device := range devices {
		if !strings.HasPrefix(device.Name, "dwdev") {
			continue
		}
		found = true
		if addresses, _ := device.Addrs(); len(addresses) > 0 { // Another test's device may be gone already.
			t.Errorf("%s has %v", device.Name, addresses)
		}
	}
	if !found {
		t.Errorf("the device is not listed: %v", err)
	}
}
