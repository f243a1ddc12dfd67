# An instance issues tokens that are later refused

**How it showed.** An instance's backup was restored as an ordinary service. A client's earlier token then got 400 `forged-token`.

**Found by.** An independent test of instances at 60fc4d91.

**Cause.** `writeSession` sets no cookie for an instance, but still signs a token for the header.

**Still open.** To try: send the blank token, and run the scenario `instances` with that.

**Tests.** `TestAnInstanceIssuesNoToken`, which is expected to fail.
