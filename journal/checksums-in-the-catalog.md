# Checksums in the catalog

**Problem.** etcd has no checksum for the values in its database, so [one member's damage was believed](bugs/one-bit-in-the-catalog-stopped-a-service.md).

| Option | Why not, or why |
|---|---|
| etcd's own comparison of hashes | It runs at a start or on a timer, so a node can read the damage first. Its alarm stops writes at all members. Not tried |
| Members add and remove a checksum | During an upgrade, two members would show different bytes, and a node compares bytes to settle a write that is in doubt |
| **Nodes write a checksum as each record's last member** | 0.5.0 passes over it, and drops it if it rewrites the record. A write that presumes the other form fails its condition, and reads first |

The checksum covers the key too. A node checks every reply in one place, and leaves a member for 30 s if it shows damage.

That alone is not enough. Each member tests a transaction's conditions against its own values, so a damaged one drifts away, and a node that never reads the damaged key would follow it.
So each member reads all its records every 10 s, or less often if they are many, and stops at the first damage. It refuses a write whose checksum is wrong, since that would stop all members.

## Values that are no records

- The cluster's version is a bare number to 0.5.0. From version 6 on it counts only beside a key that has that number in its name.
- The seal has one of two values.
- A revocation is signed.
- A claim of a host is believed only if a record bears it out. A damaged invitation, or list of vacancies that were heard, matches nothing.

## What is left

A record that 0.5.0 wrote has no checksum until it next changes. To add one unasked could bless a damaged member's copy, and spread it. Nothing covers etcd's own revisions and indexes.
