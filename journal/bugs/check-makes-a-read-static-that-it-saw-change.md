# `check --write` makes a read `static` that it has seen change

**How it showed.** An app serves `/settings.json` from its image until a user saves their own. The spec has `consistency: linearizable` and `reads: [GET /]`.
The samples are `POST /save` and `GET /settings.json`, both with `Authorization: Bearer ada`. `check --strict --write` used that very read to see each write, exited 0, and made it `static`.
After the deploy, Ada saved her settings and was served the image's. The same happens with no login if the last sample write undoes the first, as `POST /reset` does.

**Found by.** An independent test of `check` at 6258d9af.

**Cause.** `get` (internal/appcheck/static.go) drops a sample's headers, so a user with a token is compared as a second stranger. `isFixed` (static.go) does not ask `covered` whether a sample read of that path changed, as `tryStated` does.

**Fix.** A path is not offered if a sample read of it ever changed. It is asked for with each sample's headers, before the writes and after each. A route that the spec already calls static is now compared after each write too.

**Cost.** More requests in each trial. A file that some sample's header changes, as `Accept-Encoding` may, is no longer offered.

**Test.** `TestAFileThatAUserCanReplaceIsNotOfferedAsStatic`.
