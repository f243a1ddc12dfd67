package geodns

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/driftwell/driftwell/internal/id"
)

func ips(texts ...string) (list []netip.Addr) {
	for _, text := range texts {
		list = append(list, netip.MustParseAddr(text))
	}
	return list
}

var world = []Node{
	{Name: "london-1", Site: "london", Point: Point{51.5, -0.1}, IPs: ips("192.0.2.1", "2001:db8::1"), NameServer: true},
	{Name: "london-2", Site: "london", IPs: ips("192.0.2.2")},
	{Name: "paris-1", Site: "paris", Point: Point{48.9, 2.4}, IPs: ips("192.0.2.3")},
	{Name: "seoul-1", Site: "seoul", Point: Point{37.6, 127}, IPs: ips("192.0.2.4")},
	{Name: "tokyo-1", Site: "tokyo", Point: Point{35.7, 139.7}, IPs: ips("192.0.2.5"), NameServer: true},
}

// geoIP is a database that puts the upper half of IPv4 at one point, and knows no more.
func geoIP(p Point) []byte {
	text := func(s string) []byte { return append([]byte{0x40 | byte(len(s))}, s...) }
	double := func(f float64) []byte { return binary.BigEndian.AppendUint64([]byte{0x68}, math.Float64bits(f)) }
	object := func(pairs ...[]byte) []byte {
		return append([]byte{0xe0 | byte(len(pairs)/2)}, slices.Concat(pairs...)...)
	}
	number := func(n byte) []byte { return []byte{0xa1, n} }
	const nothing, firstRecord = 1, 17
	return slices.Concat(
		[]byte{0, 0, nothing, 0, 0, firstRecord}, make([]byte, 16),
		object(text("location"), object(text("latitude"), double(p.Lat), text("longitude"), double(p.Lon))),
		[]byte("\xab\xcd\xefMaxMind.com"),
		object(text("node_count"), number(1), text("record_size"), number(24), text("ip_version"), number(4), text("binary_format_major_version"), number(2)),
	)
}

func write(t testing.TB, content []byte) string {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// inLondon returns a responder to which the nodes whose names begin with one of down look unhealthy.
func inLondon(t testing.TB, down ...string) *Responder {
	const table = "# Korea\n10.1.0.0/16 seoul\n10.1.2.0/24 paris tokyo # an office\n2001:db8:f::/48 tokyo\n203.0.113.0/24 paris\n"
	osaka := Point{34.7, 135.5}
	locator, err := LoadLocator(write(t, []byte(table)), write(t, geoIP(osaka)))
	if err != nil {
		t.Fatal(err)
	}
	r := New(Config{Site: "london", Domain: "Apps.example", TTL: 10 * time.Second, Locator: locator, Lookup: func(host string) error {
		if err, ok := map[string]error{"shop.apps.example": nil, "unsure.apps.example": errors.New("cut off"), "ns.apps.example": errors.New("cut off")}[host]; ok {
			return err
		}
		if host == "eu.apps.example" {
			return ErrOnlyHostsBelow
		}
		return ErrUnknownService
	}})
	r.config.Nodes = func() []Node { return world }
	var passed []bool
	for _, node := range world {
		passed = append(passed, !slices.ContainsFunc(down, func(prefix string) bool { return strings.HasPrefix(string(node.Name), prefix) }))
	}
	rtts := map[id.Node]time.Duration{"paris-1": 10, "seoul-1": 240, "tokyo-1": 220}
	r.health.latest.Store(newView(world, passed, func(node id.Node) time.Duration { return rtts[node] }))
	return r
}

// query takes a type, a name, and perhaps a client's subnet.
func query(text string) *dns.Msg {
	fields := strings.Fields(text)
	m := new(dns.Msg).SetQuestion(fields[1]+".", dns.StringToType[fields[0]])
	if len(fields) > 2 {
		subnet := netip.MustParsePrefix(fields[2])
		option := &dns.EDNS0_SUBNET{Code: dns.EDNS0SUBNET, Family: 1, SourceNetmask: uint8(subnet.Bits()), Address: subnet.Addr().AsSlice()}
		if subnet.Addr().Is6() {
			option.Family = 2
		}
		m.SetEdns0(udpBytes, false).IsEdns0().Option = []dns.EDNS0{option}
	}
	return m
}

func describe(reply *dns.Msg) string {
	var data []string
	for _, record := range reply.Answer {
		data = append(data, dns.Field(record, 1))
	}
	slices.Sort(data)
	if len(reply.Ns) > 0 {
		data = append(data, "+SOA")
	}
	if edns := reply.IsEdns0(); edns != nil {
		data = append(data, fmt.Sprint("/", clientSubnet(edns).SourceScope))
	}
	return strings.Join(append([]string{dns.RcodeToString[reply.Rcode]}, data...), " ")
}

func TestAnswers(t *testing.T) {
	const shop = "A sHop.apps.EXAMPLE "
	for _, test := range []struct{ why, query, resolver, down, want string }{
		{"a stranger gets this site", shop, "", "", "NOERROR 192.0.2.1 192.0.2.2"},
		{"but only its healthy nodes", shop, "", "london-1", "NOERROR 192.0.2.2"},
		{"and then the nearest by round trip", shop, "", "london paris", "NOERROR 192.0.2.5"},
		{"the table goes by the resolver", shop, "10.1.9.9", "", "NOERROR 192.0.2.4"},
		{"unless it names the client", shop + "10.1.2.0/24", "10.1.9.9", "", "NOERROR 192.0.2.3 /24"},
		{"which it may refuse to do", shop + "0.0.0.0/0", "10.1.9.9", "", "NOERROR 192.0.2.4 /0"},
		{"a network's second choice", shop + "10.1.2.0/24", "", "paris", "NOERROR 192.0.2.5 /24"},
		{"the site nearest to its first", shop + "10.1.0.0/24", "", "seoul", "NOERROR 192.0.2.5 /24"},
		{"a network of IPv6", shop + "2001:db8:f::/56", "", "", "NOERROR 192.0.2.5 /56"},
		{"GeoIP", shop + "198.51.100.0/24", "", "", "NOERROR 192.0.2.5 /24"},
		{"GeoIP's next nearest", shop + "198.51.100.0/24", "", "tokyo", "NOERROR 192.0.2.4 /24"},
		{"the table overrules GeoIP", shop + "203.0.113.0/24", "", "", "NOERROR 192.0.2.3 /24"},
		{"IPv6", "AAAA shop.apps.example", "", "", "NOERROR 2001:db8::1"},
		{"is not worth crossing the world for", "AAAA shop.apps.example", "10.1.9.9", "", "NOERROR +SOA"},
		{"nothing is healthy", shop, "", "london paris seoul tokyo", "SERVFAIL"},
		{"another type", "MX shop.apps.example 10.1.2.0/24", "", "", "NOERROR +SOA /0"},
		{"an unknown service", "A blog.apps.example", "", "", "NXDOMAIN +SOA"},
		{"a name above a host", "A eu.apps.example", "", "", "NOERROR +SOA"},
		{"a service that may exist", "A unsure.apps.example", "", "", "SERVFAIL"},
		{"another domain", "A shop.notapps.example", "", "", "REFUSED"},
		{"the name servers", "NS apps.example", "", "tokyo", "NOERROR london-1.ns.apps.example. tokyo-1.ns.apps.example."},
		{"their addresses", "A tokyo-1.ns.apps.example", "", "", "NOERROR 192.0.2.5"},
		{"the name above theirs exists", "A ns.apps.example", "", "", "NOERROR +SOA"},
		{"a node that is not one", "A paris-1.ns.apps.example", "", "", "NXDOMAIN +SOA"},
		{"the zone", "SOA apps.example", "", "", "NOERROR london-1.ns.apps.example."},
	} {
		resolver := netip.MustParseAddr("100.64.0.1")
		if test.resolver != "" {
			resolver = netip.MustParseAddr(test.resolver)
		}
		if reply, _ := inLondon(t, strings.Fields(test.down)...).answer(query(test.query), resolver); describe(reply) != test.want {
			t.Errorf("%s: got %s, want %s", test.why, describe(reply), test.want)
		}
	}
}

func TestANameServerIsDeniedOnlyOnTheCatalogsWord(t *testing.T) {
	t.Parallel()
	r, resolver := inLondon(t), netip.MustParseAddr("100.64.0.1")
	expect := func(why, want string) {
		if reply, _ := r.answer(query("A lima-1.ns.apps.example"), resolver); describe(reply) != want {
			t.Errorf("%s: got %s, want %s", why, describe(reply), want)
		}
	}
	r.config.Lookup = func(string) error { return errors.New("cut off") }
	expect("without the catalog", "SERVFAIL")
	r.config.Lookup = func(string) error {
		r.config.Nodes = func() []Node { return []Node{{Name: "lima-1", NameServer: true, IPs: ips("192.0.2.9")}} }
		return ErrUnknownService
	}
	expect("once the mirror has caught up", "NOERROR 192.0.2.9")
}

func TestMistakesInATableAreAllReported(t *testing.T) {
	_, err := LoadLocator(write(t, []byte("10.0.0.0/8 a\n10.0.0.1 a\n10.9.9.9/8 b\n10.1.0.0/16\n")), "")
	for _, want := range []string{"line 2", "line 3: 10.0.0.0/8 is listed twice", "line 4"} {
		if !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("no %q in %v", want, err)
		}
	}
	if _, err := LoadLocator("", write(t, []byte("10.0.0.0/8 a"))); err == nil {
		t.Error("a table was taken for a GeoIP database")
	}
}

func FuzzQueries(f *testing.F) {
	for _, text := range []string{"A shop.apps.example 10.1.2.0/24", "NS apps.example", "AAAA x.ns.apps.example ::/0"} {
		packed, _ := query(text).Pack()
		f.Add(packed)
	}
	r := inLondon(f)
	f.Fuzz(func(t *testing.T, packet []byte) {
		var q dns.Msg
		if q.Unpack(packet) != nil {
			return
		}
		if _, err := q.Pack(); err != nil {
			return
		}
		reply, _ := r.answer(&q, netip.IPv6Loopback())
		if _, err := reply.Pack(); err != nil || reply.Id != q.Id {
			t.Errorf("%v got %v: %v", &q, reply, err)
		}
	})
}

func TestOnlyGatewaysWithinAServicesSitesAreNamed(t *testing.T) {
	for down, want := range map[string]string{
		"": "NOERROR 192.0.2.3", "paris": "NOERROR 192.0.2.5", "paris tokyo": "SERVFAIL",
	} {
		r := inLondon(t, strings.Fields(down)...)
		r.config.Sites = func(host string) []id.Site {
			return map[string][]id.Site{"shop.apps.example": {"tokyo", "paris"}}[host]
		}
		reply, _ := r.answer(query("A sHop.apps.example"), netip.MustParseAddr("100.64.0.1"))
		if describe(reply) != want {
			t.Errorf("with %q down: got %s, want %s", down, describe(reply), want)
		}
	}
}
