package cli

import (
	"archive/tar"
	"bytes"
	"fmt"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/registry"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/static"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"

	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

func (sh shell) writeImage(file string, command, ports, volumes []string) {
	config := v1.Config{Cmd: command, ExposedPorts: map[string]struct{}{}, Volumes: map[string]struct{}{}}
	for _, port := range ports {
		config.ExposedPorts[port] = struct{}{}
	}
	for _, volume := range volumes {
		config.Volumes[volume] = struct{}{}
	}
	built, err := mutate.Config(empty.Image, config)
	testkit.Check(sh.t, err)
	testkit.Check(sh.t, tarball.WriteToFile(sh.path(file), name.MustParseReference("shop"), built))
}

func TestInitWritesASpecThatFindsItsImage(t *testing.T) {
	sh := newShell(t)
	t.Chdir(sh.dir)
	sh.writeImage("My_Shop.tar", []string{"/shop"}, []string{"8080/tcp", "53/udp"}, []string{"/var/lib/shop/"})
	sh.write("specs/other.yaml", "")
	sh.run("init My_Shop.tar -o specs/shop.yaml", exitOK, "Wrote specs/shop.yaml")

	file, err := readSpec("specs/shop.yaml")
	testkit.Check(t, err)
	isImages := file.Name == "my-shop" && file.Port == 8080 && file.State.String() == "/var/lib/shop"
	isSafe := file.Readers == "none" && !file.HasWeakReads()
	if !isImages || file.Command != nil || len(file.Reads) != 1 || !isSafe {
		t.Errorf("the spec is:\n%s", file.text)
	}
	if ref := image.Resolve("specs", file.Image); ref != sh.path("My_Shop.tar") {
		t.Errorf("the spec's image is %q, %v", ref, err)
	}
	sh.run("init My_Shop.tar -o specs/other.yaml", exitFailed, "exists already")
}

func TestInitAsksForWhatTheImageDoesNotSettle(t *testing.T) {
	sh := newShell(t)
	sh.writeImage("shop.tar", nil, nil, []string{"/data", "/data-logs"})
	sh.run("init $DIR/shop.tar -o -", exitUsage, "no TCP port", "no command")
	sh.run("init $DIR/shop.tar -o - --port 80 --state data -- /shop", exitUsage, "not an absolute path")
	text := sh.run("init $DIR/shop.tar -o - --port 80 --state /data -- /shop --listen :80", exitOK, "/data-logs is outside /data")
	if got, err := spec.Parse("", []byte(text)); err != nil || !slices.Equal(got.Command, []string{"/shop", "--listen", ":80"}) {
		t.Errorf("the spec is:\n%s\n%v", text, err)
	}
}

// withAdvice returns a draft as it is once its owner has taken the advice on `scratch`.
func withAdvice(text string) spec.Spec {
	text = regexp.MustCompile(`(?m)^(?: *scratch: .*\n)?( *)# scratch:`).ReplaceAllString(text, "${1}scratch:")
	return testkit.Must(spec.Parse("", []byte(text)))
}

func TestInitWritesNoScratchThatItHasGuessed(t *testing.T) {
	sh := newShell(t)
	besideShop(sh, "tmpfs: [/tmp]")
	sh.writeImage("job.tar", []string{"/job"}, nil, nil)
	for command, want := range map[string]string{
		"init $DIR/job.tar -o - --port 80":                                           "[]",
		"init --compose $DIR/compose.yaml --name shop -o - --image job=$DIR/job.tar": "[/tmp]",
	} {
		text := sh.run(command, exitOK)
		var listed []string
		for _, c := range testkit.Must(spec.Parse("", []byte(text))).Containers() {
			listed = append(listed, c.RootScratch...)
		}
		if fmt.Sprint(listed) != want || !strings.Contains(text, "# scratch: [") {
			t.Errorf("%s gave:\n%s", command, text)
		}
	}
}

func TestInitNeedsNoStateAndKeepsLogsLocal(t *testing.T) {
	sh := newShell(t)
	for volumes, want := range map[string]string{
		"":                  "[] [/var/log]",
		"/a /a/b /a-b":      "[/a, /a-b] [/var/log]",
		"/var/log/journals": "/var/log/journals []",
	} {
		sh.writeImage("shop.tar", []string{"/shop"}, []string{"80/tcp"}, strings.Fields(volumes))
		text := sh.run("init $DIR/shop.tar -o -", exitOK)
		if got := withAdvice(text); fmt.Sprint(got.State, got.RootScratch) != want {
			t.Errorf("the volumes %q gave:\n%s", volumes, text)
		}
	}
}

// A cache under `scratch` rules out live readers.
func TestInitListsNoCacheThatOnlyTheBaseSystemUses(t *testing.T) {
	sh := newShell(t)
	for file, isListed := range map[string]bool{"var/cache/apt/list": false, "var/cache/nginx/pages": true} {
		var files bytes.Buffer
		testkit.Check(t, tar.NewWriter(&files).AddFS(fstest.MapFS{file: {}}))
		layer := static.NewLayer(files.Bytes(), types.DockerUncompressedLayer)
		built := testkit.Must(mutate.AppendLayers(empty.Image, layer))
		testkit.Check(t, tarball.WriteToFile(sh.path("debian.tar"), name.MustParseReference("shop"), built))
		text := sh.run("init $DIR/debian.tar -o - --port 80 -- /shop", exitOK)
		if strings.Contains(text, "/var/cache]") != isListed {
			t.Errorf("an image with %s gave:\n%s", file, text)
		}
	}
}

func TestInitListsNoScratchWhereAFileOfTheImagePutsData(t *testing.T) {
	sh := newShell(t)
	for _, test := range []struct {
		file, text string
		isScratch  bool
	}{
		{file: "etc/kafka.conf", text: "log.dirs=/var/log/kafka\n"},
		{file: "opt/server.xml", text: "<dir>/var/log/kafka</dir>"},
		{file: "named", text: "dir /var/log/kafka"},
		{"etc/kafka.conf", "# log.dirs=/var/log/kafka\nlog=/var/log/kafka.log\n", true},
		{"usr/lib/tmpfiles.d/var.conf", "d /var/log 0755", true},
	} {
		built := imageWithFile(t, test.file, test.text)
		testkit.Check(t, tarball.WriteToFile(sh.path("kafka.tar"), name.MustParseReference("kafka"), built))
		text := sh.run("init $DIR/kafka.tar -o - --port 80 -- /kafka /named", exitOK)
		if withAdvice(text).Container("").IsScratch("/var/log/kafka") != test.isScratch {
			t.Errorf("%+v gave:\n%s", test, text)
		}
	}
}

func TestInitListsNoScratchWhereAFileOfARegistrysImagePutsData(t *testing.T) {
	server := httptest.NewServer(registry.New())
	defer server.Close()
	ref := server.Listener.Addr().String() + "/kafka"
	built := imageWithFile(t, "etc/kafka.conf", "log.dirs=/var/log/kafka\n")
	testkit.Check(t, remote.Write(testkit.Must(name.ParseReference(ref)), built))
	text := newShell(t).run("init "+ref+" -o - --port 80 -- /kafka /etc/kafka.conf", exitOK)
	if withAdvice(text).Container("").IsScratch("/var/log/kafka") {
		t.Errorf("the data would be scratch:\n%s", text)
	}
}

func imageWithFile(t *testing.T, file, text string) v1.Image {
	t.Helper()
	var files bytes.Buffer
	archive := tar.NewWriter(&files)
	testkit.Check(t, archive.AddFS(fstest.MapFS{file: {Data: []byte(text)}}))
	testkit.Check(t, archive.Close())
	return testkit.Must(mutate.AppendLayers(empty.Image, static.NewLayer(files.Bytes(), types.DockerUncompressedLayer)))
}

func TestNoRepeatedFlagIsDropped(t *testing.T) {
	sh := newShell(t)
	sh.writeImage("shop.tar", []string{"/shop"}, []string{"80/tcp"}, nil)
	sh.write("compose.yaml", "services: {web: {build: ., ports: ['80:80']}}")
	for _, source := range []string{"$DIR/shop.tar", "--compose $DIR/compose.yaml --name shop"} {
		text := sh.run("init "+source+" -o - --state /db --state /files --port 80 --port 80", exitOK)
		if got, err := spec.Parse("", []byte(text)); err != nil || got.State.String() != "[/db, /files]" {
			t.Errorf("the spec is:\n%s\n%v", text, err)
		}
	}
	for _, line := range []string{
		"init $DIR/shop.tar --port 80 --port 81", "init --compose a.yaml --name a --name b",
		"init --compose a.yaml --image web=a --image db=b,web=c", "deploy a.yaml --secrets a.env --secrets b.env",
		"deploy a.yaml --import a --import b", "--config a.yaml list --config b.yaml",
	} {
		sh.run(line, exitUsage, "takes only one value")
	}
}

func TestNameOfImage(t *testing.T) {
	for ref, want := range map[string]string{"./shop.tar.gz": "shop", "example.com:5000/team/shop:1.2": "shop", "shop@sha256:0f": "shop", ".": "app"} {
		if got := nameOfImage(ref); got != want {
			t.Errorf("%s is named %q, want %q", ref, got, want)
		}
	}
}

// What an image declares is somebody else's text, and must never add keys to a spec.
func FuzzDraft(f *testing.F) {
	for _, text := range []string{"/shop", "null", "a: b", "x\nf: 0", "x\u0085f: 0", "x\u2028f: 0", "a]#"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		d := starter{name: "shop", image: "shop", port: 80, state: spec.Paths{"/data"}}
		want, _ := spec.Parse("", []byte(d.text(image.Declared{})))
		if got, err := spec.Parse("", []byte(d.text(image.Declared{Command: []string{text}}))); err != nil || !got.Equal(want) {
			t.Errorf("an image whose command is %q gives %+v, %v", text, got, err)
		}
	})
}

func TestInitWritesPortsForWhatDoesNotSpeakHTTP(t *testing.T) {
	sh := newShell(t)
	sh.writeImage("db.tar", []string{"/db"}, []string{"3306/tcp", "33060/tcp"}, []string{"/data"})
	sh.writeImage("forge.tar", []string{"/forge"}, []string{"22/tcp", "3000/tcp"}, []string{"/data"})
	sh.write("db.yaml", "services: {db: {image: ./db.tar}}")
	sh.write("both.yaml", "services: {web: {build: ., ports: ['80:80']}, db: {image: ./db.tar, ports: ['3306:3306']}}")
	for args, want := range map[string]string{
		"$DIR/db.tar": "mysql 3306", "$DIR/db.tar --tcp-port 7000": "tcp-7000 7000", "$DIR/forge.tar": "http 3000",
		"$DIR/forge.tar --port 3000 --tcp-port 22": "http 3000 ssh 22",
		"--compose $DIR/db.yaml --name a":          "mysql 3306",
		"--compose $DIR/both.yaml --name a":        "http 80 mysql 3306",
	} {
		text := sh.run("init -o - "+args, exitOK)
		var got []string
		for _, port := range new(testkit.Must(spec.Parse("", []byte(text)))).AllPorts() {
			got = append(got, fmt.Sprint(port.Name, " ", port.Port))
		}
		if strings.Join(got, " ") != want {
			t.Errorf("init %s wrote:\n%s", args, text)
		}
	}
}
