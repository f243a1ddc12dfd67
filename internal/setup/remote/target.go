package remote

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
)

// Target is a machine, as ssh is told of it.
type Target struct {
	// User and Port may be empty, and then come from the user's configuration of ssh.
	User, Host, Port string
}

// plainName cannot begin an option, nor mean anything to the shell that runs a ProxyCommand.
var plainName = regexp.MustCompile(`^\w[\w.-]*$`)

// ParseTarget reads [USER@]HOST[:PORT]. An IPv6 address needs brackets only before a port.
func ParseTarget(text string) (t Target, err error) {
	user, host, hasUser := strings.Cut(text, "@")
	if !hasUser {
		user, host = "", text
	}
	t = Target{User: user, Host: host}
	if bare, port, err := net.SplitHostPort(host); err == nil {
		if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
			return t, fmt.Errorf("%q is not a machine: %q is not a port", text, port)
		}
		t.Host, t.Port = bare, port
	} else if strings.HasPrefix(host, "[") && strings.HasSuffix(host, "]") {
		t.Host = host[1 : len(host)-1]
	}
	ip, notIP := netip.ParseAddr(t.Host)
	isHost := plainName.MatchString(t.Host) || notIP == nil && ip.Zone() == ""
	switch {
	case strings.HasPrefix(t.Host, "-") || strings.HasPrefix(t.User, "-"):
		return t, fmt.Errorf("%q is not a machine: a host or user cannot begin with a dash", text)
	case !isHost || hasUser && !plainName.MatchString(t.User):
		return t, fmt.Errorf("%q is not a machine: write USER@HOST, with a name, an address or an alias of ssh's", text)
	}
	return t, nil
}

func (t Target) String() string {
	text := t.Host
	if t.Port != "" {
		text = net.JoinHostPort(t.Host, t.Port)
	}
	if t.User != "" {
		text = t.User + "@" + text
	}
	return text
}

// Label returns a name for the machine: the first part of its host's name, or its address with hyphens.
func (t Target) Label() string {
	label, _, _ := strings.Cut(t.Host, ".")
	if _, err := netip.ParseAddr(t.Host); err == nil {
		label = "ip-" + t.Host
	}
	label = strings.NewReplacer(".", "-", ":", "-", "_", "-").Replace(strings.ToLower(label))
	return cmp.Or(strings.Trim(label, "-"), "node")
}

// args end ssh's options.
func (t Target) args() (args []string) {
	if t.User != "" {
		args = append(args, "-l", t.User)
	}
	if t.Port != "" {
		args = append(args, "-p", t.Port)
	}
	return append(args, "--", t.Host)
}
