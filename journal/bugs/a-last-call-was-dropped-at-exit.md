# What an app sent to another service as it stopped was dropped at its exit

**How it showed.** At SIGTERM an app sent 100 bytes to another service's port, closed the connection and exited 0. The other app got no byte, in two moves, a restart, a deploy and a stop.
The sender's own note that it had sent them was saved each time. With sites 2 ms apart, two of five were lost. If the app waits a second before it exits, all arrive.

**Promise.** [The page on ports](../../docs/reference/connections.md#what-is-promised) lets an app exit straight after a call "that it makes and closes after its stop signal". It also says that a reset follows the bytes that were sent before it (P151).

**Found by.** An independent test of clients and first steps at 0b975d79, on real processes.

**Steps.** On a development cluster with three sites, 20 ms apart:

1. Deploy `sink`, which notes what each connection to its port 7000 brings.
2. Deploy an app with `uses: [sink.p]`. At SIGTERM it connects to `sink.internal:7000`, sends a line and 100 bytes, closes, and exits 0.
3. Move it, and read the sink's notes.

**Cause.** The bytes wait for a cut in `Primary.HoldCall`. Nothing in `Primary.Finish` waits for held calls, and closing the container closes its relay (`internal/container/container.go`). That ends the context of each `stream.Join`, which drops them.
By reading, a connection through `outbound` that is still being dialled is dropped in the same way.

**Fix.** After an orderly stop the relay takes the connections that still wait, and goes on for up to 3 s with each whose last bytes were the app's. That covers `outbound` too. The kill that tidies up after an exit no longer makes such a call end with a reset.

**Cost.** A move waits for those calls to end, and for all 3 s if the other end never closes. What takes longer is still dropped, with a reset.

**Tests.** `TestWhatAnAppSendsAsItStopsIsPassedOnAfterItsExit`, `TestAStopWaitsUntilALastCallHasEnded`, `TestAStopWaitsOnlyForCallsWhoseLastBytesWereTheApps`.
