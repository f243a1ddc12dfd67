# A copy stayed unfit after room had been made for an image

**How it showed.** A deploy was refused for a backup's short disk, and room was made there, as the error advises. The service still counted as not redundant, so `nodes --wait` waited, a move to that site was refused, and the group began to replace the copy.

**Found by.** An independent test of the handling of short disks at 463cbf00.

**Cause.** [That fix](a-replicas-short-disk-blocked-every-new-image.md) kept the copy unfit for ten minutes, and only another deploy ended it sooner.

**Fix.** The member notes its free disk at the refusal. It is fit again once that is 64 MiB above both this figure and the images' reserve.

**Cost.** The room may be too little for the image. The next deploy is then refused too, and makes the copy unfit again.

**Test.** `TestACopyIsFitAgainOnceRoomHasBeenMadeForAnImage`.
