# A restore under another name turned writes into reads

**How it showed.** A spec had `reads: [GET /]` and `writes: [GET shop/w]`. After `restore --name store`, one key sent to three gateways ran three times.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** The command changed the name and dropped the hosts, but kept the patterns that named them, which then matched nothing.

**Fix.** It refuses such a spec, and asks for `--spec`. What a route for one of several old hosts should become is for the owner to say.

**Test.** `TestARestoreUnderAnotherNameLosesNoRoute`.

**Review.** After such a restore, a sidecar cannot look up the app by the old name. That may be in an image or in the state, where no command can find it, so the documents now say what to do.
