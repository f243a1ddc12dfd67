# A failed release erased an instance's files in silence

**How it showed.** A release failed on an instance's data. A plain service went on untouched, but the instance was
restarted, lost its files outside `state`, and the command did not say so. Also, a command that changed nothing repeated
the last one's warnings.

**Found by.** The seeded comparison of an instance with a plain service.

**Cause.** The rehearsal on the service's own empty state stood in for each instance's. The sweep dropped the text of a
failure.

**Fix.** An instance that is awake rehearses. The command passes on each failure, and only its own warnings.

**Tests.** `TestAnInstanceFaresAsAPlainServiceDoes`.

**Cost.** One more start of the app for each instance that is awake.
