package exchange

import "time"

// A Stamp says how far a service's ledger had come, at least, when a queued write was accepted. The ledger runs the
// write only if it has forgotten no key that it had to remember then (I13).
//
// Ages repeat when a group goes back to an earlier state. So a stamp also has the random name of one of the ledger's
// milestones, by which the ledger tells whether the stamp is of its own history.
type Stamp struct {
	Age time.Duration
	// Name is zero if the ledger had no named milestone yet.
	Name uint64
}

// ShortNames is how many names fit the formats of cluster version 2. Those have no field for a name, and keep it in
// the last seven digits of the age. A ledger draws longer names only once the cluster version allows them, so a stamp's
// own name says which form to write.
const ShortNames = 10_000_000

// HasLongName reports whether the stamp needs a field for its name.
func (s Stamp) HasLongName() bool { return s.Name >= ShortNames }

// Split returns the stamp as it is stored and sent. A short name is part of the date, and longName is then zero.
// That can make the date up to 10 ms earlier than the age, which is safe.
func (s Stamp) Split() (date time.Duration, longName uint64) {
	if s.HasLongName() {
		return s.Age, s.Name
	}
	excess := ((s.Age-time.Duration(s.Name))%ShortNames + ShortNames) % ShortNames
	return max(s.Age-excess, 0), 0
}

// JoinStamp reverses [Stamp.Split]. Disk format 2 may have a negated date. That is ignored.
func JoinStamp(date time.Duration, longName uint64) Stamp {
	if longName != 0 {
		return Stamp{Age: date.Abs(), Name: longName}
	}
	return Stamp{Age: date.Abs(), Name: uint64(date.Abs() % ShortNames)}
}

// A Reading is a ledger's latest stamp, with how far the ledger had aged beyond that when it was read.
type Reading struct {
	Stamp
	Lag time.Duration
	// Earlier are some of the milestones before the stamp, latest first. Each is a true stamp for the same write, and
	// a ledger that has gone back may have one of them, though it has lost the latest.
	Earlier []Stamp
}

// ThinnedBefore returns the [Reading.Earlier] of the last of some milestones. They are an eighth of a write's
// lifetime apart, so wherever a ledger goes back to, one of those returned is less than a lifetime old there.
func ThinnedBefore(milestones []Stamp) (earlier []Stamp) {
	const widestGap = 8
	for back := 1; back < len(milestones); back += min(back, widestGap) {
		earlier = append(earlier, milestones[len(milestones)-1-back])
	}
	return earlier
}

// minStampLife keeps a service with very short keys from having every node ask for a stamp all the time.
const minStampLife = 20 * time.Second

// StampLife is how far the ledger may have aged beyond a stamp when a gateway accepts a write with it. The ledger keeps
// its keys for that much longer, so that the write can still wait for the whole of queueLifetime.
func StampLife(queueLifetime time.Duration) time.Duration {
	return max(queueLifetime-queueLifetime/8, minStampLife)
}
