# A changed secret did not reach the app

**Found by.** An independent test at 168e7f81.

**How it showed.** An entry point replaced a placeholder in a file of the image. `secrets set` exited 0, but the leaked token went on working, and the new one did not.

**Cause.** The layer outlives every release of the same image, so the placeholder was gone.

**Fix.** If a container's settings change and its layer has files, private starts show which of those depend on the settings. One that only a start has written is replaced, and any other holds up the release.
See [the design](../what-a-deploy-keeps.md#new-settings).

**Cost.** One to four more private starts for such a release, in each instance too. A file that is made once with random bytes, such as a key, now holds up a change of settings, as it does a new image.

**Test.** `TestNewSettingsReachTheFilesIntoWhichAStartFillsThem`.
