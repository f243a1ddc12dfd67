# `init --compose` makes a service public that the file publishes nowhere

**How it showed.** A shop has `ports: ["80:8443"]`. Its search server has no login and no `ports`, is only on an `internal` network, and its image exposes 8081.
The search server became the app, the command exited 0, and after the deploy a stranger reached it. The list said only "It is the app, and its port 8081 is public", as it does of every app.
With `127.0.0.1:8081:8081`, which is less private, such a choice is refused. Two more files gave such a spec, and were not deployed:

- A proxy publishes only `443:443`. The unpublished app behind it becomes public, so any login at the proxy is passed by.
- Nothing publishes a port, and the app has Traefik's labels. An Adminer beside it becomes the public app, since its name comes first.

**Found by.** An independent test of Compose files at 6258d9af.

**Cause.** `chooseWeb` (internal/compose/services.go) prefers any port that may speak HTTP to one that is published, and 443 and 8443 do not count as such. `judgeWebPort` (internal/compose/ports.go) cannot tell an unpublished port from a public one, since `confinedTo` is empty for both.

**Fix.** The app's port must be one that the file opens to everybody, or that the user names. Any other is refused. A port that is published at 80 counts as HTTP, and a public 8443 comes before any closed port.

**Cost.** A file that publishes nothing, as behind Traefik, needs `--web`.

**Test.** `TestAServiceThatIsNotPublishedIsOpenedOnlyByName`.
