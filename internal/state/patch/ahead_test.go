package patch

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"

	"pgregory.net/rapid"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// Whatever happens to a block between its draft and the cut, the backup gets what was sealed.
func TestDraftsNeverOutliveTheBytesThatTheyWereMadeFrom(t *testing.T) {
	stock := append(noise(1, 600<<10), make([]byte, 100<<10)...)
	rapid.Check(t, func(t *rapid.T) {
		primary, backup := newMember(t, Options{}), newMember(t, Options{})
		check(t, primary.encoder.BuildIndex(context.Background()))
		for range 25 {
			name, offset := fmt.Sprint(rapid.IntRange(0, 1).Draw(t, "file")), rapid.Int64Range(0, 400<<10).Draw(t, "offset")
			switch ino := primary.file(name); rapid.IntRange(0, 11).Draw(t, "op") {
			case 0:
				check(t, primary.head.Truncate(ino, offset, 2))
			case 1:
				check(t, primary.head.Unlink(volume.RootInode, name, 2))
			case 2:
				primary.volume.Rollback()
				primary.head = nil
			case 3, 4:
				backup.apply(primary.cut())
			case 5, 6, 7:
				primary.encoder.draftOne(primary.head)
			default:
				primary.head.Ripe()
				data := stock[rapid.IntRange(0, len(stock)).Draw(t, "from"):]
				primary.write(name, offset, data[:len(data)/rapid.IntRange(1, 50).Draw(t, "share")])
			}
		}
		primary.file("0")
		if backup.apply(primary.cut()); primary.digest() != backup.digest() {
			t.Fatalf("the copies differ")
		}
	})
}

func TestALargeCutIsMostlyEncodedBeforeItIsSealed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		primary, backup := newMember(t, Options{Workers: 1}), newMember(t, Options{})
		data := noise(1, 200*volume.BlockSize)
		primary.write("log", 24, data)
		backup.apply(primary.cut())

		ctx, cancel := context.WithCancel(t.Context())
		var working sync.WaitGroup
		defer working.Wait()
		defer cancel()
		working.Go(func() { primary.encoder.WorkAhead(ctx, primary.head, func() bool { return true }) })
		synctest.Wait()
		primary.write("db", 0, data)
		synctest.Wait()
		primary.write("db", 5, []byte("too late for its draft"))

		parts := primary.cut()
		if size := backup.apply(parts); len(parts) != 4 || size > 1000 || primary.digest() != backup.digest() {
			t.Errorf("the cut took %d bytes in %d parts, or the copies differ", size, len(parts))
		}
	})
}
