package queue

// A node's stamps outlast its process, for sites whose processes all restart while they are cut off. They do not
// outlast the machine's clock, without which nothing says how old they are.

import (
	"bytes"
	"cmp"
	"hash/crc32"
	"slices"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/wire"
)

const stampsSuffix = ".stamps"

type savedStamp struct {
	service id.Service
	heldStamp
}

type stampFile struct {
	boot   uint64
	stamps []savedStamp
	sum    uint64
}

func (f *stampFile) checksum() uint64 {
	return uint64(crc32.ChecksumIEEE(encode(&stampFile{boot: f.boot, stamps: f.stamps})))
}

func (f *stampFile) code(c wire.Codec) {
	wire.Number(c, &f.sum)
	wire.Number(c, &f.boot)
	wire.List(c, &f.stamps, func(s *savedStamp) {
		wire.Text(c, &s.service.Name)
		wire.Number(c, &s.service.Incarnation)
		wire.Signed(c, &s.Age)
		wire.Number(c, &s.Name)
		wire.Number(c, &s.release)
		wire.Signed(c, &s.since)
	})
	hasEarlier := slices.ContainsFunc(f.stamps, func(s savedStamp) bool { return len(s.earlier) > 0 })
	c.TaggedRecord(1, hasEarlier, func(c wire.Codec) {
		for i := range f.stamps {
			codeStamps(c, &f.stamps[i].earlier)
		}
	})
	c.EndTagged()
}

// inheritStamps takes a file that it cannot read for an empty one.
func (q *Queue) inheritStamps() {
	var f stampFile
	q.stamps.inherited = map[id.Service]*heldStamp{}
	q.savedStamps, _ = disk.ReadWhole(q.cfg.FS, q.cfg.Dir+stampsSuffix)
	if decode(q.savedStamps, &f) != nil || f.sum != f.checksum() || f.boot != q.cfg.Boot {
		return
	}
	for _, s := range f.stamps {
		if s.since <= q.cfg.Clock() {
			q.stamps.inherited[s.service] = &s.heldStamp
		}
	}
}

// saveStamps writes them if they have changed. Calls must not overlap.
func (q *Queue) saveStamps() {
	f := stampFile{boot: q.cfg.Boot}
	q.stamps.mu.Lock()
	for _, k := range q.stamps.keepers {
		if held := cmp.Or(k.held, q.stamps.inherited[k.svc.ID]); held != nil {
			f.stamps = append(f.stamps, savedStamp{k.svc.ID, *held})
		}
	}
	q.stamps.mu.Unlock()
	if len(f.stamps) == 0 && q.savedStamps == nil {
		return
	}
	slices.SortFunc(f.stamps, func(a, b savedStamp) int { return cmp.Compare(a.service.Name, b.service.Name) })
	f.sum = f.checksum()
	content := encode(&f)
	if !bytes.Equal(content, q.savedStamps) && disk.WriteWhole(q.cfg.FS, q.cfg.Dir+stampsSuffix, content) == nil {
		q.savedStamps = content
	}
}
