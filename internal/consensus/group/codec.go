package group

import (
	"time"

	"github.com/driftwell/driftwell/internal/wire"
)

// A codec either writes or reads, so that one function describes both
// directions of an encoding and they cannot drift apart.
type codec struct {
	w *wire.Writer
	r *wire.Reader
}

type codable interface{ code(codec) }

func encode(v codable) []byte {
	w := make(wire.Writer, 0, 48)
	v.code(codec{w: &w})
	return w
}

func decode(data []byte, v codable) error {
	r := wire.NewReader(data)
	v.code(codec{r: r})
	return r.Finish()
}

func number[T ~uint64 | ~uint8 | ~int | time.Duration](c codec, p *T) {
	if c.r != nil {
		*p = T(c.r.Uint())
	} else {
		c.w.Uint(uint64(*p))
	}
}

func text[T ~string](c codec, p *T) {
	if c.r != nil {
		*p = T(c.r.Text())
	} else {
		c.w.Text(string(*p))
	}
}

func (c codec) flags(flags ...*bool) {
	for _, p := range flags {
		if c.r != nil {
			*p = c.r.Bool()
		} else {
			c.w.Bool(*p)
		}
	}
}

func (c codec) bytes(p *[]byte) {
	if c.r != nil {
		*p = c.r.Bytes()
	} else {
		c.w.Bytes(*p)
	}
}

func list[T any](c codec, p *[]T, item func(*T)) {
	if c.r != nil {
		*p = make([]T, c.r.Count())
	} else {
		c.w.Uint(uint64(len(*p)))
	}
	for i := range *p {
		item(&(*p)[i])
	}
}

// configuration codes a configuration that may be nil.
func (c codec) configuration(p **Configuration) {
	present := *p != nil
	if c.flags(&present); !present {
		return
	}
	if c.r != nil {
		*p = new(Configuration)
	}
	(*p).code(c)
}

func (c codec) configurations(p *[]*Configuration) {
	list(c, p, func(r **Configuration) {
		if c.configuration(r); *r == nil {
			c.r.Fail()
		}
	})
}

func (p *Position) code(c codec) {
	number(c, &p.Index)
	number(c, &p.Term)
}

func (r *Configuration) code(c codec) {
	r.At.code(c)
	number(c, &r.F)
	r.Floor.code(c)
	number(c, &r.NextID)
	list(c, &r.Members, func(m *Member) {
		number(c, &m.ID)
		text(c, &m.Node)
		text(c, &m.Site)
		number(c, &m.Kind)
		number(c, &m.Boot)
		c.flags(&m.Voter, &m.Returning, &m.Checkpointed)
	})
	if c.r != nil && (len(r.Members) > maxMembers || !r.valid()) {
		c.r.Fail()
	}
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
