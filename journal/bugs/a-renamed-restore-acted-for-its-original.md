# A copy that was restored to be looked at acted for its original

**How it showed.** After `restore --name`, a stranger read a deleted post, and both services ran the job that charges a
customer.

**Found by.** An independent test of a cluster under stress at 60fc4d91.

**Cause.** The copy kept all of the spec but its hosts, and the secrets.

**Fix.** While the original exists, the copy has a fork's defaults and flags. `--live`, or a spec that has the new name,
asks for more.

**Tests.** `TestARestoreShowsNothingAndBringsBackNoSecretUnasked`.

**Cost.** A script that renames a service needs `--live`.
