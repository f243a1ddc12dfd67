# Pages at other origins could not read most refusals

**How it showed.** In an overload, 7,600 of 7,956 refusals lacked `Access-Control-Allow-Origin`, so a page saw network errors.

**Found by.** An independent test of HTTP at 60fc4d91.

**Cause.** The shortcut for cheap refusals, and the path for requests that reach no service or instance, both skipped those headers.

**Fix.** The shortcut leaves such requests to the handler, and both of its paths use `problem.forOrigin`.

**Tests.** `TestOnlyWhatAThrottleHasNoRoomForIsRefusedBelowTheServer`, `TestAPageAtAnotherOriginCanReadThatNoInstanceWasReached`.

**Cost.** A refusal for another origin takes the handler's time. That was not measured.
