package app

import (
	"encoding/hex"
	"fmt"
	"github.com/driftwell/driftwell/internal/control/release"
	"io"
	"math/rand/v2"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

// Every container has a lineWriter in the node's own heap, which no tenant's share counts, and a service has up to nine.
func TestMaskingSecretsTakesLittleOfTheNodesMemory(t *testing.T) {
	heapBytes := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	for name, manyLines := range map[string]bool{"control": false, "short lines": true} {
		t.Run(name, func(t *testing.T) {
			secrets, before := mostSecrets(t, manyLines), heapBytes()
			w := newLineWriter(io.Discard, secrets)
			testkit.Must(w.Write([]byte("ready\n")))
			if kept := heapBytes() - before; kept > 16<<20 {
				t.Errorf("1 MiB of secrets keeps %d MiB of the node's heap for each container", kept>>20)
			}
			runtime.KeepAlive(w)
		})
	}
}

// mostSecrets returns as many secrets as a service may have. Each is as long as it may be, and
// is either one line or lines of four characters, which come in pairs that differ only in the last.
func mostSecrets(t *testing.T, manyLines bool) map[string]string {
	var everyByte strings.Builder // widens each of the replacer's tables
	for r := rune(0xa1); r < 0x800; r += 0x3f {
		everyByte.WriteString(string([]rune{r, r + 1, r + 32}))
	}
	secrets, n := map[string]string{}, 0
	for i := range release.MaxSecrets {
		var value strings.Builder
		if i == 0 {
			value.WriteString(everyByte.String())
		}
		for ; value.Len()+10 <= release.MaxSecretBytes; n++ {
			const first, choices = '!', 94
			start := string([]byte{byte(first + n%choices), byte(first + n/choices%choices), byte(first + n/choices/choices)})
			if manyLines {
				value.WriteString("\n" + start + "a\n" + start + "b")
			} else {
				value.WriteString("-" + start + "a-" + start + "b")
			}
		}
		name := fmt.Sprint("SECRET_", i)
		secrets[name] = value.String()
		testkit.Check(t, release.CheckSecret(name, secrets[name]))
	}
	return secrets
}

func TestEveryLineOfEverySecretIsMasked(t *testing.T) {
	secrets := mostSecrets(t, true)
	secrets["LONGER"], secrets["SHORTER"], secrets["BETWEEN"] = "hunter2222", "hunter", "hunter1"
	var out strings.Builder
	w := newLineWriter(&out, secrets)
	testkit.Must(w.Write([]byte("x hunter2222 hunter33 hunte\n")))
	if got, want := out.String(), "x [secret] [secret]33 hunte\n"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	for _, value := range secrets {
		out.Reset()
		last := value[strings.LastIndex(value, "\n")+1:]
		testkit.Must(w.Write([]byte(last + "\n")))
		if out.String() != "[secret]\n" {
			t.Errorf("%q became %q", last, &out)
		}
	}
}

// A container has not ended until its output has been read.
func TestMaskingSecretsTakesLittleOfTheNodesTime(t *testing.T) {
	secrets := map[string]string{}
	for length := minMaskedBytes; length < 1400; length++ {
		secrets[strconv.Itoa(length)] = strings.Repeat("b", length) + "a"
	}
	timeFor := func(letter string) time.Duration {
		least := time.Hour
		for range 3 {
			w, start := newLineWriter(io.Discard, secrets), time.Now()
			testkit.Must(w.Write([]byte(strings.Repeat(letter, maxLineBytes) + "\n")))
			least = min(least, time.Since(start))
		}
		return least
	}
	if plain, crafted := timeFor("c"), timeFor("b"); crafted > 200*time.Millisecond+100*plain {
		t.Errorf("a line that nearly matches every secret takes %v, and another %v", crafted, plain)
	}
}

func TestTheLongestSecretIsFound(t *testing.T) {
	word := func(length int) string { return strconv.FormatUint(rand.Uint64()|1<<63, 2)[1:][:length] }
	for range 200 {
		secrets := map[string]string{}
		for i := range 30 {
			secrets[strconv.Itoa(i)] = word(minMaskedBytes + rand.IntN(5))
		}
		w := newLineWriter(io.Discard, secrets)
		for range 50 {
			text, want := word(rand.IntN(10)), 0
			for _, secret := range secrets {
				if strings.HasPrefix(text, secret) {
					want = max(want, len(secret))
				}
			}
			if got := w.longestSecretAt(text); got != want {
				t.Fatalf("%s begins with %d bytes of %v, not %d", text, want, w.secrets, got)
			}
		}
	}
}

// Workers that share a pipe each flush a full buffer, wherever in a line that ends.
func TestASecretThatAnotherProcessCutsInTwoIsMasked(t *testing.T) {
	const secret = "t0Yc9QwLm4Hn2ZgXe7Vb5KsJ"
	for at := 1; at < len(secret); at++ {
		var out strings.Builder
		w := newLineWriter(&out, map[string]string{"KEY": secret, "URL": "postgresql://shop:" + secret + "@db"})
		testkit.Must(fmt.Fprintf(w, "key %spostgresql is down\nanother%s fails\n", secret[:at], secret[at:]))
		for from := range len(secret) - minEndBytes + 1 {
			if strings.Contains(out.String(), secret[from:from+minEndBytes]) {
				t.Fatalf("the log has %q", &out)
			}
		}
		if !strings.Contains(out.String(), "postgresql is down\nanother") {
			t.Errorf("more than the secret is masked in %q", &out)
		}
	}
}

// logOfCut returns the log of a secret inside which another process has printed a line.
func logOfCut(beginning, rest string) string {
	var out strings.Builder
	w := newLineWriter(&out, map[string]string{"KEY": beginning + rest})
	testkit.Must(io.WriteString(w, "key "+beginning+"[another's line]\n"+rest+" fails\n"))
	return out.String()
}

func TestAShortSecretThatAnotherProcessCutsInTwoIsMasked(t *testing.T) {
	t.Parallel()
	if log := logOfCut("t0Yc9Q", "wLm4Hn"); log != "key [secret][another's line]\n[secret] fails\n" {
		t.Errorf("the log has %q", log)
	}
	for _, secret := range []string{"t0Yc9QwLm4Hn", "correcthorse", "7305918264"} {
		for at := 1; at <= len(secret)-minPieceBytes; at++ {
			if log := logOfCut(secret[:at], secret[at:]); !strings.HasSuffix(log, "line]\n[secret] fails\n") {
				t.Errorf("the log has %q", log)
			}
		}
	}
}

// Masking is a courtesy: a beginning that reads as a word is logged before anything shows that a secret follows.
func TestOnlyTheRestOfACutSecretIsMaskedIfItBeginsAsAWord(t *testing.T) {
	t.Parallel()
	log := logOfCut("correct", "horse")
	if log != "key correct[another's line]\n[secret] fails\n" {
		t.Errorf("the log has %q", log)
	}
}

func TestAnEncodedOrVeryShortSecretIsLoggedAsTheAppPrintsIt(t *testing.T) {
	t.Parallel()
	const key, pin = "t0Yc9QwLm4Hn", "731"
	var log strings.Builder
	encoded := hex.EncodeToString([]byte(key))
	w := newLineWriter(&log, map[string]string{"KEY": key, "PIN": pin})
	testkit.Must(fmt.Fprintln(w, key, encoded, pin))
	if log.String() != "[secret] "+encoded+" "+pin+"\n" {
		t.Errorf("the log has %q", &log)
	}
}
