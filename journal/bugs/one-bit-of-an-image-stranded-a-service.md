# One bit of an image stranded a service

**How it showed.** At f = 0, a bit flipped in the packed image. The service never started again, and could not be deployed, exported or recovered.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** One checksum covered the pack and the unpacked files, and an image that could not be repaired was erased whole.

**Fix.** The unpacked files have a checksum of their own. If no node can send the image, the app runs on them, and the next deploy puts a new pack beside them. A pack is not erased when its repair fails.

**Cost.** One more small file in each image's directory.

**Tests.** `TestAServiceOutlivesOneBitOfItsImage`, `TestAnImageWhosePackIsDamagedRunsAndIsMendedInPlace`.

**Review.** An independent review damaged both halves, and the service could be neither exported nor deployed. Nor did a deploy of the same image mend a pack, since it sent nothing.
The only copy at f = 0 now opens without its image, `status` warns, and a deploy then sends the image. That costs a deploy of an unchanged image one status (`TestDeployingAnImageAgainMendsIt`).
