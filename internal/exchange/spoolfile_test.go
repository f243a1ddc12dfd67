package exchange

import (
	"bytes"
	"errors"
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

func TestDamageToASpooledBodyIsAnError(t *testing.T) {
	body, random := testkit.Noise(3*copyBytes+100), testkit.NewRand(t)
	for range 20 {
		f := testkit.Must(createSpoolFile(t.TempDir()))
		for rest := body; len(rest) > 0; {
			rest = rest[testkit.Must(f.Write(rest[:1+random.IntN(len(rest))])):]
			written := len(body) - len(rest)
			from := random.IntN(written)
			got, err := io.ReadAll(io.NewSectionReader(f, int64(from), int64(len(body))))
			if err != nil || !bytes.Equal(got, body[from:written]) {
				t.Fatalf("from %d of %d, got %d bytes and %v", from, written, len(got), err)
			}
		}
		if at, one := random.Int64N(int64(len(body))), []byte{0}; random.IntN(4) == 0 {
			testkit.Check(t, f.file.Truncate(at))
		} else {
			testkit.Must(f.file.ReadAt(one, at))
			testkit.Must(f.file.WriteAt([]byte{one[0] ^ 1}, at))
		}
		got, err := io.ReadAll(io.NewSectionReader(f, 0, int64(len(body))))
		if !errors.Is(err, errSpoolDamaged) || !bytes.HasPrefix(body, got) {
			t.Fatalf("got %d bytes and %v", len(got), err)
		}
		testkit.Check(t, f.Close())
	}
}
