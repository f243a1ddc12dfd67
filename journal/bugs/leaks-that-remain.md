# Leaks that remain

These are what earlier fixes have left. Each has a test that is expected to fail.

| Test | Why it is open |
|---|---|
| `TestADeletionInMidUpgradeRecordsThatTheServiceWasPrivate` | [The tombstone's field](a-deleted-service-came-back-public.md) belongs to cluster version 4, and older nodes do not keep it. |
| `TestACutOffSiteServesNothingOfAServiceThatHasBecomePrivate` | A cut-off site sees the same whether or not there was a deploy, and weak levels promise that it goes on serving. |
| `TestASecretThatTheAppEncodesIsMasked` | An app can use any encoding. |
| `TestAGatewayOutsideAServicesSitesTakesNoneOfItsRequests` | The client's bytes have left `sites` before the gateway can refuse them, and a refusal would cut off clients that 0.3.0 serves. |
| `TestATokenStaysRevokedThoughEveryDiskHasLostThat` | Nothing that is left differs from a cluster in which it was never revoked. |
| `TestARevokedMachineIsNotBelievedThoughNoOtherAnswers` | [No check by the command can tell](a-command-cannot-tell-a-revoked-machine-from-a-survivor.md). |
