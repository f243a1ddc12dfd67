# Converting a Compose file dropped workers, `init` and parts of health checks

**How it showed.** A worker from the web server's image was left out. With `init: true`, zombies piled up, and no note said why.

**Found by.** A trial of real apps.

**Cause.** The converter took an image's `EXPOSE` to mean that every container from it listens. It also had a list of keys that it thought meaningless, and `init` was on it.

**Fix.** It believes `EXPOSE` only of a container that others address, or that runs the image as it is. Keys that it leaves out are named, and a spec has [the missing settings](../compose.md).

**Tests.** `TestComposeFilesBecomeSpecs`, `TestInitFromComposeRefusesByNameWhatAContainerNeeds`.
