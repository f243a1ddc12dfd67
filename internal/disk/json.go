package disk

// A file's first member has the checksum of all that follows it. So the file is still a JSON object, which releases
// before 0.6.0 read and write without that member.

import (
	"bytes"
	"encoding/json"
	"fmt"
	"hash/crc32"
)

const sumPrefix = `{"crc32":"`

func sumMember(rest []byte) []byte {
	return fmt.Appendf(nil, `%s%08x",`, sumPrefix, crc32.ChecksumIEEE(rest))
}

// WriteJSON is [WriteWhole] with a checksum, for a struct that has at least one member.
func WriteJSON(fs FS, path string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return WriteWhole(fs, path, append(sumMember(data[1:]), data[1:]...))
}

// ReadJSON reads what [WriteJSON] has written, and fails if that is damaged. It reports whether it had a checksum.
func ReadJSON(fs FS, path string, value any) (isChecked bool, _ error) {
	data, err := ReadWhole(fs, path)
	if err != nil {
		return false, err
	}
	if isChecked = bytes.HasPrefix(data, []byte(sumPrefix)); isChecked {
		rest := data[min(len(data), len(sumMember(nil))):]
		if !bytes.HasPrefix(data, sumMember(rest)) {
			return true, fmt.Errorf("%s is damaged", path)
		}
	}
	return isChecked, json.Unmarshal(data, value)
}
