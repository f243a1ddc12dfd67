# Load passed for sickness

**Found by** a review, by reading.

**Cause.** Any status from 400 up counted as a failure of `health`, and so did a response that took over 5 s, if the next came sooner or no request was running. So an app was restarted if it shed load with 503, limited rates with 429,
computed for a minute on its one thread, or was put into maintenance by the command that the restart then killed. One whose `health` had come to need a login would never have counted as healthy again.
Also, a `health` that changes a file, as by making a session, did so every 15 s, and each such commit put off the app's sleep.

**Fix.** A 4xx is no failure. A 5xx does not count while the app has requests and has lately served one. No response, now within 30 s, does not count while it has requests or connections, or uses the processor.
Nothing counts while a command or a job runs. An app without clients is asked at doubling intervals if files have changed since it was last asked, or that took over 250 ms.

**Cost.** An app that spins, or that fails `health` and serves a steady load, is not restarted for sickness. A request that it leaves hanging still restarts it.

**Tests.** `TestOnlyASickAppIsRestarted`, `TestAHealthThatWritesLetsAnIdleAppRest`.
