# A reader showed half of a `GET` that wrote and sent events

**How it showed.** Past `limits.request_timeout`, snapshots were made of a state in which such a request was half done.

**Found by.** A review of the fix for long streamed writes.

**Cause.** It was taken for a subscription.

**Fix.** If the service has readers, its cuts are hidden for five minutes, which is as long as any write may take. To hide them for ever would leave a backup no quiet cut beside one `EventSource`.

No fix is known for reads at the primary of an app that takes no lock. They would have to wait until no write runs, which in a busy service is never. A reader that has been shown nothing for long sends its reads there.

**Tried.** We built both cures. Each made its expected failure pass, and neither was kept.

- Hiding cuts for as long as the stream lasts left snapshots nothing to show, and failed `TestNoReaderIsShownHalfOfAGetThatSendsEventsPastItsTimeout`.
- Holding the primary's reads while a long write runs let one stranger stop them all, and failed `TestAStrangersLongPollsCostOnlyThatClient`.

**Cost.** Beside a subscription on a write route, weak reads can be five minutes old, and a backup may find no quiet cut.

**Tests.** `TestNoReaderIsShownHalfOfAGetThatSendsEventsPastItsTimeout`. Two expected failures show the rest: `TestNoReaderIsShownHalfOfAGetThatSendsEventsForLongerThanAnyWrite` and `TestAReadAtThePrimaryShowsNoHalfOfAWriteThatTakesNoLock`.

**Later.** Cuts are now [hidden for as long as the work lasts](../hiding-work.md), on ports and WebSockets too.
