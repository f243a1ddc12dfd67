# Leaks that remain

These are what earlier fixes have left. Each had a test that was expected to fail, and is now [a stated limit](../stated-limits.md).

| Test | Why it is open |
|---|---|
| `TestASecretThatTheAppEncodesIsMasked` | An app can use any encoding. |
| `TestATokenStaysRevokedThoughEveryDiskHasLostThat` | Nothing that is left differs from a cluster in which it was never revoked. |

A site that has missed `private: true` was listed here, and is now [a stated limit](../../docs/reference/connections.md#tcp-ports). It sees the same whether or not there was a deploy, and weak levels promise that it goes on serving.
A lease on weak reads would end that, and break that promise in every long partition. `TestACutOffSiteServesOnlyOldWeakReadsOfAServiceThatHasBecomePrivate` asserts what it serves, and
`TestADeployNamesTheNodesThatMayStillServeThePublic` that the deploy says which nodes those are.
