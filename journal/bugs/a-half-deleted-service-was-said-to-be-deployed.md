# A service that was half deleted was said to be deployed

**How it showed.** A `delete` had stopped the group, and then could not reach the catalog. A deploy of the same spec succeeded, though every request was refused. One of another spec never ended.

**Found by.** Not recorded.

**Cause.** The leader went by the release history alone, and waited for a commit, of which there is none after the tombstone.

**Fix.** It refuses both, and says to delete again. A change to the history that is under way ends with the tombstone too.

**Cost.** None.

**Tests.** `TestAServiceThatIsHalfDeletedIsNotSaidToBeDeployed`. The deploy that is under way has no test.

**Review.** An independent review deleted a service at 90 random moments of a deploy or a move. Each command ended, no write was taken after the tombstone, and no member stayed.
