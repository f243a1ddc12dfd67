package group

import (
	"slices"

	"github.com/driftwell/driftwell/internal/consensus/lineage"
	"github.com/driftwell/driftwell/internal/wire"
)

type codable interface{ code(wire.Codec) }

func encode(v codable) []byte {
	w := make(wire.Writer, 0, 48)
	v.code(wire.Codec{W: &w})
	return w
}

func decode(data []byte, v codable) error {
	r := wire.NewReader(data)
	v.code(wire.Codec{R: r})
	return r.Finish()
}

// codeConfiguration codes a configuration that may be nil.
func codeConfiguration(c wire.Codec, p **Configuration) {
	present := *p != nil
	c.Flags(&present)
	if !present {
		return
	}
	if c.R != nil {
		*p = new(Configuration)
	}
	(*p).code(c)
}

func codeConfigurations(c wire.Codec, p *[]*Configuration) {
	wire.List(c, p, func(r **Configuration) {
		codeConfiguration(c, r)
		if *r == nil {
			c.R.Fail()
		}
	})
}

func (p *Position) code(c wire.Codec) {
	wire.Number(c, &p.Index)
	wire.Number(c, &p.Term)
}

// codeRestarts puts any outlines first, behind a count of zero.
func codeRestarts(c wire.Codec, r *lineage.Restarts) {
	count := r.Count
	if len(r.Outlines) > 0 {
		count = 0
	}
	wire.Number(c, &count)
	if count == 0 {
		c.Bytes(&r.Outlines)
		count = r.Count
		wire.Number(c, &count)
	}
	if c.R != nil {
		r.Count, r.Outlines = count, slices.Clone(r.Outlines)
		if count == 0 {
			c.R.Fail()
		}
	}
	wire.List(c, &r.Last, func(restart *lineage.Restart) {
		wire.Number(c, &restart.Nonce)
		wire.Number(c, &restart.Term)
		wire.Number(c, &restart.FromIndex)
		wire.Number(c, &restart.FromTerm)
	})
}

// code begins with the index of a configuration in the untagged form, and with zero, which is no index, in the other.
func (r *Configuration) code(c wire.Codec) {
	index := r.At.Index
	if r.tagged {
		index = 0
	}
	wire.Number(c, &index)
	if c.R != nil {
		r.At.Index, r.tagged = index, index == 0
	}
	if r.tagged {
		c.Record(r.codeTagged)
	} else {
		r.codeUntagged(c)
	}
	if c.R != nil && (len(r.Members) > maxMembers || !r.valid()) {
		c.R.Fail()
	}
}

func (r *Configuration) codeTagged(c wire.Codec) {
	r.At.code(c)
	wire.Number(c, &r.F)
	r.Floor.code(c)
	wire.Number(c, &r.NextID)
	wire.List(c, &r.Members, func(m *Member) {
		c.Record(func(c wire.Codec) {
			m.codeFixed(c)
			wire.TaggedNumber(c, 1, &m.VotesSince)
			c.TaggedRecord(2, m.Acknowledged.Through != 0, m.Acknowledged.code)
			c.EndTagged()
		})
	})
	c.TaggedRecord(1, r.Restarts.Count > 0, func(c wire.Codec) { codeRestarts(c, &r.Restarts) })
	c.TaggedRecord(2, len(r.RestartsAt) > 0, r.codeRestartsAt)
	c.TaggedRecord(3, len(r.TermsAt) > 0, func(c wire.Codec) {
		wire.List(c, &r.TermsAt, func(at *Position) { at.code(c) })
	})
	c.TaggedRecord(4, r.Lossless.Through > 0, r.Lossless.code)
	c.TaggedRecord(5, len(r.Departures) > 0, r.codeDepartures)
	c.EndTagged()
}

func (m *Member) codeFixed(c wire.Codec) {
	wire.Number(c, &m.ID)
	wire.Text(c, &m.Node)
	wire.Text(c, &m.Site)
	wire.Number(c, &m.Kind)
	wire.Number(c, &m.Boot)
	c.Flags(&m.Voter, &m.Returning, &m.Checkpointed)
}

func (r *Configuration) codeRestartsAt(c wire.Codec) {
	wire.List(c, &r.RestartsAt, func(at *RestartPlace) {
		at.code(c)
		wire.Number(c, &at.Elections)
	})
}

// codeUntagged codes all but the index, in the form of disk formats 1 and 2. That cannot grow: it adds a flag to f for
// each of its optional parts.
func (r *Configuration) codeUntagged(c wire.Codec) {
	const listsRestarts, datesVotes, placesRestarts = maxMembers, 2 * maxMembers, 4 * maxMembers
	wire.Number(c, &r.At.Term)
	f := r.F
	if r.Restarts.Count > 0 {
		f += listsRestarts
	}
	if slices.ContainsFunc(r.Members, func(m Member) bool { return m.VotesSince != 0 }) {
		f += datesVotes
	}
	if len(r.RestartsAt) > 0 {
		f += placesRestarts
	}
	wire.Number(c, &f)
	if f >= placesRestarts {
		f -= placesRestarts
		r.codeRestartsAt(c)
	}
	dated := f >= datesVotes
	if dated {
		f -= datesVotes
	}
	if f >= listsRestarts {
		f -= listsRestarts
		codeRestarts(c, &r.Restarts)
	}
	if c.R != nil {
		r.F = f
	}
	r.Floor.code(c)
	wire.Number(c, &r.NextID)
	wire.List(c, &r.Members, func(m *Member) {
		m.codeFixed(c)
		if dated {
			wire.Number(c, &m.VotesSince)
		}
	})
}

// Mark returns the form in which a state stores the position that it has reached.
func (p Position) Mark() []byte { return encode(&p) }

// ParseMark reverses [Position.Mark].
func ParseMark(mark []byte) (Position, error) {
	var p Position
	if err := decode(mark, &p); err != nil || p.Index < Origin.Index {
		return Position{}, wire.ErrMalformed
	}
	return p, nil
}
