# A stale mirror misplaced a member

**How it showed.** A backup's node was restarted at the primary's site, and the primary's mirror had not heard. Both copies stayed at that one site. Another such primary recorded a member at the site that it had left.

**Found by.** A reviewer of the fix for [a node's new site](a-member-stayed-at-the-site-that-its-node-had-left.md).

**Cause.** A leader knew where its members were only from its mirror.

**Fix.** It goes by what each member says, when it asks them every five seconds, and asks at once when the mirror disagrees with the group.

**Cost.** A member that does not answer, or runs 5eba9b2, is still placed by the mirror. So is a node that is not a member, until it is one.

**Tests.** `TestAStaleMirrorHidesNoTwoMembersAtOneSite`, `TestAStaleMirrorTakesNoMemberBackToItsFormerSite`.

**Review.** An independent review, by reading, found only that a stale mirror is believed again while the member itself does not answer.
