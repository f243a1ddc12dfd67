# A connection to the app for one client

**Problem.** Without `keep_alive`, each request has a connection to the app of its own, since [clients once got each other's answers](bugs/clients-got-each-others-answers.md).
Making and closing it is a third of a local read's CPU at the node. `init` writes no `keep_alive`, so most services pay that.

**They still do.** The design below gave one user another's response, and [was taken out](#why-it-was-taken-out). Its code is in "app: keep a connection for the reads of one login".

## Can a connection be proved clean?

No. An app that sends two responses to one `GET`, or states too short a length, may send the rest at any later time.

| Proof | Why not |
|---|---|
| The socket is silent when it is taken | The rest may come just afterwards. It is kept as a filter, with an acknowledgement that makes Nagle's algorithm give up what it holds. |
| The app had read the request before the response began | It may write the stray and then read, both before we look. An event loop reads while an earlier handler still writes. |
| A second request whose response is known | It doubles the app's requests. |

So the promise must rest on who shares the connection.

## Who is one client?

| Rule | Who gets another's bytes, behind a load balancer that nobody has declared |
|---|---|
| The same connection to the gateway | Anybody. |
| And the same headers | Two users whose secrets are in their URLs, if the balancer adds no address. |
| And the same URL | Two anonymous users, if the response hands out a session. |
| **The same connection, the same headers, and a login among them** | Only somebody who has the other's login, we thought. Built. |
| A secret of Driftwell's own in each session token | Whoever a token is passed on to, which clients may do. It would also change the token's format. Not built. |

A login is an `Authorization` field, a cookie whose name has `sess` or ends in `sid`, or a browser's `__Host-Driftwell-Jar`, of 16 bytes or more. A few fields that one client varies, such as `Accept`, are not compared.
The gateway gives a run of such reads a random name, as a flag that an older member ignores. The first read of a run gets none, so a client that sends only one holds no worker.

**Wrong guess: that a stray which reaches only its own client harms nobody else.** A cache would store it under the next URL, for all. So static routes share no connection, and a response on a kept
connection that a shared cache may store is fetched again on a new one.

A server that has sent a stray byte, or has failed a kept connection, gets none for the rest of its run, and the read is sent again. A client of such a server can still get its own stray once, as it would without Driftwell.
A server with one worker makes another client wait 50 ms, once in 10 s.

## What it gains

µs of the node's CPU for a local read of 400 bytes at 3,000 a second, on two busy cores. Medians of three turns of a second, from 64 connections.

| | Before | After |
|---|---|---|
| With `keep_alive` | 305 | 271, by noise |
| Without, logged in | 390 | **306** |
| Without, anonymous | 396 | 372, by noise |

**Anonymous reads and all writes gain nothing.** Of such a read, the kernel's connect and close are 24%, Go's dialer 6%, and entering the container's network 2%. Connections that are opened ahead would cost the same, and hold a worker.

## Why it was taken out

**Wrong guess: that a login is one person's.** An office shares the password of a staging site, a page gives one public key to every browser, and `session_timezone` is no secret. Two such users, whose
links differ, look like one client behind a load balancer that adds no address. With an app that answers twice, half of them got the previous user's page, in all three cases.

| Repair | Why not |
|---|---|
| Also the same URL | A response may hand out a session, and few clients read one URL twice in half a second. |
| Only `__Host-Driftwell-Jar` counts | It names a browser, but the next two faults remain. |
| Knowing which responses a cache may store | A cache in front may store by its own rules, with no header that asks for it. The stray then reaches everybody. |
| Accepting a client's own stray | It is a wrong answer, which the same spec never got from 0.4.0. |

So a logged-in read without `keep_alive` again costs about 390 µs, where it cost 306. `check --write` offers `keep_alive` to a server that passes its trials.

## What stayed

A kept connection also met a delayed acknowledgement. Python's `http.server` sends its head by itself, and Nagle's algorithm then held the body for 40 ms, with `keep_alive` too. A lone head is now acknowledged at once.
