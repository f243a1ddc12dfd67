package agreement

// table is a map that forgets what has not been used lately. It keeps two generations of bounded size.
type table[K comparable, V any] struct {
	recent, aged map[K]*V
}

// get returns nil for a key that it lacks.
func (t *table[K, V]) get(key K) *V {
	if value := t.recent[key]; value != nil {
		return value
	}
	return t.aged[key]
}

// use returns the key's value, which is new if need be, and keeps it for another generation of that size.
func (t *table[K, V]) use(key K, generation int) *V {
	if value := t.recent[key]; value != nil {
		return value
	}
	value := t.aged[key]
	if value == nil {
		value = new(V)
	}
	delete(t.aged, key)
	if t.recent == nil || len(t.recent) >= generation {
		t.recent, t.aged = map[K]*V{}, t.recent
	}
	t.recent[key] = value
	return value
}

func (t *table[K, V]) remove(key K) {
	delete(t.recent, key)
	delete(t.aged, key)
}
