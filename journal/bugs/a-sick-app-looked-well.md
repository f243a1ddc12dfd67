# A sick app looked well

**How it showed.** An app began to give 500 to everything, `health` included. A restart would have cured it, but none came, and `status` and `events` showed nothing.

**Found by.** A script that re-created a public report about another system.

**Cause.** `health` was asked only as the app started, and for live readers after writes.

**Fix.** The primary asks every 15 s, and every 5 s after a failure (`replica/primary/sickness.go`). Three failures in a row show in `status`, and the tenth restarts the app.
A failure [that load may explain](load-passed-for-sickness.md) does not count. An app that dozes is not asked: the first version would have restarted it. To ask only after a client's 5xx would have missed an idle app.

**Cost.** One request every 15 s for a service that is awake and has `health`. If `health` fails for a minute because of something outside, the app is restarted, and serves nothing until that is back.

**Tests.** `TestAnAppWhoseHealthKeepsFailingIsShownAndRestarted`.
