# `OPTIONS *` was answered by the library

**How it showed.** The request got 200 and no session token (P18), though no app had seen it.

**Found by.** A tester of clients.

**Cause.** Go's HTTP server answers it before any handler runs.

**Fix.** The gateway sets `DisableGeneralOptionsHandler`, and refuses it like any other target that is not a path. The same server adds `Cache-Control: no-cache` to a request with `Pragma: no-cache`, which means the same, and stays.

**Tests.** `TestBadRequestsReachNoMemberAndKeepTheSession`.
