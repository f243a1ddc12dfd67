# Known defects and missed targets

Each entry gives the evidence, and what to try next. An entry leaves this page when a test or a benchmark shows that it is gone.

## Promises and availability

- **A request that hangs in the app costs one restart for each `request_timeout`.** Only the container's death proves that such a write
  has ended. Other clients wait for a second and the app's start. To try: answer 504 and let it run, for as long as other writes finish.
- A wrong `state` goes unnoticed if the app keeps its data in a directory named like `tmp`, `cache` or `log`, or if writes also change
  something under `state`. `driftwell check` finds both. The alarm is the running primary's, so after a failover it returns with the next write.

## Security

## Overload

## Failovers and moves

## Cost of a request

## Placement and the main job

## Apps that are not supported yet

- **SQLite in WAL mode, opened anew for each request,** gets no use from readers, and LMDB needs `disposable: [lock.mdb]`
  ([tampering.md](tampering.md)). Next: let a reader make files that an experiment shows to be removed at start-up.

## Code and tests
