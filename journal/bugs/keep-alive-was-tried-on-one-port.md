# `check` offered `keep_alive` for ports that it had not tried

**Found by** an independent test of a new user's first steps at 60fc4d91.

**Seen:** a client got another's response from a sidecar.

**Cause:** the probe dialled only the app's port.

**Fix:** each port is tried with its own samples, writes without a body included.

**Cost:** a port with no sample prevents the offer.

**Test:** `TestOnlyWhatWasShownIsPassedOrOffered`.
