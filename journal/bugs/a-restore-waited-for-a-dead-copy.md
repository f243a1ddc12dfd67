# A restore waited a minute for a copy at a site that had just been lost

**How it showed.** The node that was receiving a restored service's first copy lost power. The service took no writes
for a minute.

**Found by.** An independent test of the archive at 60fc4d91.

**Cause.** A copy counted as lost only after a minute, even one that held nothing yet.

**Fix.** While a deployed service is down for want of copies, an unfinished copy at a node without a vote is given up
after three seconds.

**Tests.** `TestAServiceThatIsDownCopiesWhereItCanSoonest`.

**Cost.** A brief outage can make such a copy begin again elsewhere.
