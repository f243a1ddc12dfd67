package exchange

import (
	"bytes"
	"errors"
	"testing"
)

func TestAServiceThatFillsTheSpoolLeavesRoomForOthers(t *testing.T) {
	spool, err := NewSpool(SpoolConfig{Dir: t.TempDir(), MemoryBytes: 4 << 20, DiskBytes: 16 << 20})
	if err != nil {
		t.Fatal(err)
	}
	hold := func(service string, size int) error {
		body, err := spool.For(service).Read(bytes.NewReader(make([]byte, size)), 1<<30)
		t.Cleanup(body.Close)
		return err
	}
	for err == nil {
		err = hold("hog", 64<<10)
	}
	onDisk := spool.Stats().DiskBytes
	if !errors.Is(err, ErrSpoolFull) || onDisk < 12<<20 {
		t.Errorf("alone, it got %+v and then %v", spool.Stats(), err)
	}
	if err := hold("modest", 64<<10); err != nil || spool.Stats().DiskBytes != onDisk {
		t.Errorf("a small body got no memory: %v", err)
	}
	if err := hold("modest", 2<<20); err != nil {
		t.Errorf("a large body got no disk: %v", err)
	}
}
