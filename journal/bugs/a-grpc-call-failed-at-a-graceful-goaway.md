# A gRPC call could fail at its server's graceful GOAWAY

**How it showed.** A server retired its connections every 0.1 s, with 10 s of grace. 24 threads made calls of 100,000 bytes. In two runs, 52 and 25 of some 3,800 calls
ended with `UNAVAILABLE`, "may have taken effect: net/http: cannot rewind body after connection loss". None of them had run.
At 0.5 s, 12 of 1,164 failed in one run and none of 4,565 in another. None of 4,521 failed if the server kept its connections.

**Found by.** An independent test of gRPC at 73141ac5.

**Cause.** By reading: net/http wants to try such a call on another connection, but finds its body closed or read, and has no `GetBody`.
`turnedAway` in `internal/gateway/resend.go` does not match that error, so the gateway does not send its kept copy either.

**Fix.** The gateway sends its copy after that error too. Over HTTP/2, net/http gives it only if the connection became unusable before the call's head was written.

**Test.** `TestACallIsSentAgainIfItsConnectionIsRetiredJustBeforeItsHead`.
