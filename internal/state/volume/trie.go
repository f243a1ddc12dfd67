package volume

import (
	"iter"
	"slices"
	"sync/atomic"
	"unsafe"
)

// owner marks the nodes that one draft made and nothing else can see yet. The
// draft changes those in place and copies any other, so taking a new owner
// freezes a whole tree at no cost.
type owner uint64

var lastOwner atomic.Uint64

func newOwner() owner { return owner(lastOwner.Add(1)) }

const (
	trieBits  = 5
	trieWidth = 1 << trieBits
)

// trie is a persistent map from dense integer keys. The zero V means absent, and
// the zero trie is empty.
type trie[V comparable] struct {
	root   *trieNode[V]
	height int // levels above the leaves
}

// trieNode has kids or, as a leaf, values. Neither slice ends in a zero, which
// keeps small files small and makes an empty node easy to see.
type trieNode[V comparable] struct {
	owner  owner
	kids   []*trieNode[V]
	values []V
}

func digit(key uint64, height int) int { return int(key >> (height * trieBits) % trieWidth) }

// at returns s[i], or zero past the end.
func at[T any](s []T, i int) (value T) {
	if i < len(s) {
		return s[i]
	}
	return value
}

// put sets s[i], and grows or shrinks s so that it does not end in a zero.
func put[T comparable](s []T, i int, value T) []T {
	if i >= len(s) {
		s = append(s, make([]T, i+1-len(s))...)
	}
	s[i] = value
	var zero T
	for len(s) > 0 && s[len(s)-1] == zero {
		s = s[:len(s)-1]
	}
	return s
}

func (t trie[V]) reaches(key uint64) bool { return key>>((t.height+1)*trieBits) == 0 }

// taller returns the same map with one more level.
func (t trie[V]) taller() trie[V] {
	if t.root != nil {
		t.root = &trieNode[V]{kids: []*trieNode[V]{t.root}}
	}
	t.height++
	return t
}

func (t trie[V]) get(key uint64) (value V) {
	if !t.reaches(key) {
		return value
	}
	n := t.root
	for height := t.height; height > 0 && n != nil; height-- {
		n = at(n.kids, digit(key, height))
	}
	if n == nil {
		return value
	}
	return at(n.values, digit(key, 0))
}

func (t *trie[V]) set(o owner, key uint64, value V) {
	for !t.reaches(key) {
		*t = t.taller()
	}
	t.root = t.root.with(o, t.height, key, value)
}

// setAndMeasure is set, and returns by how much the trie's memory has grown.
func (t *trie[V]) setAndMeasure(o owner, key uint64, value V) (grownBytes int64) {
	for !t.reaches(key) {
		*t = t.taller()
		grownBytes += t.root.bytes()
	}
	grownBytes -= t.pathBytes(key)
	t.set(o, key, value)
	return grownBytes + t.pathBytes(key)
}

// pathBytes returns the memory of the nodes that lead to key, the only ones that setting it changes.
func (t trie[V]) pathBytes(key uint64) (total int64) {
	for n, height := t.root, t.height; n != nil; height-- {
		total += n.bytes()
		n = at(n.kids, digit(key, height))
	}
	return total
}

func (n *trieNode[V]) bytes() int64 {
	if n == nil {
		return 0
	}
	return int64(unsafe.Sizeof(*n)) + int64(cap(n.kids))*int64(unsafe.Sizeof(n)) + int64(cap(n.values))*int64(unsafe.Sizeof(n.values[0]))
}

func (n *trieNode[V]) with(o owner, height int, key uint64, value V) *trieNode[V] {
	if n == nil {
		n = &trieNode[V]{owner: o}
	} else if n.owner != o {
		n = n.clone(o)
	}
	wasFull := n.len() == trieWidth
	if i := digit(key, height); height == 0 {
		n.values = put(n.values, i, value)
	} else {
		n.kids = put(n.kids, i, at(n.kids, i).with(o, height-1, key, value))
	}
	switch {
	case n.len() == 0:
		return nil
	case n.len() == trieWidth && !wasFull:
		return n.clone(o)
	}
	return n
}

func (n *trieNode[V]) len() int { return len(n.kids) + len(n.values) }

// clone puts a full node in one piece with its slice. Nearly every step through a large trie waits for memory,
// and each piece is a step.
func (n *trieNode[V]) clone(o owner) *trieNode[V] {
	switch trieWidth {
	case len(n.kids):
		node, kids := adjoin[trieNode[V]](n.kids)
		node.owner, node.kids = o, kids
		return node
	case len(n.values):
		node, values := adjoin[trieNode[V]](n.values)
		node.owner, node.values = o, values
		return node
	}
	return &trieNode[V]{owner: o, kids: slices.Clone(n.kids), values: slices.Clone(n.values)}
}

// adjoin allocates a node together with a copy of a full slice.
func adjoin[Node, T any](full []T) (*Node, []T) {
	both := &struct {
		node  Node
		space [trieWidth]T
	}{}
	copy(both.space[:], full)
	return &both.node, both.space[:]
}

// A descent is a lookup that goes down one level at a time.
type descent[V comparable] struct {
	trie[V]
	key   uint64
	value V
}

// descend makes many lookups side by side. The processor then waits for the memory of all at once.
func descend[V comparable](descents []descent[V]) {
	for unfinished := true; unfinished; {
		unfinished = false
		for i := range descents {
			if d := &descents[i]; d.root != nil && d.height > 0 {
				d.root, d.height, unfinished = at(d.root.kids, digit(d.key, d.height)), d.height-1, true
			}
		}
	}
	for i := range descents {
		if d := &descents[i]; d.root != nil {
			d.value = at(d.root.values, digit(d.key, 0))
		}
	}
}

// from yields the keys that are at least first, in order. The trie must not
// change meanwhile.
func (t trie[V]) from(first uint64) iter.Seq2[uint64, V] {
	return func(yield func(uint64, V) bool) { t.root.walk(t.height, 0, first, yield) }
}

func (n *trieNode[V]) walk(height int, start, first uint64, yield func(uint64, V) bool) bool {
	if n == nil {
		return true
	}
	var zero V
	for i, value := range n.values {
		if key := start + uint64(i); key >= first && value != zero && !yield(key, value) {
			return false
		}
	}
	span := uint64(1) << (height * trieBits)
	for i, kid := range n.kids {
		if key := start + uint64(i)*span; key+span > first && !kid.walk(height-1, key, first, yield) {
			return false
		}
	}
	return true
}

// seek returns the least key that is at least first.
func (t trie[V]) seek(first uint64) (key uint64, ok bool) {
	for key := range t.from(first) {
		return key, true
	}
	return 0, false
}

// diffTries calls visit for each key whose values differ, in order. It skips
// shared nodes, so it costs in proportion to the difference.
func diffTries[V comparable](a, b trie[V], visit func(key uint64, before, after V)) {
	for a.height < b.height {
		a = a.taller()
	}
	for b.height < a.height {
		b = b.taller()
	}
	diffNodes(a.root, b.root, a.height, 0, visit)
}

func diffNodes[V comparable](a, b *trieNode[V], height int, start uint64, visit func(uint64, V, V)) {
	var x, y trieNode[V]
	if a == b {
		return
	}
	if a != nil {
		x = *a
	}
	if b != nil {
		y = *b
	}
	for i := range max(len(x.values), len(y.values)) {
		if before, after := at(x.values, i), at(y.values, i); before != after {
			visit(start+uint64(i), before, after)
		}
	}
	for i := range max(len(x.kids), len(y.kids)) {
		if before, after := at(x.kids, i), at(y.kids, i); before != after {
			diffNodes(before, after, height-1, start+uint64(i)<<(height*trieBits), visit)
		}
	}
}
