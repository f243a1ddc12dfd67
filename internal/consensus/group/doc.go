// Package group is one node's part in one service's Raft group: elections, the
// log, leases and membership.
//
// A [Group] is a state machine. It reads no clock, draws no random number,
// starts no goroutine and never waits. Its caller passes in the time, messages
// and finished work, and after each call collects [Group.Outbox],
// [Group.Unsynced], [Group.NextTask], [Group.NextInquiry] and [Group.Deadline]. It is not safe for
// concurrent use. Messages may be lost, but those that pass between two nodes
// must keep their order.
//
// etcd's Raft keeps the log and counts votes. It is never ticked: whether a
// leader is there is known from the liveness of its node, so an idle group sends
// nothing and has no deadline.
//
// Every member keeps the log. A full member also keeps a copy of the state,
// which follows the log at its own pace, so Raft's snapshots carry no data.
// The group promises:
//
//   - I6: a proposal is accepted only in the term that it names, from a member
//     whose copy holds every entry of earlier terms.
//   - I7: no log begins after [Configuration.Floor], which rises only as far as the
//     durable checkpoints of copies at f+1 sites.
//   - I8: a Group starts as a stranger, with no member ID, whatever its disk says.
//     It gets one from a leader, by proof of a clean stop, or by a survey of all
//     voters. See rejoin.go and proof.go. Former members never become the group
//     again: see inquiry.go.
//   - I9: no other member is elected while a [Lease] holds.
//   - I10: a member is promoted only once it has caught up.
//   - I11: one change of the configuration is in flight at a time.
//
// A disk error or a broken invariant sets [Group.Err], after which the Group
// does nothing more.
package group
