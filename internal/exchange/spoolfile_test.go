package exchange

import (
	"bytes"
	"io"
	"testing"
	"testing/iotest"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestNoBodyCanBeReadFromTheSpoolsDisk(t *testing.T) {
	const secret = "personal data, "
	spool, data := newSpool(t, SpoolConfig{}), bytes.Repeat([]byte(secret), smallBytes/4)
	size, seen := int64(len(data)), map[string]bool{}
	for name, body := range map[string]*Body{
		"an upload":  testkit.Must(spool.Read(bytes.NewReader(data), size)),
		"a response": spool.follow(io.NopCloser(iotest.HalfReader(bytes.NewReader(data))), size),
	} {
		if !bytes.Equal(testkit.Must(body.Bytes()), data) || !bytes.Equal(testkit.Must(io.ReadAll(body.NewReader())), data) {
			t.Errorf("%s has changed", name)
		}
		onDisk := testkit.Must(io.ReadAll(io.NewSectionReader(body.content.file.file, 0, size)))
		if bytes.Contains(onDisk, []byte(secret)) || seen[string(onDisk)] {
			t.Errorf("%s is on the disk in the clear, or under another's key", name)
		}
		seen[string(onDisk)] = true
		body.Close()
	}
}

func TestASpoolsFileIsReadFromAnyOffset(t *testing.T) {
	file, data := testkit.Must(createSpoolFile(t.TempDir())), noise(copyBytes+1000)
	defer file.Close()
	for _, piece := range [][]byte{data[:7], nil, data[7:]} {
		testkit.Must(file.Write(piece))
	}
	testkit.Check(t, iotest.TestReader(io.NewSectionReader(file, 0, int64(len(data))), data))
}
