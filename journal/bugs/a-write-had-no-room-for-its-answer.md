# A write was admitted with no room for its answer

**How it showed.** In a review. Writes that were running as the ledger filled could take an eighth more, and past that a retry got `answer-gone` at once.

**Found by.** A reviewer.

**Cause.** An answer's size is not known until its write has run, and nothing was set aside for it.

**Fix.** The ledger saves every answer that it is given. The gate lets in only as many writes as would fit in `limits.ledger` and an eighth, if each had an answer of `limits.saved_answer` with the longest head. The rest wait, and one may always run.
A long poll or a streamed answer keeps its share until it ends, so a client that holds four times what is still free is refused with 503 `full`.

**Cost.** Availability. With the defaults, 8,600 writes can be in the app at once, long polls on write routes included, and about 1,000 when the ledger is nearly full. With a ledger of 16 MiB it is 16.

**Review.** An independent review found that 16 long polls then kept all other writes waiting, though the ledger was empty, and so also the write that they were waiting for (`TestLongPollsDoNotKeepWritesFromASmallLedger`).
No limit on polls, a tight bound on the ledger, and room for every answer cannot all be had. The bound gave way: while a write is set aside or has run for 2 s, any ledger has room for 1 GiB of answers,
as the default one has when it is nearly full. That is 963 writes by default. A small ledger can so go up to 1 GiB over its budget until those answers expire, if they really are that large. The disk's own guards still apply.

A second review found that this let a tenant, or strangers at its service, pass its terms, and that a backup of that time could then not be restored (`TestLongWritesCannotTakeALedgerPastTwiceItsDisk`).
Writes that waited at the gate also went on past that gigabyte. The room now shrinks as the ledger fills, and ends where the ledger would be twice `resources.disk` or its budget, whichever is more.
So a service with a disk of 16 MiB has room for 30 long polls on write routes, and needs a larger disk or a lower `limits.saved_answer` for more.
A third review read that bound against what a restore accepts, and found that they agree.

**Tests.** `TestEveryWriteThatWasAdmittedHasRoomForItsAnswer`, `TestWritesThatArriveTogetherAreRefusedOrCanBeReplayed`, `TestAStrangersLongWritesLeaveOthersRoomForTheirAnswers`.
