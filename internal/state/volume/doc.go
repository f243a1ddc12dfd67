// Package volume keeps a service's files, by version, on one node's disk.
//
// A version is an immutable tree in memory: inodes, directory entries, and for
// every block its checksum and its slot in the volume's one block file. Versions
// share all that they have in common, so making, pinning and comparing them
// costs in proportion to what differs. A [View] is a version with a private,
// writable layer. The primary's view, the head, seals that layer into a [Cut];
// a backup makes the same version with a [Builder]. Either is tentative until
// [Volume.Commit], and [Volume.Rollback] forgets it.
//
// # Promises
//
// Only committed bytes reach the checkpoint, and a checkpoint is atomic (I4). A
// slot is never overwritten while any version still refers to it, the last
// checkpoint included. [Volume.Checkpoint] syncs the new blocks where they lie
// and then journals the change to the tree, with the caller's mark, in the index
// file. After a crash, [Open] finds the last checkpoint that returned, or the
// one that was under way, whole.
//
// Damage is found, never spread (I5). Every block read is checked against its
// checksum, every index record against its own, and every version has a [Sum] of
// its whole state. Damage or a failed sync fails the volume: it then seals,
// commits and checkpoints nothing more. A [Restorer] rebuilds it from another
// copy, keeping each block that is still good.
//
// Memory is bounded. New blocks wait in memory for the next checkpoint, up to
// [Options.MemoryBytes]; past that they go straight to their slots. Either way a
// block is written at most once. The tree takes about 5 MB per GB of state.
//
// Blocks of zeros are never stored. Under a quota, those that the head is given are
// reserved: they are holes for which the file is charged, on every copy.
//
// # Concurrency
//
// The package starts no goroutines and reads no clock. All types are safe for
// concurrent use. Reads hold no lock while they wait for the disk, and a
// checkpoint holds none that reads, writes, seals or commits need. Locks are
// taken in the order View.writing, View.mu, Volume.mu, store.mu.
package volume
