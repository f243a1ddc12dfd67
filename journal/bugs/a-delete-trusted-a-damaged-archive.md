# A delete trusted a damaged archive

**Found by.** An independent review of the fixes to `delete`.

**How it showed.** With one byte of the base changed, `delete` erased every copy and said that `restore --at now` would bring the service back. That restore failed.

**Cause.** The primary only listed the objects that a restore needs.

**Fix.** It reads them, and stores a new base if one is damaged. The reading outlasts the call that began it, and a repeat within five minutes reads only new objects.
An instance only looks for its image, which its service reads.

**Test.** `TestADamagedObjectIsReplacedBeforeADeletion`, `TestABaseIsReadOnceHoweverManyCallsThatTakes`.

**Cost.** A deletion downloads as much as a restore does. If that takes over ten minutes, the command is refused, and a repeat goes on from there.
