package spec

// ProxyAddress says from which kind of address the app sees requests come.
type ProxyAddress string

const (
	// ProxyPrivate is what images expect of a proxy, so they believe its X-Forwarded-For. It is off by default, since
	// an app that opens pages to private addresses, and ignores that header, would open them to everybody.
	// See journal/https-and-dns.md.
	ProxyPrivate ProxyAddress = "private"
	// ProxyReserved is neither private nor public. A spec that has no value means this.
	ProxyReserved ProxyAddress = "reserved"
	// proxyFormerDefault is in releases that were stored while ProxyPrivate was the default. They keep that address.
	proxyFormerDefault ProxyAddress = "default"
)

// IsPrivate reports whether requests come from a private address.
func (a ProxyAddress) IsPrivate() bool { return a == ProxyPrivate || a == proxyFormerDefault }

func parseProxyAddress(text string) (ProxyAddress, error) {
	return oneOf(text, "a kind of address", ProxyPrivate, ProxyReserved)
}
