// Package group is one node's part in one service's Raft group: elections, the
// log, the confirming of reads, and membership.
//
// A [Group] is a state machine. It reads no clock, draws no random number,
// starts no goroutine and never waits. Its caller passes in the time, messages
// and finished work. After each call it collects [Group.Outbox], [Group.Unsynced],
// [Group.NextTask], [Group.NextInquiry] and [Group.Deadline]. A Group is not safe
// for concurrent use. Messages may be lost, but those that pass between two nodes
// must keep their order. The scripts in testdata show the protocol step by step.
//
// etcd's Raft keeps the log and counts votes. It is never ticked. A member learns
// that its leader has gone from the liveness of the leader's node, so an idle group
// sends nothing and has no deadline.
//
// # Words
//
//   - A run is one Group, from its start to its end. A node's disk outlives it.
//   - A [Configuration] lists the members. A voter counts towards a quorum, and a
//     learner does not.
//   - Every member keeps the log. A full member also keeps a copy of the state, which
//     follows the log at its own speed, so Raft's snapshots carry no data. A witness
//     keeps no copy.
//   - The floor is the entry up to which logs may be truncated.
//   - A handover is Raft's transfer of leadership, to a member called the transferee.
//   - In a recovery, members that have crashed compare their logs and go on without a leader's help.
//
// # Promises
//
//   - I6: a proposal is accepted only in the term that it names, from a member
//     whose copy holds every entry of earlier terms.
//   - I7: no log begins after [Configuration.Floor], which rises only as far as the
//     durable checkpoints of copies at f+1 sites.
//   - I8: a run starts with no member ID, whatever its disk says. It gets one from a
//     leader or by a recovery (rejoin.go), by proof of a clean stop (proof.go), by the
//     memo that its last run left in memory (memo.go), or on an operator's word (vouch.go).
//     Former members become a group again only if the catalog and most nodes are restored
//     with them (inquiry.go). Both groups then stop when they meet (fork.go).
//   - I9: a [Confirmation] rests on no clock, but on a quorum's answers to an ask that was drawn after the read arrived.
//     A member keeps a [Group.Promise] through a restart, and is freed early only by the leader that it was given for.
//   - I10: a member is promoted only once it has caught up.
//   - I11: one change of the configuration is in flight at a time.
//
// A disk error or a broken invariant sets [Group.Err], after which the Group
// does nothing more.
package group
