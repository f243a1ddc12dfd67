# A TLS client that died gave the app a clean end

**How it showed.** 10 of 10 clients that were killed in mid-upload to an `expose: tls` port left the app with a clean end.

**Found by.** An independent test of ports at 60fc4d91.

**Cause.** Go's TLS returns `io.EOF` for a bare FIN between two records.

**Fix.** Only `close_notify` finishes the stream. Without it, the app gets the client's bytes and then a reset.

**Cost.** A client that never sends `close_notify` always resets the app's connection, and cannot half-close.

**Test.** `TestATLSClientWithoutCloseNotifyIsHeardOutAndThenInterrupted`.
