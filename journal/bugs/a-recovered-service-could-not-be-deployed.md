# A recovered service could not be deployed

**How it showed.** By reading, and then against a real catalog. A release gave up a host, and another service took it. The first was then recovered from a copy that had missed that release. Its record could never be published again, so every deploy was refused, even one without that host.

**Found by.** Not recorded.

**Cause.** A primary publishes the release that it runs before it accepts another, and that claimed the host.

**Fix.** A release that is serving already is published without a host that has passed to another service. One that is pending still cannot claim it. A deploy that changes nothing says which host it lacks, and fails.

**Cost.** The service gets such a host back only with a further release, once it is free.

**Tests.** `TestAServiceThatIsRecoveredToAHostThatItGaveUpCanBeDeployed`.

**Review.** An independent review, by reading, found only that a change of secrets is refused too while the release names a host that another service has. A release that keeps the code, as that does, now claims no hosts (`TestSecretsCanBeChangedThoughAHostHasPassedToAnotherService`).
So it no longer needs the catalog before it begins, just as for a service without hosts.
Another review, by reading, found that this cannot give two services one host: the serving release's hosts stay claimed in the same record.
