# `status` called a service redundant that was not

**How it showed.** A backup had no room for a new release's image, and so could not take over. Or its node had moved to the primary's site.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** A deploy counted witnesses among the holders of its image. `status` counted members, at the sites where they had joined.

**Fix.** A deploy is refused if a copy that is up cannot fetch the image, and fewer than f+1 can. `status` counts present sites, and no copy that lacks its image. Either member is unfit, and is replaced.

**Cost.** Such a deploy fails until there is room.

**Tests.** `TestAServiceThatIsCalledRedundantCanFailOver`, `TestAGroupNoticesThatTwoOfItsVotersShareASite`, `TestACopyThatLacksItsImageIsNotRedundancy`.
