package gateway

// Tenants' services are siblings under the cluster's domain, and a browser lets any of them set a cookie for all.
// One tenant could then log a visitor in to another's app as itself. So such a cookie is kept to the host that set it.

import (
	"net/http"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/internal/id"
)

// confineCookies removes from a tenant's Set-Cookie fields each Domain that may cover another service's host.
func (v *clientRequest) confineCookies(h http.Header) {
	if v.svc.Tenant == "" || v.cfg.Domain == "" {
		return
	}
	for i, cookie := range h["Set-Cookie"] {
		parts := strings.Split(cookie, ";")
		if slices.ContainsFunc(parts[1:], v.sharesCookie) {
			attributes := slices.DeleteFunc(parts[1:], func(text string) bool { _, is := domainOf(text); return is })
			h["Set-Cookie"][i] = strings.Join(parts[:1+len(attributes)], ";")
		}
	}
}

// domainOf returns the value of a cookie's attribute, if that is a Domain.
func domainOf(attribute string) (domain string, isDomain bool) {
	name, value, _ := strings.Cut(attribute, "=")
	return strings.Trim(strings.TrimSpace(value), "."), strings.EqualFold(strings.TrimSpace(name), "domain")
}

func (v *clientRequest) sharesCookie(attribute string) bool {
	domain, isDomain := domainOf(attribute)
	if !isDomain {
		return false
	}
	const plain = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-."
	if strings.Trim(domain, plain) != "" { // A browser may decode it to any other name.
		return true
	}
	domain = strings.ToLower(domain)
	isOwn := isWithin(domain, id.ParentOf(v.svc.ID.Name)+"."+v.cfg.Domain) || slices.Contains(v.svc.Spec.Hosts, domain)
	coversCluster := isWithin(v.cfg.Domain, domain)
	return coversCluster || isWithin(domain, v.cfg.Domain) && !isOwn
}

func isWithin(host, domain string) bool { return host == domain || strings.HasSuffix(host, "."+domain) }
