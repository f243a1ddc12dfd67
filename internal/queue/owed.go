package queue

// The clearings that a node owes are kept in a log beside the requests, so that the sync which drops or takes a request
// also covers what that means for its clearing.

import (
	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/wire"
)

// owedLog is the name of no service.
const owedLog = "owed clearings"

// storedClearing replaces any earlier one for its request. One with no holders is no longer owed.
type storedClearing struct {
	owedClearing
	request ID
	boot    uint64 // names the clock of at
}

func (s *storedClearing) code(c wire.Codec) {
	wire.Text(c, &s.service.Name)
	wire.Number(c, &s.service.Incarnation)
	s.request.code(c)
	codeNodes(c, &s.holders)
	wire.Number(c, &s.boot)
	wire.Signed(c, &s.at)
	s.origin.codeFixed(c)
	s.origin.codeTagged(c)
}

// keepIn takes the node's log, each time that it has been opened. The first has what an earlier process owed.
func (c *clearings) keepIn(logs *wal.WAL, cfg *Config) {
	c.mu.Lock()
	defer c.mu.Unlock()
	isFirst := c.log == nil
	c.log, c.cfg = logs.Log(owedLog), cfg
	if isFirst {
		c.owed = c.read()
	}
	_ = c.log.Compact(c.log.Last()) // As with every change here, a log that fails is opened again.
	if c.log.Damaged() != nil {
		_ = c.log.Reset(c.log.Last(), 0)
	}
	for cleared, owed := range c.owed {
		c.store(cleared.request, owed)
	}
}

// read returns nothing from a damaged log, since a record that is lost may have forgiven any of the rest.
func (c *clearings) read() map[clearing]*owedClearing {
	all, now := map[clearing]*owedClearing{}, c.cfg.Clock()
	for index := c.log.First(); index <= c.log.Last(); index++ {
		var s storedClearing
		entries, err := c.log.Entries(index, index+1, 0)
		if err != nil || c.log.Damaged() != nil || decode(entries[0].Data, &s) != nil {
			return nil
		}
		if s.boot != c.cfg.Boot || s.at > now {
			s.at = now
		}
		cleared := clearing{s.service.Name, s.request}
		delete(all, cleared)
		if len(s.holders) > 0 {
			all[cleared] = &s.owedClearing
		}
	}
	return all
}

// The remaining methods need c.mu.

func (c *clearings) store(request ID, owed *owedClearing) {
	owed.index = c.log.Last() + 1
	_ = c.log.Append([]wal.Entry{{Index: owed.index, Data: encode(&storedClearing{*owed, request, c.cfg.Boot})}})
}

// settle ends the duty to repeat a clearing, if there is one.
func (c *clearings) settle(cleared clearing) {
	if owed := c.owed[cleared]; owed != nil {
		delete(c.owed, cleared)
		c.store(cleared.request, &owedClearing{service: owed.service})
	}
}

func (c *clearings) compact() {
	if c.log == nil {
		return
	}
	needed := c.log.Last() + 1
	for _, owed := range c.owed {
		needed = min(needed, max(owed.index, c.log.First()))
	}
	_ = c.log.Compact(needed - 1)
}
