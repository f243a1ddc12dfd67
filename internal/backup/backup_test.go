package backup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/backup/backuptest"
	"github.com/driftwell/driftwell/internal/testkit"
)

var noise = testkit.Noise

// frames keeps each write by itself: the magic, and then one frame in each.
type frames [][]byte

func (f *frames) Write(p []byte) (int, error) { *f = append(*f, slices.Clone(p)); return len(p), nil }

func pack(t testing.TB, plain []byte) (written frames) {
	w := NewWriter(&written)
	_, err := w.Write(plain)
	if err = errors.Join(err, w.Finish()); err != nil {
		t.Fatal(err)
	}
	return written
}

func unpack(packed []byte) ([]byte, error) {
	r, err := NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(r)
}

func TestABackupGivesBackWhatWasWritten(t *testing.T) {
	for _, size := range []int{0, 1, frameBytes - 1, frameBytes, 2*frameBytes + 1} {
		if got, err := unpack(slices.Concat(pack(t, noise(size))...)); err != nil || !bytes.Equal(got, noise(size)) {
			t.Errorf("%d bytes came back as %d: %v", size, len(got), err)
		}
	}
}

func TestNoDamagedByteIsHandedOut(t *testing.T) {
	plain := slices.Concat(bytes.Repeat([]byte("a"), frameBytes), bytes.Repeat([]byte("b"), frameBytes), []byte("c"))
	f := pack(t, plain)
	whole := slices.Concat(f...)
	damaged := map[string][]byte{
		"swapped": slices.Concat(f[0], f[2], f[1], f[3], f[4]), "dropped": slices.Concat(f[0], f[1], f[3], f[4]),
		"ended early": slices.Concat(f[0], f[1], f[4]), "appended to": append(slices.Clone(whole), 0),
	}
	for i := range whole {
		flipped := slices.Clone(whole)
		flipped[i] ^= 1 << (i % 8)
		damaged[fmt.Sprint("flipped at ", i)], damaged[fmt.Sprint("cut at ", i)] = flipped, whole[:i]
	}
	for how, packed := range damaged {
		if got, err := unpack(packed); !errors.Is(err, ErrDamaged) || !bytes.HasPrefix(plain, got) {
			t.Errorf("a backup that was %s gave %d bytes and %v", how, len(got), err)
		}
	}
}

func FuzzReader(f *testing.F) {
	f.Add(slices.Concat(pack(f, []byte("state"))...))
	f.Add(slices.Concat(pack(f, make([]byte, 64*frameBytes))...))
	f.Fuzz(readWithinBounds)
}

// FuzzForgedFrame gets past the checksums, as a forger would.
func FuzzForgedFrame(f *testing.F) {
	f.Add(NewWriter(nil).encoder.EncodeAll([]byte("state"), nil))
	f.Add(NewWriter(nil).encoder.EncodeAll(make([]byte, 256*frameBytes), nil))
	f.Fuzz(func(t *testing.T, compressed []byte) {
		frame := append(binary.LittleEndian.AppendUint32(nil, uint32(len(compressed))), compressed...)
		var sum chain
		sum.add(frame)
		readWithinBounds(t, slices.Concat([]byte(magic), frame, sum[:]))
	})
}

// readWithinBounds allows a fixed amount of memory, and time for each frame that could be there.
func readWithinBounds(t *testing.T, packed []byte) {
	frames := time.Duration(len(packed) / len(chain{}))
	testkit.Cost{CPU: time.Second + frames*50*time.Millisecond, AllocatedBytes: 32 * frameBytes}.Bound(t, func() {
		r, err := NewReader(bytes.NewReader(packed))
		if err == nil {
			_, err = io.Copy(io.Discard, r)
		}
		if err != nil && !errors.Is(err, ErrDamaged) {
			t.Error(err)
		}
	})
}

func TestABackupAppearsWholeOrNotAtAll(t *testing.T) {
	for name, value := range backuptest.Store(t) {
		t.Setenv(name, value)
	}
	dir, kept := t.TempDir(), noise(partBytes+1000)
	writeThen := func(data []byte, outcome error) func(io.Writer) error {
		return func(w io.Writer) error { _, err := w.Write(data); return errors.Join(err, outcome) }
	}
	for _, location := range []string{filepath.Join(dir, "shop"), backuptest.Bucket + "/daily/shop"} {
		place, err := Locate(location)
		if err != nil {
			t.Fatal(err)
		}
		if _, _, err := place.Open(t.Context()); err == nil {
			t.Errorf("%s exists before it is saved", location)
		}
		if err := place.Save(t.Context(), writeThen(kept, nil)); err != nil {
			t.Fatal(err)
		}
		// This is how a stream from a node that dies ends.
		if err := place.Save(t.Context(), writeThen(kept[1:], io.ErrUnexpectedEOF)); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("a failed backup to %s returned %v", location, err)
		}
		content, size, err := place.Open(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		got, err := io.ReadAll(content)
		if err = errors.Join(err, content.Close()); err != nil || size != int64(len(kept)) || !bytes.Equal(got, kept) {
			t.Errorf("%s has %d bytes of %d: %v", location, len(got), size, err)
		}
	}
	if files, _ := os.ReadDir(dir); len(files) != 1 {
		t.Errorf("the directory has %v", files)
	}
	nowhere, err := Locate("s3://absent/shop")
	if err != nil || nowhere.Save(t.Context(), writeThen(kept, nil)) == nil {
		t.Errorf("a backup went to a bucket that does not exist: %v", err)
	}
}

// A node ends a download that is not read for five minutes, and a slow store takes longer than that over one part.
func TestABackupIsReadOnWhileTheStoreTakesAPart(t *testing.T) {
	env := backuptest.Store(t)
	for name, value := range env {
		t.Setenv(name, value)
	}
	store := httputil.NewSingleHostReverseProxy(testkit.Must(url.Parse(env["AWS_ENDPOINT_URL_S3"])))
	readOn := make(chan struct{})
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("partNumber") == "1" {
			half, _ := io.ReadAll(io.LimitReader(r.Body, partBytes/2)) // the store checks the part
			select {
			case <-readOn:
			case <-time.After(30 * time.Second):
				t.Error("the store has taken half of a part, and no more of the backup has been read")
			}
			r.Body = io.NopCloser(io.MultiReader(bytes.NewReader(half), r.Body))
		}
		store.ServeHTTP(w, r)
	}))
	defer front.Close()
	t.Setenv("AWS_ENDPOINT_URL_S3", front.URL)
	const earlyBytes = partBytes + partBytes/4
	place, want := testkit.Must(Locate(backuptest.Bucket+"/shop")), noise(2*partBytes+100)
	testkit.Check(t, place.Save(t.Context(), func(w io.Writer) error {
		_, early := w.Write(want[:earlyBytes])
		close(readOn)
		_, late := w.Write(want[earlyBytes:])
		return errors.Join(early, late)
	}))
	content, _, err := place.Open(t.Context())
	testkit.Check(t, err)
	if got := testkit.Must(io.ReadAll(content)); !bytes.Equal(got, want) {
		t.Errorf("%d bytes were saved, and %d other ones read", len(want), len(got))
	}
	testkit.Check(t, content.Close())
}

// Something in front of the store answers the request that begins an upload with a page of its own.
// The upload then has no ID, and the request that aborts it must not delete the backup that is there.
func TestAnUploadThatNeverBeganSparesTheLastBackup(t *testing.T) {
	for _, status := range []int{http.StatusForbidden, http.StatusOK} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			env := backuptest.Store(t)
			for name, value := range env {
				t.Setenv(name, value)
			}
			write := func(w io.Writer) error { _, err := io.WriteString(w, "a backup"); return err }
			direct := testkit.Must(Locate(backuptest.Bucket + "/shop"))
			testkit.Check(t, direct.Save(t.Context(), write))

			store := httputil.NewSingleHostReverseProxy(testkit.Must(url.Parse(env["AWS_ENDPOINT_URL_S3"])))
			front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				t.Log(r.Method, r.URL)
				if !r.URL.Query().Has("uploads") {
					store.ServeHTTP(w, r)
					return
				}
				w.WriteHeader(status)
				_, _ = io.WriteString(w, "<html><body>Back soon.</body></html>")
			}))
			defer front.Close()
			t.Setenv("AWS_ENDPOINT_URL_S3", front.URL)
			if testkit.Must(Locate(backuptest.Bucket+"/shop")).Save(t.Context(), write) == nil {
				t.Error("the upload succeeded")
			}
			content, _, err := direct.Open(t.Context())
			if err != nil {
				t.Fatalf("the last backup is gone: %v", err)
			}
			testkit.Check(t, content.Close())
		})
	}
}

func TestABackupGoesThroughALinkAndReplacesOnlyAFile(t *testing.T) {
	dir := t.TempDir()
	at := func(name string) string { return filepath.Join(dir, name) }
	save := func(name string) error {
		return file(at(name)).Save(t.Context(), func(w io.Writer) error { _, err := io.WriteString(w, "new"); return err })
	}
	testkit.Check(t, errors.Join(os.WriteFile(at("file"), []byte("old"), 0o600), syscall.Mkfifo(at("pipe"), 0o600),
		os.Symlink("file", at("to-file")), os.Symlink("pipe", at("to-pipe")), os.Symlink("absent", at("to-nothing"))))
	testkit.Check(t, save("to-file"))
	if got := testkit.Must(os.ReadFile(at("file"))); string(got) != "new" {
		t.Errorf("the link's file holds %q", got)
	}
	for _, name := range []string{"pipe", "to-pipe", "to-nothing"} {
		if save(name) == nil {
			t.Errorf("a backup to %s succeeded", name)
		}
	}
	for _, entry := range testkit.Must(os.ReadDir(dir)) {
		if entry.Type().IsRegular() && entry.Name() != "file" {
			t.Errorf("%s has become a file", entry.Name())
		}
	}
}

func TestABrokenConnectionIsNoDamageToABackup(t *testing.T) {
	for name, value := range backuptest.Store(t) {
		t.Setenv(name, value)
	}
	packed := slices.Concat(pack(t, noise(1000))...)
	for _, sent := range []int{1, len(packed) / 2} {
		store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", fmt.Sprint(len(packed)))
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			_, _ = w.Write(packed[:sent])
		}))
		t.Cleanup(store.Close)
		t.Setenv("AWS_ENDPOINT_URL_S3", store.URL)
		t.Setenv("AWS_REGION", "us-east-1")
		content, _, err := testkit.Must(Locate(backuptest.Bucket + "/shop")).Open(t.Context())
		testkit.Check(t, err)
		r, err := NewReader(content)
		if err == nil {
			_, err = io.ReadAll(r)
		}
		if _ = content.Close(); err == nil || errors.Is(err, ErrDamaged) {
			t.Errorf("after %d bytes: %v", sent, err)
		}
	}
}
