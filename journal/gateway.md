# The gateway

## Finding a new primary without a storm

At 6,000 requests/s a failover strands thousands of requests. If each polls, the survivors are flooded just as they
hold an election. If each backs off, the back-off is added to the outage.

So requests wait in line at the gateway, and at most one every 50 ms goes to each live member as a probe. A member holds a
probe for up to 500 ms and serves or redirects it the moment it knows the primary; the line then goes there at once.
Probes are real requests rather than probes, which saves the first write a round trip when it hits the new primary.

The first version let a probe wait for its own attempt. `TestFailoverWastesNoTimeAndRaisesNoStorm` failed it: a request
sent to the witness just before the news arrived paid for that trip and then for the real one, and was answered 531 ms
after the election while the whole line took 330 ms. Cancelling the probe's attempt would have made its fate unknown,
and turned honest 503s into 504s. Instead a probe now tries the other members, and the primary once known, while its
first attempt is pending. The ledger makes concurrent attempts safe, and no refusal is final until all have ended.

`go test ./internal/gateway -run FailoverWastes -v`, on a virtual clock, with simulated members 220 ms away and 2,000 writes/s:

| Election takes | Writes | First answer after it | Last answer | Attempts in vain |
|---|---|---|---|---|
| 100 ms | 200 | 120 ms | 330 ms | 5 |
| 700 ms | 1,400 | 110 ms | 330 ms | 19 |
| 3 s | 6,000 | 110 ms | 330 ms | 111 |

110 ms is the one-way trip, and 330 ms is that plus the round trip that the line cannot avoid.

One run on a development cluster agreed. Quaystall's group was in three European sites, and a throw-away client sent 250
keyless writes/s to each gateway. The longest gap in answered writes, at a gateway 220 ms away and at one 10 ms away,
was 0.85 s and 0.70 s when the primary lost power, and 0.97 s and 0.73 s when it was isolated. All 7,468 writes got
201, and the app then held 7,468 bookings.

## A cookie that cannot go back

A browser keeps the last cookie of a name to arrive, and the gateway cannot know what else is in flight. With the
version in the cookie's name, a slow answer can only add an older cookie. The gateway takes the newest, and expires the
others. A fixed ring of names would bound their number, but two versions that shared a name could still swap. The cost
is that a burst of parallel requests leaves as many cookies until the next answer.

## One rule for seven levels

A token is one version, and all seven session levels need a view at least that new. `monotonic-writes` and
`writes-follow-reads` would hold with less, since all writes go through one primary, but then their reads could go back
in time for the sake of a wait that is rarely paid.

## Detours

This rule is now a part of [the balancer](balancer.md).

A read that need not go to the primary tries the nearest member first. A member that refuses is avoided for 100 ms,
doubling to 4 s, after which a single read goes to look. Letting all reads through when the time was up would have cost
one round trip's worth of them a detour each time, which is enough to show at p99 (reasoned, not measured). A copy that
is only behind is still sent the reads that its version satisfies.

## Overhead

`go test ./internal/gateway -run - -bench . -cpu 4`, one write at a time with a token, against a member that does
nothing, without the HTTP server: 23 µs to a local member and 178 µs to one across loopback, with the machine's load
average above 40. One run on a single core gave 65 µs for the second. See [liveness.md](liveness.md) for how it came
down from 323 µs.

## When only the gateway's own link is down

A gateway cannot tell a dead primary from a broken link, but a member can. A probe that a member has held for 500 ms, while
it still hears the primary, comes back with an offer to relay. Requests then go through that member until the link is back.

Letting members pass probes on at once would be half a second quicker. It was rejected on paper: in every real failover it
would send writes towards a primary that is dead but not yet known to be, and make their fate unknown. A relay passes back
just what it learns, so "never sent" is still a 503 and anything else a 504 (`TestARelayKeepsRefusedAndUnknownApart`). Only
members relay, so that requests cross no site that the spec excludes. A service with one member has no relay.

## A stale key of the gateway's own

Its own keys carry a version. A gateway that has not heard from a busy service for minutes has its first keyless write refused as
stale, and pays one more round trip. If the first attempt was lost in a fault, the write used to end `in-doubt`, although it never ran.

Asking for the version first would add that round trip for idle services too. No question is needed: the ledger keeps such a key for five
minutes after it *ran*, and says "stale" only if it has no record. So within half that time of making the key, "stale" proves that no
attempt ran. The primary now commits before it says so, which proves that none will, and the gateway goes on with a new key.
