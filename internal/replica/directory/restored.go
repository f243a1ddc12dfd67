package directory

import (
	"fmt"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// Restore returns the keys that have a ready instance in a rebuilt volume's directory. It then removes the directory,
// unless it is that of the name's present service: one that is deployed anew has none of those instances.
// files names what it leaves in the volume's hidden root.
func Restore(head *volume.View, present catalog.Service) (keys, files []string, _ error) {
	entries, err := head.ReadDir(volume.SystemInode, "", 0)
	for _, entry := range entries {
		t := table{view: head}
		if _, other := fmt.Sscanf(entry.Name, folderPrefix+"%d", &t.parent.DeployedAs); other != nil || err != nil {
			continue
		}
		err = t.scan(func(found row) error {
			if found.state == catalog.Ready {
				keys = append(keys, found.key)
			}
			return nil
		})
		if t.parent.DeployedAs == present.DeployedAs {
			files = append(files, entry.Name)
		} else if err == nil {
			err = removeFolder(head, entry)
		}
	}
	return keys, files, err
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
