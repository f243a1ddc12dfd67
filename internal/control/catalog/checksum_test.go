package catalog

import (
	"bytes"
	"encoding/json"
	"errors"
	"testing"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestEveryFlippedBitOfARecordOrItsKeyIsFound(t *testing.T) {
	key, plain := []byte(NodesPrefix+"a"), testkit.Must(json.Marshal(Node{Name: "a", Site: "london"}))
	value := summed(string(key), plain)
	testkit.Check(t, errors.Join(checkValue(key, value), checkValue(key, plain)))
	if again := testkit.Must(json.Marshal(decodeOrZero[Node](value))); !bytes.Equal(again, plain) {
		t.Errorf("a program that knows no checksum reads %s", again)
	}
	for _, part := range [][]byte{key, value} {
		for bit := range 8 * len(part) {
			part[bit/8] ^= 1 << (bit % 8)
			if !errors.Is(checkValue(key, value), ErrDamaged) {
				t.Errorf("%q under %q is believed", value, key)
			}
			part[bit/8] ^= 1 << (bit % 8)
		}
	}
}
