package e2e_test

import (
	"archive/tar"
	"bytes"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/rig"
)

// tarOf fills each file with bytes that are not zero.
func tarOf(t *testing.T, headers ...tar.Header) []byte {
	var out bytes.Buffer
	w := tar.NewWriter(&out)
	for _, h := range headers {
		testkit.Check(t, w.WriteHeader(&h))
		testkit.Must(w.Write(bytes.Repeat([]byte{1}, int(h.Size))))
	}
	testkit.Check(t, w.Close())
	return out.Bytes()
}

// The attacker uses the API itself, since the command line would refuse much of this before sending it.
func TestInputThatCostsMoreThanItsSizeIsRefusedAndTheNeighboursGoOn(t *testing.T) {
	s := newStreet(t, "4GiB", "--disk", "16MiB")
	client := admin.NewClient(s.mallory.ClientConfig())
	defer client.Close()
	restore := true
	deploy := func(words, more string, state []byte, layer ...tar.Header) {
		t.Helper()
		var packed bytes.Buffer
		request := admin.Deployment{Spec: "name: costly\nimage: x\nport: 80\nstate: /data\n" + more, Primary: "london", Restore: restore && state != nil}
		request.Sources.Incarnations = []id.Incarnation{1}
		request.ImageDigest = testkit.Must(image.Pack(t.Context(), imageWith(s.Cluster, nil, layer...), nil, &packed))
		img := io.NewSectionReader(bytes.NewReader(packed.Bytes()), 0, int64(packed.Len()))
		var stream io.Reader
		if state != nil {
			stream = bytes.NewReader(state)
		}
		if _, err := client.Deploy(t.Context(), "costly", request, img, stream, func(operator.Progress) {}); !strings.Contains(fmt.Sprint(err), words) {
			t.Errorf("a deploy should fail with %q: %.300v", words, err)
		}
	}
	deploy("aliases", "health: &a /"+strings.Repeat("x", 100<<10)+"\ncommand: ["+strings.Repeat("*a,", 10_000)+"]", nil)
	deploy("at most", "reads: ["+strings.Repeat("/a,", 15_000)+"]", nil)
	var crossing []string
	for i := range 240 {
		crossing = append(crossing, fmt.Sprintf("'/a%d/{x}', '/{x}/b%d'", i, i))
	}
	deploy("conflicts with", "reads: ["+strings.Join(crossing, ",")+"]", nil)
	deploy("request_timeout is at most 5m", "limits: {request_timeout: 1h}", nil)
	deploy("cluster's domain", "hosts: [login."+s.honest.Name+".localhost]", nil)
	deploy("too long or too deep", "", nil,
		tar.Header{Typeflag: tar.TypeSymlink, Name: "l", Linkname: strings.Repeat(strings.Repeat("d", 250)+"/", 14)}, tar.Header{Name: "l/file"})
	scattered := []tar.Header{{Name: "sparse", PAXRecords: map[string]string{"DRIFTWELL.size": fmt.Sprint(1 << 43)}}}
	for i := range 3000 { // three quarters of the quota, if only the blocks counted
		scattered = append(scattered, tar.Header{Name: "sparse", Size: 1, PAXRecords: map[string]string{"DRIFTWELL.offset": fmt.Sprint((i+1)<<27 - 1)}})
	}
	restore = false
	deploy("no space", "", tarOf(t, scattered...))
	// An app can come to have so many, by removing files afterwards. So a restore takes them, but no more than an app could have.
	restore, scattered = true, []tar.Header{{Name: "sparse", PAXRecords: map[string]string{"DRIFTWELL.size": fmt.Sprint(1 << 44)}}}
	for i := range 21_000 { // a little more than the quota and its overdraft
		scattered = append(scattered, tar.Header{Name: "sparse", Size: 1, PAXRecords: map[string]string{"DRIFTWELL.offset": fmt.Sprint((i+1)<<29 - 1)}})
	}
	deploy("no space", "", tarOf(t, scattered...))
	deep := strings.Repeat(strings.Repeat("d", 250)+"/", 16)
	var repeated, distinct []tar.Header
	for i := range 5000 {
		repeated, distinct = append(repeated, tar.Header{Name: deep}), append(distinct, tar.Header{Name: fmt.Sprint(deep, i, "/")})
	}
	// A directory is remembered by its own name, and once however often it comes, so these imports get as far as their last entries.
	deploy("last-entry", "", tarOf(t, append(distinct, tar.Header{Typeflag: tar.TypeChar, Name: "last-entry"})...))
	deploy("last-entry", "", tarOf(t, append(repeated, tar.Header{Typeflag: tar.TypeChar, Name: "last-entry"})...))
	deploy("no space", "", append(tarOf(t), tarOf(t, tar.Header{Name: "ledger.1", Size: 40 * mebibyte})...))
	deploy("not one of its files", "", append(tarOf(t), tarOf(t, tar.Header{Name: "hoard", Size: mebibyte})...))

	// A stranger's large answers would come to twice the ledger's size. They are refused, and displace nobody else's.
	n := s.mallory.Deploy(rig.Hostile(apps.Neighbour).With(rig.Spec{"limits": rig.Spec{"ledger": "1MiB"}}), "--primary", "london")
	n.Expect("200", streetNode, "POST /echo", "", "Idempotency-Key", "first")
	large := "POST /echo?" + strings.Repeat("x", 32<<10)
	for i := range 64 {
		// The first 20 fit in a client's share, and the last 32 would be past the ledger's end.
		if got := n.Send(streetNode, large, "").Outcome(); (got != "200" || i >= 32) && (got != "503 full" || i < 20) {
			t.Fatalf("large answer %d: %s", i, got)
		}
	}
	if again := n.Expect("200", streetNode, "POST /echo", "", "Idempotency-Key", "first"); again.Header.Get("Idempotent-Replayed") == "" {
		t.Errorf("the first write ran again: %s", again.Body)
	}

	forged := []string{"Forwarded", "host=forged", "X_Forwarded_Host", "forged", "X-Forwarded-For", "forged", "Driftwell-Primary", "forged"}
	if echo := n.Expect("200", streetNode, "GET /echo", "", forged...); strings.Contains(echo.Body, "forged") {
		t.Errorf("the app got %s", echo.Body)
	}
	conn := testkit.Must(net.Dial("tcp", strings.TrimPrefix(s.Gateway(streetNode), "http://")))
	defer conn.Close()
	testkit.Must(fmt.Fprintf(conn, "GET x:http://other/echo HTTP/1.1\r\nHost: %s\r\nConnection: close\r\n\r\n", n.Name))
	if said := testkit.Must(io.ReadAll(conn)); !bytes.Contains(said, []byte("must be a path")) {
		t.Errorf("a target that is no path got %s", said)
	}
	s.wentOn()
}
