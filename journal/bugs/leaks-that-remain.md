# Leaks that remain

These are what earlier fixes have left. Each has a test that is expected to fail.

| Test | Why it is open |
|---|---|
| `TestACutOffSiteServesNothingOfAServiceThatHasBecomePrivate` | A cut-off site sees the same whether or not there was a deploy, and weak levels promise that it goes on serving. |
| `TestASecretThatTheAppEncodesIsMasked` | An app can use any encoding. |
| `TestAGatewayOutsideAServicesSitesTakesNoneOfItsRequests` | [Its disk now keeps nothing readable](a-gateway-abroad-kept-bodies-on-its-disk.md). A refusal at such a gateway was built, and passed this test. It was dropped: the client's bytes have left `sites` before the gateway can refuse them, and it cuts off clients that 0.3.0 serves, as `TestNoDetourLeavesAServicesSites` then showed. |
| `TestATokenStaysRevokedThoughEveryDiskHasLostThat` | Nothing that is left differs from a cluster in which it was never revoked. |
