# A new key waited a minute for a site that had just been lost

**How it showed.** A key was first used as the nearest site lost power. It answered after 61 s.

**Found by.** A run of faults on instances.

**Cause.** A copy is replaced only after a minute, even one that has received nothing.

**Fix.** A group that is still being made gives up such a copy after three seconds. That holds for a first deploy too.

**Tests.** `TestAKeyThatIsMadeAsASiteIsLostDoesNotWaitForThatSite`.

**Cost.** The copy of a large import begins again elsewhere if its node is away for three seconds.
