# Tenants set each other's cookies

**How it showed.** By reading. `Set-Cookie: id=mine; Domain=apps.example` from one tenant's app reached every other tenant's app in that browser, so a visitor could be logged in as the attacker.

**Fix.** The gateway removes a `Domain` that covers the cluster's domain, or a name under it that is not the service's own, from a tenant's responses. The app still gets its own cookie back. A value that is not plain ASCII goes too, since browsers decode it.

**What remains.** A script can set the same cookie through `document.cookie`, and the victim's request is then byte for byte the one that its own script would cause. None of these cures was built:

| Idea | Why not |
|---|---|
| Rename the app's cookies to `__Host-` | Its scripts read them by name, and they would lose their `Path`. |
| Pass on only cookies that the gateway has signed | It drops those that the app's own scripts set. |
| Redirect each request once, and expire domain-wide cookies on the way | A page that stays open sets them again in between. WebSockets follow no redirect. |
| Serve no tenant under a domain that is not a public suffix | It would stop existing clusters. |

**Cost.** Two services of one tenant can no longer share a cookie under the cluster's domain. They can under a domain of their own.

**Test.** `TestATenantsResponseSetsNoCookieForItsNeighbours`.
