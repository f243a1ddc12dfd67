# A method override passed by the routes

**How it showed.** By reading, and then in the router. Beside `reads: [GET /]`, `GET /posts/1?_method=DELETE` was a read, and so was one with `X-HTTP-Method-Override`. WordPress runs either as `DELETE`. Such a request lost its key, and could run twice.
`Host: shop:80,admin.example` was routed as `shop`, and Rails takes it for `admin.example`.

**Found by.** Not recorded.

**Cause.** The router took the app to go by the request line's method, and the gateway took whatever follows a colon for a port.

**Fix.** A read that has one of the usual overrides is a write. A port that is not a number gets 400.

**What remains.** `_method` in a form's body is not seen, since a request is routed before its body is read. That matters only where a spec calls such a `POST` a read, which is the tenant's word.

**Cost.** Reads with an override go to the primary.

**Tests.** `TestAReadThatNamesAnotherMethodIsAWrite`, `TestAPortCannotNameAnotherHost`.

**Review.** An independent review found that PHP also reads `.method`, and the name after spaces or before NUL, as `_method`. Those now count. It read Rack and Symfony, which heed a form's `_method` only in a `POST`.
So that needs a spec which calls a `POST` a read, at a path that also has a write. The write could then run twice or be lost, like [any that is called a read](../../docs/reference/spec.md#reads-and-writes).
