# A failed upload deleted the last backup

**How it showed.** A proxy answered the request that begins an upload with a page of its own. The command failed, and the object that had been there was gone. It was seen only with the tests' store.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** The S3 library went on with an empty upload ID, and the store took its request to abort for one to delete the object.

**Fix.** Driftwell takes the steps of the upload itself, and stops if it gets no ID. **Cost.** None.

**Tests.** `TestAnUploadThatNeverBeganSparesTheLastBackup`.

**Review.** An independent review read the steps of the upload, and found nothing.
