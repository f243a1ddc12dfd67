package wire_test

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/internal/wire"
)

type grown struct {
	fixed  uint64
	small  uint8
	flag   bool
	text   string
	listed []uint64
}

func (g *grown) code(c wire.Codec) {
	wire.Number(c, &g.fixed)
	wire.TaggedNumber(c, 1, &g.small)
	c.TaggedFlag(2, &g.flag)
	wire.TaggedText(c, 3, &g.text)
	c.TaggedRecord(4, g.listed != nil, func(c wire.Codec) {
		wire.List(c, &g.listed, func(x *uint64) { wire.Number(c, x) })
	})
	c.EndTagged()
}

func (g grown) encode() (w wire.Writer) {
	g.code(wire.Codec{W: &w})
	return w
}

func decodeGrown(b []byte) (g grown, err error) {
	r := wire.NewReader(b)
	g.code(wire.Codec{R: r})
	return g, r.Finish()
}

var fullyGrown = grown{fixed: 7, small: 200, flag: true, text: "text", listed: []uint64{1, 1 << 40}}

func TestTaggedFieldsComeBackAndCostNothingWhenZero(t *testing.T) {
	for _, want := range []grown{fullyGrown, {fixed: 7}, {flag: true}, {listed: []uint64{0}}} {
		if got, err := decodeGrown(want.encode()); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, %v; want %+v", got, err, want)
		}
	}
	if got := (grown{fixed: 7}).encode(); !bytes.Equal(got, []byte{7}) {
		t.Errorf("a record without tagged fields is %x", got)
	}
}

func TestAReaderPassesOverTagsThatItDoesNotKnow(t *testing.T) {
	r := wire.NewReader(fullyGrown.encode())
	c, flag := wire.Codec{R: r}, false
	r.Uint()
	c.TaggedFlag(2, &flag)
	c.EndTagged()
	if r.Finish() != nil || !flag {
		t.Errorf("the flag is %v, with %v", flag, r.Err())
	}
}

func TestMalformedTaggedFieldsAreRefused(t *testing.T) {
	for name, b := range map[string][]byte{
		"out of order":     {7, 2 << 3, 1, 1 << 3, 1},
		"repeated":         {7, 1 << 3, 1, 1 << 3, 1},
		"of another type":  {7, 1<<3 | 2, 0},
		"out of range":     {7, 1 << 3, 0x80, 2},
		"cut short":        {7, 9<<3 | 2, 5, 0},
		"tag zero":         {7, 0},
		"a record too big": {7, 4<<3 | 2, 2, 0, 0},
	} {
		if _, err := decodeGrown(b); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func FuzzTaggedFields(f *testing.F) {
	f.Add([]byte(fullyGrown.encode()))
	f.Fuzz(func(t *testing.T, b []byte) {
		got, err := decodeGrown(b)
		if err == nil && !reflect.DeepEqual(testkit.Must(decodeGrown(got.encode())), got) {
			t.Errorf("%+v changes when it is encoded again", got)
		}
	})
}
