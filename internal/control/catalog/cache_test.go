package catalog

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
)

func TestALargeCacheIsLoadedWholeAndKindByKind(t *testing.T) {
	const services = 1000
	keys := []string{nodeKind + "a", tenantKind + "a", wholeKey}
	for i := range services {
		keys = append(keys, fmt.Sprint(serviceKind, i))
	}
	slices.Sort(keys)
	var done atomic.Int32
	damaged := serviceKind + "7"
	errs := putAll(keys, func(key string) error {
		before := int(done.Add(1)) - 1
		if isAlone := key == nodeKind+"a" || key == tenantKind+"a"; isAlone && before != slices.Index(keys, key) {
			t.Errorf("%s came after %d others", key, before)
		} else if key == damaged {
			return errors.ErrUnsupported
		}
		return nil
	})
	for i, err := range errs {
		if (err != nil) != (keys[i] == damaged) {
			t.Errorf("%s: %v", keys[i], err)
		}
	}
	if int(done.Load()) != len(keys)-1 {
		t.Errorf("%d of %d records were put", done.Load(), len(keys)-1)
	}
}
