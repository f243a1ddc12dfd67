# `logs` showed both halves of a short secret

**How it showed.** Another process's output cut a secret of twelve bytes in two, and neither half was masked.

**Found by.** A review of the first fix for secrets that are cut.

**Cause.** Only pieces of eight bytes were masked, since shorter ones are often ordinary words.

**Fix.** Five bytes are enough if they mix letters with digits or cases. And once a stream has had three bytes of a beginning, the rest is masked when it next appears.

**What remains.** A short beginning leaves before anything shows that it is one, and its rest may come hours later. The pipe does not say where one write ends or who made it.
A socket would, but cannot be opened as `/dev/stdout`. A pipe of packets would cost the node a read for each write. That is now [a stated limit](../stated-limits.md): `TestOnlyTheRestOfACutSecretIsMaskedIfItBeginsAsAWord`.

**Cost.** One more pass over each line, and now and then an innocent piece of text is masked.

**Test.** `TestAShortSecretThatAnotherProcessCutsInTwoIsMasked`.
