# A delete succeeded while an instance took writes

**How it showed.** An instance had stayed at sites that `sites` had given up. With those cut off, `delete` exited 0, and
a later write got 200. At 0b975d79 this needed `archive: none`, so the original steps were repeated with that.

**Found by.** An independent test of instances at 60fc4d91.

**Cause.** Without an archive no instance was asked to stop, and the command guessed their sites from the present spec.
With one, the directory stopped first, so after a power cut its instances could not restart to confirm anything.

**Fix.** A deletion stores that the directory is closed, stops every instance, stores that too, and stops the directory
last. The early refusal also counts the members in its rows.

**Tests.** `TestADeletionFailsWhileAnInstanceCanTakeWrites`,
`TestADeletionThatIsInterruptedMissesNoKeyAndCanBeFinished`.

**Cost.** Every unforced delete commits once in each instance. One without a quorum needs `--force`, as a plain service
does.
