# An upload that was damaged in the spool was acknowledged

**How it showed.** One bit flipped in a node's file of a 16 MiB upload. The app saved other bytes than were sent, and the client got 200.

**Found by.** An independent test at 168e7f81.

**Cause.** The spool encrypted its files, and had no checksum. A file that was cut short even passed for the body's end.

**Fix.** Each block of 4 KiB has a CRC in memory, and a read gives no byte of a block that fails it. The app then sees a body that breaks off, as after a read error.

**Cost.** One CRC as a body is written and one as it is read, and 1 MiB of memory for each GiB. Not timed.

**Test.** `TestDamageToASpooledBodyIsAnError`.
