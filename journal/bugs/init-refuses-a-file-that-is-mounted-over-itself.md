# `init --compose` refuses a file that is mounted read-only over itself

**How it showed.** One service has `./data:/data` and `./data/config.json:/data/config.json:ro`, which is the usual way to protect its settings. The command says that the file "shows what web writes under /data", and writes no spec.
No container can write that file. 60fc4d91 converts it, and its spec works.

**Found by.** An independent test of Compose files at 6258d9af.

**Cause.** `refuseFrozenCopy` (internal/compose/overlaps.go) excuses state that is mounted inside a copy, by `copied.leadsTo(m)`, but not a copy that covers its own original. `.json` is not among `handWrittenEndings`.

**Fix.** One function, `canWrite`, says whether a container can change a source, and allows for a read-only mount over it. That also converts a directory that is protected so.

**Test.** `TestAMountIsJudgedByWhoCanWriteItsSource`.
