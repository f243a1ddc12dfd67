package fair

import (
	"fmt"
	"testing"
)

func TestInstancesShareTheirServicesPartOfAPool(t *testing.T) {
	one, many := NewPool(1000), NewPool(1000)
	for i := range 1000 {
		one.Take(Holder{Service: "shop"}, 1)
		many.Take(Holder{Service: fmt.Sprint("shop/", i)}, 1)
	}
	if one.Used() != many.Used() {
		t.Errorf("a service gets %d, and its instances %d", one.Used(), many.Used())
	}
}
