# gRPC

A gRPC server deployed as "ready", and nothing could call it: the primary speaks HTTP/1.1 to the app, buffers requests, and drops trailers.
These options were reasoned about, and only the last was built.

| Option | Why, or why not |
|---|---|
| Make each call a request, with an ID and a saved response | Only that would carry a unary call through a failover. But nothing in a call's head says whether it streams, and a stream cannot be buffered. It would take HTTP/2 and trailers in the app's client, the ledger and the mesh. |
| Pass the client's whole connection through, by its TLS name | The app would lose `X-Forwarded-For`, a host could not serve both gRPC and pages, and the client could send any request past the ledger. |
| **The gateway speaks HTTP/2 to the app, through a tunnel that holds output** | Chosen. The primary needs nothing new, since it holds bytes without reading them. |

- **Each client address has its own tunnels.** One for all would let a client spend the others' flow control, and the primary could not tell whom to shed.
- **The primary first checks that the port speaks HTTP/2.** A lenient HTTP/1.1 server could find a request inside a client's frames.
- **A call with `Idempotency-Key` is refused.** To pass it on would break the promise of at most once in silence.
- **A wrong guess:** that a handler which returns without flushing ends its stream with the head. The port flushes every HTTP/2 response, so errors
  reached clients as "server closed the stream without sending trailers". It now leaves those alone.
