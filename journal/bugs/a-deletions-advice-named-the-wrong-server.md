# A deletion's advice named the wrong server

**How it showed.** For a service with its own store, `delete` advised a restore and an erasure with `--from`, but with
no `--endpoint` or `--secrets`. By reading, those commands would look for the bucket at the default server.

**Found by.** An independent test of restores at 9f3baf04.

**Cause.** The node told the command only the bucket.

**Fix.** It tells the endpoint too, and the advice mentions the credentials.

**Cost.** None.

**Test.** `TestADeletionsAdviceNamesTheServerOfAServicesOwnStore`.
