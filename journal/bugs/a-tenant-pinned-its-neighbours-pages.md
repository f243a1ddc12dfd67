# A tenant got its neighbour killed by pinning pages

**How it showed.** Two tenants ran one image. One read 64 MiB of it, the other passed those to `sendfile` and never read them back, and the first was killed as it took 80 of its 128 MiB.

**Found by.** An attack on tenants' shares, before 5eba9b2.

**Cause.** A cached page is charged to whoever read it first. `sendfile`, `splice` and `vmsplice` put the page itself in a pipe or a socket, where the kernel cannot drop it.

**Fix.** A tenant is denied `splice`, `vmsplice`, `tee`, `SO_ZEROCOPY` and the locking of files' pages. nginx cannot do without `sendfile`, so seccomp hands that call to a process which copies.
- It is not the node, whose threads must not wait for its own mounts. It starts at the first call, in the tenant's control group, and if it dies the app is stopped.
- It is not frozen with the app, which cannot stop while it waits for an answer. So it writes only to sockets, and gives up its wait for one as soon as a signal or a freeze wants the caller.
- The filter is a second one, made by hand. Libseccomp before 2.6 lacks the flag without which a signal repeats a call that has sent its bytes.

**Cost.** On a busy machine, a tenant's first `sendfile` took 56 ms. Later ones took 250 µs for 4 KiB and 1.4 ms for 1 MiB, where the kernel's took 3 µs and 0.4 ms. The process held 6 MiB in the tests' program.
A program with no fallback for `splice`, or for `sendfile` to a file or a pipe, fails as a tenant. A closed socket gives `EPIPE` without `SIGPIPE`.

**Tests.** `TestATenantCannotPinItsNeighboursPages` and the others in `internal/container/copier_test.go`; with Debian's nginx, `TestATenantsNginxSendsItsFiles`, which needs the tag `examples`.

**Review.** An independent review ran the file copies of Java 17, Node, Python, PHP, libstdc++ and `cp` under these filters, and sent files from Java, Python and C, the last two under a stream of signals. Every byte was right.
With 500 threads waiting in `sendfile`, a freeze took up to 50 ms, and up to 0.8 s for an app with a tenth of a CPU.
The review found that [a signal could repeat a call on older kernels](a-signal-could-make-sendfile-send-bytes-twice.md). By reading, it found no way from the copying process to what is not the tenant's. The four attacks in the test succeed without the filters.
