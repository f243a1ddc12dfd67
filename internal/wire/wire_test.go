package wire

import (
	"errors"
	"testing"
)

func FuzzRoundTrip(f *testing.F) {
	f.Add(uint64(1)<<63, int64(-5), "text", true)
	f.Fuzz(func(t *testing.T, u uint64, i int64, s string, b bool) {
		var w Writer
		w.Uint(u)
		w.Int(i)
		w.Text(s)
		w.Bool(b)
		w.Fixed64(u)
		read := func(data []byte) (bool, error) {
			r := NewReader(data)
			same := r.Uint() == u && r.Int() == i && r.Text() == s && r.Bool() == b && r.Fixed64() == u
			return same, r.Finish()
		}
		if same, err := read(w); !same || err != nil {
			t.Fatalf("round trip: same %v, error %v", same, err)
		}
		for _, bad := range [][]byte{w[:len(w)-1], append(w, 0)} {
			if _, err := read(bad); !errors.Is(err, ErrMalformed) {
				t.Fatalf("%d bytes in place of %d: error %v", len(bad), len(w), err)
			}
		}
	})
}

func FuzzReader(f *testing.F) {
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0x7f, 1})
	f.Fuzz(func(t *testing.T, data []byte) {
		if r := NewReader(data); r.Count() > len(data) || len(r.Bytes()) > len(data) {
			t.Fatal("a length exceeds the input")
		}
	})
}
