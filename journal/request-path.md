# The CPU of a small request

**Problem.** HTTP and scheduling were more than half of a node's CPU at the main job's peak, and [the profile is flat](cost.md).

## The shortcut

Plain HTTP/1.1 requests are served from inside the read in which net/http's server waits (`node/port/shortcut.go`).
In `BenchmarkHop` that took a gateway from 359-376 µs a read to 303-331.
