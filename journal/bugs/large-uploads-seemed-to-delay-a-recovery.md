# Large uploads seemed to delay a recovery

**How it showed.** An app that takes uploads of 40 to 280 MiB, with `limits.log: 128MiB`, once took 37 s to recover from a blackout on a very busy machine, and in another run twice took over 45 s. No logs were kept.

**Found by.** A reviewer of 5eba9b2, before the fixes began.

**The trial.** Kiosk took such uploads from one or two clients, on three sites, and all nodes and the catalog lost power 15 times. Four of those waited until a large cut had taken the log past 330 MiB,
and for four more the whole cluster shared one busy core. A small write was saved 9.3 to 14.4 s after the power returned, every time. Those long times did not come back.

**Where the time goes.**

| | Seconds | It grows with |
|---|---|---|
| The nodes and the catalog start | 1 to 2 | |
| The catalog is not yet believed (`correctionTime`), while the members read their logs | 8 to 10 | the log, if reading it takes longer |
| The leader applies the cuts since its checkpoint | 0 to 3.5 | the uploads in progress, and a slow disk or processor |
| Writes are refused as `full`, until f+1 copies have taken a checkpoint | in one of the 15, under 2 | the time that a checkpoint takes |

The last is because the allowance that a large cut adds to the log's limit is kept in memory only. A checkpoint follows within 5 s of any entry, including a new leader's first, so it needs no write to end it.
A client's own upload took 15 to 19 s across a blackout, since it waits for all that and then runs.

**Conclusion.** Each step is a fixed wait or work on a bounded amount of data, and none waits for another that waits for it. Requests are delayed or refused meanwhile.
A machine that is several times slower would explain the 37 s, but that is an inference. Nothing was changed.
