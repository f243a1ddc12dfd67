# A cut interrupted the app's calls

**How it showed.** A request ran `python3 -c 'print(40 MB)' | cat > file`, which exited 0 and saved 9 to 32 MB. `recv` with a timeout failed with `EINTR` beside a process that appended to a log.
The first write to a file of the image with 200 MiB never ended.

**Found by.** Two independent tests at 168e7f81.

**Cause.** A cut that found no pause in the app's writes froze its container. The freezer works as a signal does, so a blocked call falls short or fails.
The overlay drops a copy-up that is interrupted and begins again, and the copy's own bytes caused the next freeze.

**Fix.** The cut now [stills the app](../stilling.md): changes wait for answers of the mount's. That page has the costs.

**Left.** [Ceaseless stores through `mmap`](../stilling.md#what-still-needs-the-freezer) still need the freezer.

**Tests.** `TestBlockingCallsEndUnderConstantCutsAsOnAPlainDirectory` has eight ways to change files, in `state` and in a layer, with and without the write log. Without the fix all sixteen cases fail, as does
`TestALargeFileOfTheImageIsCopiedUpOnceUnderConstantCuts`.
