# A reinstalled machine became a site of its own

**How it showed.** A machine that shared a rack with another lost its disk, and `cluster create` brought it back at a new site. Seven of eight new services then had two votes in that rack.

**Found by.** An independent test at 168e7f81.

**Cause.** A new machine's site defaulted to its name, also where the cluster knew the node.

**Fix.** A known node joins at the site in its record, and a `--site` that differs is refused.

**Cost.** None. Its `--location` and `--capacity` are still lost with its disk.

**Test.** `TestAMachineWithAnEmptyDiskReturnsToItsSite`.
