# On older kernels, a killed call failed the next cut

**How it showed.** On Linux 6.1 and 6.12, a cut after a kill failed with "the kernel refused the flusher: interrupted system call". That restarts the app.

**Found by.** The first run of the test below on those kernels.

**Cause.** By reading: when the kernel withdraws a killed thread's request to set a file's times, it keeps `EINTR` for that file's next `fsync`.

**Fix.** The flusher syncs again. The cut compares the times afterwards, so none is lost. It costs nothing.

**Test.** `TestACopyHasWhatTheAppReadsWhateverCallIsKilledOrRefused`, in `make stock-kernels`.
