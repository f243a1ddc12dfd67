package admin_test

import (
	"strings"
	"testing"
)

func TestNoOtherServiceHasTheHostOfAKey(t *testing.T) {
	f := start(t)
	const byHost = "\ninstances: {key: host}"
	check(t, f.deployNamed("com", "hosts: [one.example]"+byHost))
	check(t, f.deployNamed("blog", "hosts: [www.two.example]"))
	for _, more := range []string{"[ada.one.example]", "[ada.com.localhost]", "[two.example]" + byHost} {
		if err := f.deployNamed("other", "hosts: "+more); err == nil || !strings.Contains(err.Error(), "instance") {
			t.Errorf("the deploy with %q gave %v", more, err)
		}
	}
	if found, err := f.Nodes["a"].Catalog.Lookup("example.com"); err == nil {
		t.Errorf("%s has a host that only ends in its name", found.ID)
	}
}
