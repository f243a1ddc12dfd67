# `check` blamed an app for a job that ended between two looks

**How it showed.** On a very busy machine, `check` once said that an app answers before it writes. A test app whose job ends just before a given read shows that every time, and two more false verdicts.

**Found by.** Not recorded.

| Cause | Fix |
|---|---|
| The job ended after the files had been taken, and before the app was asked. | The files are taken again once the app has answered. If those hold its answer, and the write had changed some file in time, it is blamed only if that happens again. It gets three more rounds, each sent a second later. |
| It ended before the live reader was asked, and so changed the status of an answer. That passed for a cache. | A live reader may agree with the app's answer from before its own, or from after. |
| It ended, and left a read as it had been before any write. After `kill -9` that passed for lost data. | Not if the running app answers so too. |

**Cost.** A write that is late only once, and only by the moment that it takes to ask the app, gets a note and no failure. A trial takes three rounds longer then.

**Tests.** `TestAJobThatEndsBetweenTwoLooksIsNoFlaw`. That a write which is always so late is still found: `TestEachFlawIsFoundAndNoOther/late-until-read`.

**Review.** An independent review read this for an unsound app that now passes. It must be late in only one of four or more tries, and then by less than the time of a read, so the samples could as well have missed it before. The note stays in the report.
