# A key runs again after a challenge, though the app has called another service

**How it shows.** An app stores a request in a service that it `uses`, and then sends 401. With one key and no fault,
`curl --anyauth` leaves two rows there. At 60fc4d91, or if the app also changes a file of its own, it leaves one and gets 422.

**Found by.** An independent review of keys that outlast a challenge, before their release.

**Cause.** `markChallenge` takes a request to have had no effect if none of the service's own files changed.

**Fix.** The outbound relay must also have carried no byte meanwhile.

**Tests.** `TestAChallengeBesideACallOnItsWayUsesItsKeyUp`, since that count [missed some calls](a-challenge-missed-a-call-on-its-way.md).

**Cost.** A challenge uses its key up, as at 60fc4d91, even if the call only read.
