# A time just after a restore gave the state that it had undone

**How it showed.** Three of three forks, each to the moment at which a restore in place had returned, had the undone write. None warned.

**Found by.** An independent review of the archive's stamps and of the restore in place, before their release.

**Cause.** The successor's archiver saw that it had the name only at its next round or write, up to two seconds late.
Its `begin` record gave all earlier times to the replaced incarnation.

**Fix.** The member tells its archiver as soon as it hears of the takeover, and before it answers any request.

**Tests.** `TestAServiceIsRestoredInPlaceAcrossADeploy`.

**Cost.** None.
