# A planned stop killed the app, and sleep killed its jobs

**How it showed.** Mosquitto lost its retained messages at a move and at sleep, with no fault. A job that changed no file was killed when its service fell asleep.

**Found by.** A trial of real apps.

**Cause.** The default stop was SIGKILL, `STOPSIGNAL` was ignored, and only requests and changed files kept a service awake.

**Fix and tests.** See [Stopping an app](../stopping.md).
