# A write was admitted with no room for its answer

**How it showed.** In a review. Writes that were running as the ledger filled could take an eighth more, and past that a retry got `answer-gone` at once.

**Cause.** An answer's size is not known until its write has run, and nothing was set aside for it.

**Fix.** The ledger saves every answer that it is given. The gate lets in only as many writes as would fit in `limits.ledger` and an eighth, if each had an answer of `limits.saved_answer` with the longest head. The rest wait, and one may always run.
A long poll or a streamed answer keeps its share until it ends, so a client that holds four times what is still free is refused with 503 `full`.

**Cost.** Availability. With the defaults, 8,600 writes can be in the app at once, long polls on write routes included, and about 1,000 when the ledger is nearly full. With a ledger of 16 MiB it is 16, and a few long polls
on write routes can then keep all other writes waiting. The cure is a lower `limits.saved_answer`, or to list the polls under `reads`.

**Tests.** `TestEveryWriteThatWasAdmittedHasRoomForItsAnswer`, `TestWritesThatArriveTogetherAreRefusedOrCanBeReplayed`, `TestAStrangersLongWritesLeaveOthersRoomForTheirAnswers`.
