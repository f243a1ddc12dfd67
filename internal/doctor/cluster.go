package doctor

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/node/datadir"
	"github.com/driftwell/driftwell/internal/peer/pki"
)

const connectTimeout = 3 * time.Second

func (c Config) checkPorts() Finding {
	if datadir.IsHeld(c.Dir) {
		return okf("the running node has its own")
	}
	for _, address := range c.Listen {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return failure(err, "stop what holds the port (`ss -ltnp` shows it), or give the node and this command another address")
		}
		_ = listener.Close()
	}
	return okf("%s are free", strings.Join(c.Listen, ", "))
}

func (c Config) checkCredentials() Finding {
	const invite = "run the line that `driftwell node invite` prints"
	key, err := os.Stat(filepath.Join(c.CredentialsDir, pki.KeyFile))
	if errors.Is(err, fs.ErrNotExist) {
		return warning("there are none in "+c.CredentialsDir, invite)
	}
	held, err := credentials.LoadNode(c.CredentialsDir)
	if err != nil {
		return failure(err, invite)
	}
	if err := held.Check(held.Certificate()); err != nil {
		return failure(err, "set this machine's clock if it is wrong, or else "+invite)
	}
	issued, expires := held.Term()
	detail := fmt.Sprintf("%s, until %s", held.Identity(), expires.Format(time.DateOnly))
	switch {
	case key != nil && key.Mode().Perm()&0o077 != 0:
		return warning("other users can read the key", "run `chmod -R go= "+c.CredentialsDir+"`")
	case time.Until(expires) < expires.Sub(issued)/2:
		return warning(detail+", and overdue for renewal", "see that a signer is up in `driftwell nodes`, and that this node can write to "+c.CredentialsDir)
	case held.Signer != nil:
		detail += "; a signer"
	}
	return okf("%s", detail)
}

func (c Config) checkCatalog(ctx context.Context) Finding {
	held, err := credentials.LoadNode(c.CredentialsDir)
	if err != nil || len(c.Catalog) == 0 {
		return warning("not tried", "join the cluster first, or pass --catalog")
	}
	var failures []string
	for _, address := range c.Catalog {
		dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: connectTimeout}, Config: held.CatalogTLS()}
		if conn, err := dialer.DialContext(ctx, "tcp", address); err != nil {
			failures = append(failures, fmt.Sprintf("%s: %v", address, err))
		} else {
			_ = conn.Close()
		}
	}
	const remedy = "start `driftwell catalog` there, and let this machine through to its port"
	switch len(failures) {
	case 0:
		return okf("all %d members can be reached", len(c.Catalog))
	case len(c.Catalog):
		return failure(strings.Join(failures, "; "), remedy)
	}
	return warning(strings.Join(failures, "; "), remedy)
}
