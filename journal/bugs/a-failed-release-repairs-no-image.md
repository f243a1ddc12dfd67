# One node's damaged image keeps a stopped service from starting

**Open. Found by** an independent test of the operator's tools at 0b975d79.

**Seen:** each `start` and `deploy` exited 1 and blamed the app, and clients got 503, in two runs of two.

1. Deploy a service, and run `stop`.
2. Overwrite six bytes of the app's program in `images/*/root` at the primary's node. Its pack, and the other nodes' images, stay sound.
3. Run `start` five times over a minute, and then the same `deploy`.

If the service is left running, it goes on serving, but each `secrets set` fails, and so does each deploy of a changed spec with that image.
If its app is killed instead, the image is repaired, and `stop` and `start` then succeed.

**Cause:** `Leader.supervise` checks the image after three failures of one primary's app. A rehearsal or a trial start ends at its first failure, and nothing calls `CheckImage` for those.
A deploy finds the image marked as verified, and does not unpack it again. By reading, a move or a restart of the node helps.

**To try:** check the image before a release is failed, and try again if it was damaged. There is no test yet.
