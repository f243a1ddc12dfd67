package directory

import (
	"fmt"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// Restored is the directory in a volume that has been rebuilt.
type Restored struct {
	// Keys are those that had a ready instance.
	Keys []string
	// Files has the names under which it stays in the volume's hidden root.
	Files []string
}

// Restore reads the directory in a rebuilt volume, if that has one. It then removes it, unless it is that of the
// present service of the name: one that is deployed anew has none of those instances.
func Restore(head *volume.View, present catalog.Service) (r Restored, _ error) {
	entries, err := head.ReadDir(volume.SystemInode, "", 0)
	for _, entry := range entries {
		t := table{view: head}
		if _, other := fmt.Sscanf(entry.Name, folderPrefix+"%d", &t.parent.DeployedAs); other != nil || err != nil {
			continue
		}
		err = t.scan(func(found row) error {
			if found.state == catalog.Ready {
				r.Keys = append(r.Keys, found.key)
			}
			return nil
		})
		if t.parent.DeployedAs == present.DeployedAs {
			r.Files = append(r.Files, entry.Name)
		} else if err == nil {
			err = removeFolder(head, entry)
		}
	}
	return r, err
}

func removeFolder(head *volume.View, folder volume.Entry) error {
	files, err := head.ReadDir(folder.Inode, "", 0)
	for i := 0; err == nil && i < len(files); i++ {
		err = head.Unlink(folder.Inode, files[i].Name, 0)
	}
	if err != nil {
		return err
	}
	return head.Rmdir(volume.SystemInode, folder.Name, 0)
}
