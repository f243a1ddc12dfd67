package exchange

import "testing"

func TestWhichAddressesAreOneClient(t *testing.T) {
	for _, c := range []struct {
		a, b         string
		one, private bool
	}{
		{a: "203.0.113.7:1", b: "[::ffff:203.0.113.7]:2", one: true},
		{a: "203.0.113.7", b: "203.0.113.8"},
		{a: "2001:db8:1:1::1", b: "[2001:db8:1:ffff::2]:80", one: true},
		{a: "2001:db8:1::1", b: "2001:db8:2::1"},
		{a: "fd00:1:1:1::1", b: "fd00:1:1:1::2", one: true, private: true},
		{a: "fd00:1:1:1::1", b: "fd00:1:1:2::1", private: true},
		{a: InnerAddress.String(), b: "10.0.0.1", private: true},
		{a: "[::1]:80", b: "127.0.0.1:80", private: true},
	} {
		if a, b := ClientAt(c.a), ClientAt(c.b); (a == b) != c.one || IsPrivateClient(a) != c.private || IsPrivateClient(b) != c.private {
			t.Errorf("%+v are %s and %s", c, a, b)
		}
	}
}
