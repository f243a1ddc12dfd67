package disk_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/testkit"
)

type record struct {
	Name string
	Term int
}

func TestNoFlippedBitChangesWhatIsRead(t *testing.T) {
	path, want := filepath.Join(t.TempDir(), "record.json"), record{"shop", 4}
	testkit.Check(t, disk.WriteJSON(disk.OS{}, path, want))
	data := testkit.Must(os.ReadFile(path))
	for bit := range 8 * len(data) {
		data[bit/8] ^= 1 << (bit % 8)
		testkit.Check(t, os.WriteFile(path, data, 0o600))
		var got record
		if _, err := disk.ReadJSON(disk.OS{}, path, &got); err == nil && got != want {
			t.Errorf("%s reads as %+v", data, got)
		}
		data[bit/8] ^= 1 << (bit % 8)
	}
}

func TestEitherReleaseReadsTheOthersFile(t *testing.T) {
	path, want := filepath.Join(t.TempDir(), "record.json"), record{"shop", 4}
	var byOld, byNew, again record
	testkit.Check(t, disk.WriteJSON(disk.OS{}, path, want))
	testkit.Check(t, json.Unmarshal(testkit.Must(os.ReadFile(path)), &byOld))
	newIsChecked := testkit.Must(disk.ReadJSON(disk.OS{}, path, &again))
	testkit.Check(t, os.WriteFile(path, testkit.Must(json.Marshal(want)), 0o600))
	oldIsChecked := testkit.Must(disk.ReadJSON(disk.OS{}, path, &byNew))
	if byOld != want || byNew != want || again != want || !newIsChecked || oldIsChecked {
		t.Error(byOld, byNew, again, newIsChecked, oldIsChecked)
	}
}
