package admit

import "time"

// Load is the one record of how busy an app is, at one moment.
type Load struct {
	// Waiting counts all queued requests. Of those, WritesWaiting are ordinary writes, and AloneWaiting run alone.
	Waiting, WritesWaiting, AloneWaiting int
	// WritesWaitingSince is when the oldest queued write of any kind arrived, or [Never].
	WritesWaitingSince time.Duration
	// Running counts the requests that hold a slot in the app, and Parked those that do not.
	Running, Parked int
	// ReadTime and WriteTime are moving averages of the time in the app.
	ReadTime, WriteTime time.Duration
	// Refusals is a running total.
	Refusals uint64
}

// Load returns the present load.
func (c *Controller) Load() Load {
	c.mu.Lock()
	defer c.mu.Unlock()
	load := Load{
		WritesWaiting: c.writes.Waiting(), AloneWaiting: c.writesAlone.Waiting(), WritesWaitingSince: Never,
		Parked: c.parked, ReadTime: c.reads.ServiceTime(), WriteTime: c.writes.ServiceTime(), Refusals: c.refusals,
	}
	for _, l := range c.lanes() {
		load.Waiting += l.Waiting()
		load.Running += len(l.Running())
	}
	for _, l := range c.writeLanes() {
		load.WritesWaitingSince = min(load.WritesWaitingSince, l.WaitingSince())
	}
	return load
}
