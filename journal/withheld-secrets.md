# Secrets that no spec refers to any more

**The problem.** A secret is a variable in every container, unless the spec refers to it. So [a rollback gave a sidecar's secret to all](bugs/a-rollback-gave-a-secret-to-all.md).

**Options.** None was measured, since they differ only in what they mean.

| Option | Why not |
|---|---|
| Drop a secret with its last reference | A second rollback would be refused, and the cluster may have had the only copy. A .env file that still has it would also bring it back as a variable. |
| With `secrets:`, make no secret a variable | It breaks specs that mix both kinds. And the spec that a rollback brings back may have no such line. |
| Look for references in the history | It forgets after ten releases. |
| **Record the names in the release** | Chosen. The name stays until the secret is unset. |

**A wrong guess.** At first the record was to be final. But a secret may begin as a variable and get its references later, and a rollback would then take a password from an app that needs it.
So a release also records which secrets its containers had as variables, and a rollback or a restore to it gives those back. Releases that were superseded under 0.5.0 have no such record.
A rollback to one withholds the secret, and says so.
