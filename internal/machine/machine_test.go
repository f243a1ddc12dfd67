package machine

import (
	"testing"
	"testing/fstest"
)

func TestOnlyTheFirmwareNamesAMachine(t *testing.T) {
	with := func(path, text string) uint64 { return idOf(fstest.MapFS{path: {Data: []byte(text)}}) }
	const uuid = "sys/class/dmi/id/product_uuid"
	if one := with(uuid, "4c4c-aa\n"); one == 0 || one != with(uuid, "4C4C-AA\n") || one == with(uuid, "4c4c-ab\n") {
		t.Error("the ID does not follow the firmware's")
	}
	if with(uuid, "0000-00\n") != 0 || with("etc/machine-id", "4c4c\n") != 0 {
		t.Error("a machine whose firmware does not name it has an ID")
	}
}
