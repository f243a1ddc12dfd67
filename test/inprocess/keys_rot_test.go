package inprocess

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAFlippedBitInOneMembersRecordStopsNoInstance(t *testing.T) {
	t.Parallel()
	for _, field := range []string{`"incarnation":`, `"release":`, `"term":`} {
		t.Run(field, func(t *testing.T) {
			onKeys(t, 3, func(t *testing.T, k *keyed) {
				a, c := k.machines[0], k.machines[2]
				k.mustWrite(a, "ada")
				k.readEverywhere("ada")
				k.killProcess(c)
				for _, name := range testkit.Must(c.disk.List("services")) {
					path := filepath.Join("services", name, "record.json")
					if data, err := disk.ReadWhole(c.disk, path); err == nil {
						data[bytes.Index(data, []byte(field))+len(field)] ^= 2
						testkit.Check(t, disk.WriteWhole(c.disk, path, data))
						field = ""
					}
				}
				if field != "" {
					t.Fatal("the member has no record")
				}
				k.boot(c)
				k.mustWrite(c, "ada")
				k.crashTogether(k.machines...)
				k.mustWrite(a, "ada")
				k.readEverywhere("ada")
			})
		})
	}
}
