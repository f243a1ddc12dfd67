# A clock that had been years ahead shut a node out

**How it showed.** Certificates that were issued by hand last ten years, so they are valid, and due, by a clock that is two years ahead. A signer with such a clock renewed its own. Once the clock was put right, the new one
was not valid for another year, and the node could neither connect nor renew. If all clocks had been ahead, that was the whole cluster.

**Found by.** Not recorded.

**Cause.** A certificate was valid from a year before its signer's time.

**Fix.** What a signer issues is valid from when the authority's own certificate is. The time of issue, by which renewals go, is in the subject's serial number.

A node also asked only its nearest signer, so one with a wrong clock kept it from renewing until it expired. It now draws one at each try.

**Cost.** A new form of certificate, which is issued only once every node is upgraded. One that a fast clock has issued lasts as much longer.

**Tests.** `TestARenewalByAClockThatWasAheadIsValidOnceThatIsPutRight`, `TestASignerWhoseClockIsWrongIsNotAskedForEveryRenewal`.

**Review.** An independent review read it for members of the catalog that still run 5eba9b2, which the upgrade does not wait for. They take the new form to be older than it is, and only renew too often.
