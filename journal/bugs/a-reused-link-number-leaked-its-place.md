# A reused link number leaked its place

**Found by** reading the trunk for what a faulty `driftwell proxy` could send.

A client opened a link, closed it, and opened another with the same number. When the first handler returned, it made the trunk forget the second link.
Nothing interrupted that one when the trunk ended, so its goroutine, its place and the admin call stayed until the node restarted.

The trunk now forgets a link only if it is the one that it knows by that number. `TestATrunksEndInterruptsALinkThatHasAnEarlierOnesNumber` covers it.
