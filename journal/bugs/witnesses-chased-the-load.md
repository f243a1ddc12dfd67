# Witnesses chased the load, and a founder that handed over never finished

**How it showed.** With 256 busy instances on 4 to 16 small machines, all equally near, leaders made 4,828 witnesses in four minutes, each because it
was "nearer to the primary". On 32 machines, one key got no answer for two minutes.

**Found by.** The first run of the markets on separate machines.

**Causes.** A voter was chosen by the least of the last 16 round trips. The churn came and went with the load, and few nodes limped, so presumably all 16 included a queue.
And a founder that limped handed over before it had finished. It then waited for the new leader's hints to reach its mirror, which for an instance they never do.

**Fix.** Voters are chosen by the least round trip of a minute or two. A founder of an instance does not wait for the hints.

**Tests.** `TestADistanceOutlastsASpellOfLoadAndFollowsALongerRoute`, `TestAFounderThatHandsOverStillFinishes`.
