# A write is blamed for a stranger's lock

This one is open.

**How it shows.** A stranger's `GET` holds a lock in the app, and a customer's write waits for it until its deadline. The app is restarted. After a second time the customer's writes to that path get 503 for five minutes.

**Why it stays.** The primary sees the same bytes at the same times if the `GET` is a long poll and the write hangs by itself. The lock may be in the app's memory, and the stranger may have hung up long before.
To excuse a write while another client's read is unanswered would let anybody with two addresses have the app restarted without limit, and would end the bar in every service that has long polls. To blame the read would bar an innocent poller instead.
The bar is a refusal that changes nothing, and the write that it refuses would have had the app restarted again.

**Test.** Expected to fail: `TestAWriteThatWaitsForAStrangersGetIsNotBlamed`.
