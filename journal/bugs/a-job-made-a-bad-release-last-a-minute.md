# A job made a bad release last for a minute

**How it showed.** In the scenario `storm-migrations` (seed 707276), no write was saved for 62 s. A release that exits as it starts was being deployed with `--skip-rehearsal`. Without a sidecar such a release fails within seconds.

**Found by.** The black-box check, in a scenario by somebody who wrote none of the product.

**Cause.** An app with sidecars is started again until `limits.start_timeout`, because its database may still be recovering. That held even if the only sidecar was a job, which had ended before the app began.

**Fix.** Containers are started again singly only if some sidecar does not have `run: once`, or follows the app. With a database, a bad release that is not rehearsed still takes the whole timeout.

The first fix overlooked a job with `after_app`, which may call the app too soon. Its first failure then ended the whole start: `TestAJobThatFollowsTheAppIsStartedAgain`.

**Tests.** `TestAnAppThatExitsAfterNothingButJobsIsNotStartedAgain`, which fails without the fix, and the scenario.
