# A new account inherited a closed one's data

**How it showed.** After `tenant delete acme` and `tenant create acme`, the new customer saw the old one's events, and
restored its service with the data and secrets.

**Found by.** An independent test of tenants at 60fc4d91.

**Cause.** Tombstones, events and archives know their owner only by name, and the name was given out again.

**Fix.** `tenant create` refuses a closed account's name while any service's record has it. `--reopen` is for the same
customer. An ID for each account would free the name, but needs a new format in the catalog and the archive.

**Tests.** `TestANewAccountInheritsNothingOfAClosedOne`.

**Cost.** Such a name cannot go to another customer. A cluster that has lost its catalog no longer knows which accounts
were closed.
