# Random keys that recur were sent uncompressed

**How it showed.** A file of 4 MiB that lists 1,000 random keys of 32 bytes again and again, as an index of hashes does, took 4.1 MB to send. With compression it takes 0.9.

**Found by.** A review, before any release had it.

**Cause.** A part was spared compression if all values of bytes were about equally frequent in it, on the guess that the delta had found any repeats. It leaves short ones within a part to the compressor.

**Fix.** Such a part is also sampled for words that recur (`hasRepeats` in `state/patch/part.go`), and is compressed if over 1% do.

**Cost.** 62 µs for each MiB of random bytes, beside 54 for counting them. Compressing them took 540.

**Tests.** `TestRandomKeysThatRecurAreCompressed`.
