package exposed_test

import (
	"context"
	"io"
	"net"
	"net/netip"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/internal/tunnel/exposed"
)

// ownIP keeps other tests' sockets from taking a number that one here has just freed.
var ownIP = netip.MustParseAddr("127.3.0.1")

type oneService struct{ record catalog.Service }

func (m oneService) Service(string) (catalog.Service, bool) { return m.record, true }
func (oneService) Changed() <-chan struct{}                 { return nil }
func (oneService) ChangedSince(uint64) ([]string, uint64)   { return []string{"shop"}, 1 }

// besideAnother runs the ports of a service whose number another program is listening at.
func besideAnother(t *testing.T, tenant id.Tenant) (*exposed.Ports, net.Listener) {
	other := testkit.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: ownIP.AsSlice()}))
	t.Cleanup(func() { _ = other.Close() })
	record := catalog.Service{State: catalog.Ready, Tenant: tenant}
	record.Spec.Ports = []spec.Port{{Expose: spec.ExposeTCP, Public: other.Addr().(*net.TCPAddr).Port}}
	ports := exposed.New(exposed.Config{
		Mirror: oneService{record}, IP: ownIP, ForTenants: exposed.Range{First: 1, Last: 2},
		Limit:  func(listener *net.TCPListener) net.Listener { return listener },
		Serve:  func(_ context.Context, conn net.Conn, _ int) { _, _ = io.WriteString(conn, "hello"); _ = conn.Close() },
		Record: func(_, _, _ string) {},
	})
	testkit.Run(t, ports.Run)
	return ports, other
}

func TestAPortThatIsTakenIsReportedAndOpenedOnceItIsFree(t *testing.T) {
	ports, other := besideAnother(t, "")
	if problems := strings.Join(ports.Problems("shop"), ""); !strings.Contains(problems, "already in use") {
		t.Errorf("the problems are %q", problems)
	}
	testkit.Check(t, other.Close())
	testkit.Await(t, "the port to be served", func() bool {
		conn, err := net.Dial("tcp", other.Addr().String())
		if err != nil {
			return false
		}
		defer func() { _ = conn.Close() }()
		got, _ := io.ReadAll(conn)
		return string(got) == "hello"
	})
}

func TestANodeOpensNoTenantsPortOutsideItsOwnRange(t *testing.T) {
	ports, other := besideAnother(t, "acme")
	testkit.Check(t, other.Close())
	if problems := strings.Join(ports.Problems("shop"), ""); !strings.Contains(problems, "only 1-2 here") {
		t.Errorf("the problems are %q", problems)
	}
}
