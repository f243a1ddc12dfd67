# Bodies that flow

**Problem.** Trials with real apps showed three faults. A video of 70 MiB got 503 or 409, and a `git push` of that size 413. With the limits raised, a body was
buffered whole at the member, then again at the gateway, and had to cross within the request timeout. A stream moved 256 KiB in each round trip, so a clone of 73 MB took 55 s,
and any response of over 256 KiB took two trips.

The roofline is the link: 2 GiB take 17.2 s at 1 Gbit/s, and a first byte takes one round trip.

## What was chosen

| Piece | Choice | What was not chosen, and why |
|---|---|---|
| A large response from the app | Past 64 MiB or a second it becomes a stream, and keeps its length. The streams' gate holds each byte (I2). | To stream every response. Then a slow client holds one of the app's workers, a reader cannot advance under it, and each move breaks it. |
| Its end | The gateway keeps back the last byte until the stream has ended. | Without that a client would see a whole response before the write's record had committed, or although the app had been killed. |
| A buffered response between nodes | The gateway reads its spool file while that fills. Up to 1 MiB it waits for all of it, so that a failover is still only a delay. | To pass it straight on. A stalled client would then pin 32 MiB of gRPC's buffers, and the member's spool. |
| The second trip | Each request carries an invitation, and the member opens the stream as it replies. | Larger replies on the connection for calls. One of 1 MiB holds up every write behind it for 80 ms at 100 Mbit/s. |
| A stream's window | It grows fourfold, to 32 MiB, whenever the sender is out of credit and the reader is out of bytes. | A large fixed window. 20,000 stalled streams could then hold 625 GiB. |
| An upload | The gateway sends the body ahead to the likely primary as it comes, and the request's head last. | To let the app read it as it comes. The fingerprint needs the whole body before the key is looked up, and a slow client would keep a write running. |

Sending the head last keeps at most once simple. Until then there is no request, so a client that leaves, a lost link or a full spool only means that the body is sent again in the usual way.
The options in the last column were rejected by reasoning, and were not built.

## Results

`make bench-bodies` uses a link of 1 Gbit/s with a round trip of 150 ms. These are three runs, with all nodes on five cores of a crowded machine. The upload's app saves nothing.

| | Share of the link, % | First byte, ms |
|---|---|---|
| 2 GiB down, on a connection that must first be dialled | 90, 83, 93 | 620, 627, 624 |
| 2 GiB down in chunks, to a write | 83, 71, 94 | 309, 360, 321 |
| 60 MiB down | 67, 66, 64 | 252, 261, 287 |
| 300 KiB down | | 168, 164, 164 |
| 2 GiB up | 80, 80, 80 | |

An earlier run gave 77% for the first row. The first byte misses its one round trip in two cases: the first bulk between two nodes costs three more to connect, and a response that may fit is buffered first.

**Wrong guess: that the link was all of an upload's time.** Uploads first got 60%, though their bytes crossed at 94%. The node then gave the body to the app 4 KiB at a time. Pieces of 128 KiB
took 1 GiB from 14.3 s to 10.8. The fingerprint and the app's reading still follow the last byte.

## What is left

- A download of over 64 MiB comes from the primary, though a copy may be nearer, and a move breaks it off.
- The app's time for a large upload is an allowance of a second for each 4 MiB, and not a measure of its progress. A gateway cannot see that progress, nor any beyond a relay.
- A window never shrinks. Clients that read fast and then slowly keep theirs, and leave smaller ones to the same service's later downloads.
