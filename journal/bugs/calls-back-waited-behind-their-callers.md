# Calls back waited behind the writes that caused them

**How it showed.** A write at one service called a second, which posted a hook to the first and then answered. Both apps were threaded and nearly idle.
Eight clients got 15 writes a second. 48 got 6, with a median of 5.7 s and waits of up to 19 s. Of their writes, 27 got 503, and 21 were left half done because an inner call was refused.
With the hook sent to a third service, the same 48 got 76 a second, each within 0.9 s. An earlier run had waits of 13 s.

**Found by.** An independent test of calls between services at 73141ac5.

**Cause.** By reading: the outer writes take all the places under the limit on running writes, which begins at 32. Their hooks join the queue behind further outer writes,
and those take the places that come free. A write that waits for another service's reply counts as running until it is unusually long.

**Tried.** Writes from other services took the lane that admission keeps for clients with many polls. The test below passed, and in one run on real processes
the 48 clients got 104 writes a second, each within 0.5 s. It was not kept. It can double the writes that an app may be given at once, and shares that lane with the
clients that it is meant to hold back. It has not been through the tests of overload.

**Test.** `TestACallBackDoesNotQueueBehindTheWritesThatWaitForIt`. Calls back from other services now go beyond the limit, one for each request inside. `TestACallBackFromOutsideDoesNotQueueBehindTheWritesThatWaitForIt` is an expected failure.
