package spec

// ProxyAddress says from which kind of address the app sees requests come.
type ProxyAddress string

const (
	// ProxyPrivate is what images expect of a proxy, so they believe its X-Forwarded-For.
	ProxyPrivate ProxyAddress = "private"
	// ProxyReserved is neither private nor public. It is off by default, since most images then take all clients for
	// one. Choose it for an app that opens pages to private addresses. See journal/https-and-dns.md.
	ProxyReserved ProxyAddress = "reserved"
	// ProxyByDefault is ProxyPrivate in a spec that does not say. One that was stored before the key existed has none
	// of these values, and keeps the reserved address.
	ProxyByDefault ProxyAddress = "default"
)

// IsPrivate reports whether requests come from a private address.
func (a ProxyAddress) IsPrivate() bool { return a == ProxyPrivate || a == ProxyByDefault }

func parseProxyAddress(text string) (ProxyAddress, error) {
	return oneOf(text, "a kind of address", ProxyPrivate, ProxyReserved)
}
