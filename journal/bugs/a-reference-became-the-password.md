# A reference to a secret became the password, as text

**How it showed.** A spec had `${secret:ADMIN}` in a scheduled job's `command`, or in `env` with no `secrets:` line. The deploy said nothing, and the password was that very text.

**Found by.** An independent test at 168e7f81.

**Cause.** References were replaced in three keys, and only with `secrets:`. Nothing looked at the rest.

**Fix.** `ParseNew` looks at every value of the YAML, and refuses a reference that would not be replaced, or that does not end. So a key that is added later is covered too.
Jobs were not given references of their own. A running spec that has one would then have taken that secret from its other containers, as soon as its node was upgraded.

**Cost.** A spec that needs the text `${secret:` itself must have it in a secret's value, or in a file that `files` names.

**Test.** `TestAReferenceThatWouldStayAsTextIsRefused`.
