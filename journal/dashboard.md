# The dashboard, `init` and the schema

Figures are from one shared virtual machine, on 14 cores with a load of 20 to 30, so they are on the high side.

## Getting a browser in

**Problem.** The admin API wants a bearer token, over TLS from the cluster's own authority. A browser has neither, and
must get in with one command and no warning, while other pages and other users of the machine stay out. Only the last
of these was built.

| Option | |
|---|---|
| Nodes serve the page | Every viewer must trust the cluster's authority, and the token, which can delete services, lives in a browser. |
| A local proxy with no key | Any local user has the viewer's token in effect, and so has any page that rebinds its name to 127.0.0.1. |
| A local proxy and a cookie | Cookies ignore ports, so a visit to any other local server hands it over. |
| **A local server with three questions, and a key in a header** | The key comes in the link's fragment and stays in the tab's own storage, which does know ports. |

The link must not be an argument of `xdg-open`, where `ps` shows it, so it goes through a file that only its owner can read.

## Counting requests

The planner's demand has no waits, and is not kept for `placement: manual`. The Prometheus histogram has no label for the
service, on purpose. So each gateway has a meter of its own: two windows of 2 s, with sparse logarithmic buckets that add
up across gateways. It costs **149 ns and no allocation** for a request of a busy service (`go test ./internal/control/traffic
-bench .`), and nothing for an idle service. History is kept in the browser, so no node holds any.

## A fleet on one page

If 70 gateways each reported 5,000 services at some 80 bytes, a refresh would move 28 MB (an estimate). Instead they are
asked twice: for the names of their 50 busiest, and then for the counts of the 50 that were chosen, with one sum over all.
The figures shown are then complete, and only the choice is approximate.

`go test ./internal/admin -run '^$' -bench Overview -benchmem` has four nodes with all 5,000 services busy at each:

| | Time | Allocated, all nodes |
|---|---|---|
| First version, which copied and sorted the catalog | 29 ms | 19 MB |
| Walking the mirror in place | 24 ms | 7 MB |

By its profile a refresh takes each gateway about 10 ms, or 0.5% of a core for each open tab, and the node that is asked
about 18 ms more. The answer is 14 to 17 kB.

One run by hand had a development cluster of 24 sites on 8 cores, with 140 services, one of them at 200 requests a second. A
refresh was 18 kB and took 0.49 s, which is two round trips to the farthest site. All nodes together used 19.5, 20.8 and 20.1 s
of CPU in the 20 s before, with and after a viewer. A sleeping service stayed asleep while its status was polled.

**It has not been run against 70 real nodes.** A development cluster of 70 never became ready on those 8 cores, which allowed
a process 20,000 open files. The page's own test has 70 sites from a stand-in.

## What looking at it found

No test caught any of these. Screenshots, and a recording of a terminal, did.

- After a move, restarts of readers and changes of voters pushed the planner's reason out of sight. They are now behind *every step*.
- With 70 sites, every one holds primaries, and their rings hid the demand. The view of all services now has one small mark.
- A site without a location was drawn in a row along the bottom, where it seemed to be in South Africa. The row got a shelf.
- A new primary takes each member to lack the whole log until it hears from it. That one sample flattened the chart of lag, and is skipped.
- On a terminal, a phase without an amount, such as starting the app, looked the same whether it was running or over. It got a spinner.

Quaystall's own page worked through the gateway unchanged, and a test now books a stall with it.

## The demo's day

A day of three minutes has the busiest region change every minute, which the planner treats as a swing: by its rules,
copies would begin ten minutes apart. Rather than give the planner a switch, the demo makes the copies first and leaves it
the moves. In the runs that were watched, the primary crossed an ocean about once a minute.

## `init` guesses nothing

It takes a port or a volume only if the image declares exactly one. A wrong `state` would serve happily until the first
move, and then lose everything. For the same reason it declares no reads. The tutorial's first draft failed when it was
run from a clean clone, since Quaystall's image declares no volume.

## The schema is learnt from the parser

The parser is written by hand, for its line numbers, and its keys are not the struct's, so reflection would describe the
wrong thing. A schema by hand would drift. Instead a test puts nonsense at each place in a spec and reads the complaints,
which already name the keys, the choices and the bounds. Descriptions come from the tables of `docs/spec.md`, so an
undocumented key fails too. The price is that the generator depends on the wording of a few messages; a second test, with a
real validator, fails if the result stops agreeing with the parser.
