package peer

// Alarm is what an overdue heartbeat sets off.
func (m *Mesh) Alarm() { m.alarm() }
