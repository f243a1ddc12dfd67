# Responses that leave with prompt cuts

**Problem.** At 1,200 writes a second, a write waited 8 to 10 ms beyond the network at the median, against 0.8 for the bare app. About a third of that was
the wait for a quiet cut: for the gate's turn, for the other writes to finish, for the flusher and for `health`. A prompt cut needs none of these,
but [no reader can be shown one](write-log.md#the-stalls), so responses that left with one made reads wait.

**The choice.** A prompt cut releases its responses. With live readers it does so only if a usual cut was sealed within a few milliseconds after it.
A commit takes a round trip, so by then that is a known fact.
