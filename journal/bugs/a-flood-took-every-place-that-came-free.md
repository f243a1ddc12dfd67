# A flood took every place that came free

**How it showed.** One client sent 1,000 writes a second to an app that answers 160. Of another's 256, sent at 64 a second, 195 were refused.

**Found by.** A test in virtual time, written to show a known limit.

**Cause.** A gateway's window let a client pass only while it had under an eighth as many requests in progress as the flood. Beyond that it competed for each free place, and the flood came first.

**Fix.** A client with over half of the requests in progress must leave a quarter as many places free while others have any. Then 41 are refused.
Those are the primary's own refusals, which take no account of clients.

**Cost.** A busy client that is honest is refused before its neighbours, once the service is overloaded.

**Tests.** `TestOneClientsFloodLeavesABusyClientMostOfItsRequests`.
