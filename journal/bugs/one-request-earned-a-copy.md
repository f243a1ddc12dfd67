# One request from far away earned a service a copy

**How it showed.** In the fleet's benchmark, the planner added copies to services that slept. A primary with a surplus copy then keeps its own open for 12 minutes.

**Cause.** A history of demand begins at its first report, so one request reads as one a second, and that rate fades slowly. A small copy begins once it would have saved 0.4 s.
With 150 ms between regions, one request got there after 3 s of silence.

**Fix.** A copy begins only once the history has 20 requests, and within 2 s of the latest. The planner looks after every report, so a trickle still gets its copy.
Refusing copies only to sleeping services would not have helped, since the copy began long before the service slept.

**Tests.** `TestDemandThatHasStoppedGetsNoCopy`, `TestAFewFirstRequestsGetNoCopy`.
