# A tenant's secrets or image took the node's heap

**How it showed.** One MiB of secrets with short lines kept hundreds of MiB in the node for each container. A pack of a few KiB whose user was in a million groups kept tens of MiB for as long as it was stored.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** The masker of logs was a `strings.Replacer`, which can take 2 KiB for each line. An image's list of groups had no bound.

**Fix.** The masker searches a sorted list of the lines, so every line is still masked. An image's user may be in 1,024 groups.

**Cost.** Masking does a binary search for each byte that an app with secrets prints. That was not timed.

**Tests.** `TestMaskingSecretsTakesLittleOfTheNodesMemory`, `TestEveryLineOfEverySecretIsMasked`, `TestAnImageKeepsLittleOfTheNodesMemory`.

**Review.** An independent review found that an app could steer the search. With secrets that nearly match, one line took a second of the node's CPU, and a container does not end until its output is read.
Each secret now knows which others begin it, so one search is enough (`TestMaskingSecretsTakesLittleOfTheNodesTime`, `TestTheLongestSecretIsFound`).
