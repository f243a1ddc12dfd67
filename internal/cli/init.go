package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/spec"
)

// starterText has only what needs no knowledge of the app.
const starterText = `# Written by "driftwell init". "driftwell check" tries it on this machine.
name: %s
image: %s
%s%s%s
%s# outbound: true # without this the app can send no mail, and call no API
# sleep: never # for an app with timers of its own; an idle one is stopped after 5m
# stop_grace: 10s # how long the app may take to save and exit
`

// readsText is in every draft that has a port for HTTP. It states no level, so reads are linearizable until
// `check --write` adds one with the readers that gain by it.
const readsText = `
# Reads are linearizable: each shows every write that was acknowledged before it.
# All other requests are writes, whose responses are saved at several sites.
reads:
  - GET /
# writes: [GET /confirm/] # any GET whose changes must be saved, and made only once
`

var (
	notInName = regexp.MustCompile(`[^a-z0-9]+`)
	// plainText needs no quotes in YAML. It begins with a letter or a path, so it cannot be read as a number.
	plainText = regexp.MustCompile(`^\.{0,2}[/a-zA-Z]([\w./:@-]*\w)?$`)
)

// starter is the little that a spec must say. What is left zero is taken from the image.
type starter struct {
	name, image string
	key         string
	state       spec.Paths
	scratch     []string
	port        int
	// rawPorts are for other protocols than HTTP, and sparePorts may be.
	rawPorts, sparePorts []int
	command              []string
}

func newInitCommand() *cobra.Command {
	var d starter
	var from composeSource
	cmd := &cobra.Command{
		Use:   "init IMAGE [-- COMMAND...] | init --compose FILE",
		Short: "Write a spec for an image, or from a Compose file",
		Long: "Write a spec for an image: a `docker save` archive, an OCI layout or a registry reference.\n" +
			"The port, the state directories and the command are the image's own, if it declares them.\n\n" +
			"With --compose, the file's web service becomes the app and the others its sidecars. What cannot\n" +
			"be carried over is listed, here and at the top of the spec.",
		Example: "  driftwell init ./shop.tar\n  driftwell init ./pocketbase.tar --port 8090 --state /data -- /pocketbase serve --dir /data\n" +
			"  driftwell init --compose compose.yaml --image web=./shop.tar",
		Args: func(cmd *cobra.Command, args []string) error {
			if len(from.files) > 0 {
				return exactArgs()(cmd, args)
			}
			if from.web != "" || len(from.images) > 0 || from.force {
				return usageError{errors.New("--web, --image and --force go with --compose")}
			}
			if dash := cmd.ArgsLenAtDash(); dash >= 0 {
				args = args[:dash]
			}
			return exactArgs("IMAGE")(cmd, args)
		},
	}
	cmd.Flags().StringVar(&d.name, "name", "", "the service's `name` (default: the image's, or the Compose project's)")
	cmd.Flags().IntVar(&d.port, "port", 0, "the `port` on which the app speaks HTTP")
	cmd.Flags().IntSliceVar(&d.rawPorts, "tcp-port", nil, "a `port` on which it speaks another protocol; may be repeated")
	cmd.Flags().StringArrayVar((*[]string)(&d.state), "state", nil,
		"a `directory` whose data must outlive a new image; may be repeated")
	cmd.Flags().StringVar(&d.key, "instances", "",
		"give each key an instance; `where` it is: host, \"header NAME\" or \"path /PREFIX/{key}/\"")
	output := cmd.Flags().StringP("output", "o", "driftwell.yaml", "the `file` to create, or - for stdout")
	cmd.Flags().StringArrayVar(&from.files, "compose", nil, "a Compose `file` to convert; repeat it to merge others in")
	cmd.Flags().BoolVar(&from.force, "force", false, "write a spec even if it lacks something that a container needs")
	cmd.Flags().StringVar(&from.web, "web", "", "the Compose `service` that clients reach (default: the one that publishes a port)")
	cmd.Flags().StringToStringVar(&from.images, "image", nil, "the image to use for a Compose service, as `SERVICE=IMAGE`")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		var text string
		if len(from.files) > 0 {
			text, err = from.draft(cmd, d, *output)
		} else {
			text, err = d.draft(cmd, args, *output)
		}
		if err == nil && d.key != "" {
			text += "instances: {key: " + yamlText(d.key) + "}\n"
			_, err = spec.Parse(*output, []byte(text))
		}
		if err != nil {
			return err
		}
		if *output == "-" {
			_, err := io.WriteString(cmd.OutOrStdout(), text)
			return err
		}
		mode := fs.FileMode(0o644)
		if len(from.files) > 0 {
			mode = 0o600 // It holds the values of variables, and one may be a password that looks like none.
		}
		if err := disk.WriteNew(*output, mode, []byte(text)); errors.Is(err, fs.ErrExist) {
			return errExists(*output)
		} else if err != nil {
			return err
		}
		if !strings.Contains(text, readsText) {
			note(cmd, "Wrote %[1]s. Run `driftwell deploy %[1]s`, and then `driftwell proxy` to connect.", *output)
			return nil
		}
		note(cmd, "Wrote %[1]s, in which every GET is a read. Run `driftwell deploy %[1]s`, "+
			"or try it first with `driftwell check %[1]s`.", *output)
		return nil
	}
	return cmd
}

func errExists(output string) error {
	return fmt.Errorf("%s exists already: remove it, or name another file with --output", output)
}

// draft returns the text of a valid spec for the image and command in args.
func (d starter) draft(cmd *cobra.Command, args []string, output string) (string, error) {
	declared, err := image.Inspect(cmd.Context(), args[0], args[1:]...)
	if err != nil {
		return "", err
	}
	d.name, d.image, d.command = cmp.Or(d.name, nameOfImage(args[0])), imageFrom(filepath.Dir(output), args[0]), args[1:]
	if err := d.complete(declared); err != nil {
		return "", usageError{err}
	}
	d.scratch = spec.UsualScratch(slices.Concat(d.state, declared.Volumes), slices.Concat(d.command, declared.Settings()))
	// A cache that is scratch rules out live readers, so it is suggested only where it could be of use.
	d.scratch = slices.DeleteFunc(d.scratch, func(dir string) bool {
		return dir == spec.CacheDir && image.Lacks(cmd.Context(), args[0], spec.IsAppsCache)
	})
	text := d.text(declared)
	if _, err := spec.Parse(output, []byte(text)); err != nil {
		return "", err
	}
	for _, volume := range declared.Volumes {
		holdsIt := func(dir string) bool { return strings.HasPrefix(path.Clean(volume)+"/", path.Clean(dir)+"/") }
		if !slices.ContainsFunc(d.state, holdsIt) {
			note(cmd, "The image's volume %s is outside %s, so a new image will not find what the app writes there.",
				printable(volume), printable(d.state.String()))
		}
	}
	return text, nil
}

// complete takes the image's volumes for the state, as Docker does.
func (d *starter) complete(declared image.Declared) error {
	if len(d.state) == 0 {
		d.state = outermost(declared.Volumes)
	}
	var noCommand error
	if len(d.command)+len(declared.Command) == 0 {
		noCommand = errors.New("the image has no command: give one after --")
	}
	return errors.Join(d.choosePorts(declared.Ports), noCommand)
}

// outermost leaves out each directory that lies in another.
func outermost(dirs []string) (outer []string) {
	for _, dir := range dirs {
		dir = path.Clean(dir)
		if !slices.ContainsFunc(outer, func(other string) bool { return spec.IsWithin(dir, other) }) {
			outer = append(slices.DeleteFunc(outer, func(other string) bool { return spec.IsWithin(other, dir) }), dir)
		}
	}
	return outer
}

func theOnly[T comparable](into *T, declared []T, what, advice string) error {
	var zero T
	switch {
	case *into != zero:
	case len(declared) == 0:
		return fmt.Errorf("the image declares no %s: %s", what, advice)
	case len(declared) > 1:
		return fmt.Errorf("the image declares the %ss %s: %s", what, printable(fmt.Sprint(declared)), advice)
	default:
		*into = declared[0]
	}
	return nil
}

func (d starter) text(declared image.Declared) string {
	command := "# command: " + yamlList(declared.Command) + " # the image's own"
	if len(d.command) > 0 {
		command = "command: " + yamlList(d.command)
	}
	ports, requests := portsText(d.rawPorts, d.sparePorts), "\n"
	if d.port != 0 {
		ports = fmt.Sprintf("port: %d\n%s", d.port, ports)
		requests = readsText + "\n# health: /healthz # a path that succeeds once the app is ready\n"
	}
	files := "# state: /data # every file is replicated, but only those in this directory outlive a new image\n"
	if len(d.state) > 0 {
		files = "state: " + yamlPaths(d.state) + " # every file is replicated, but only these outlive a new image\n"
	}
	if len(d.scratch) > 0 {
		files += scratchAdvice(d.scratch) + "\n"
	}
	return fmt.Sprintf(starterText, yamlText(d.name), yamlText(d.image), ports, files, command, requests)
}

// scratchAdvice is a comment, since only an app's owner knows that a directory holds no data.
func scratchAdvice(dirs []string) string {
	return "# scratch: " + yamlList(dirs) + " # not replicated, so only if they hold no data"
}

// yamlText writes any text on one line, and quotes it only if need be.
func yamlText(text string) string {
	if plainText.MatchString(text) && !slices.Contains([]string{"null", "true", "false"}, strings.ToLower(text)) {
		return text
	}
	return strconv.Quote(text) // YAML has all of Go's escapes
}

// yamlPaths writes a single path without brackets.
func yamlPaths(paths spec.Paths) string {
	if len(paths) == 1 {
		return yamlText(paths[0])
	}
	return yamlList(paths)
}

func yamlList(texts []string) string {
	items := make([]string, len(texts))
	for i, text := range texts {
		items[i] = yamlText(text)
	}
	return "[" + strings.Join(items, ", ") + "]"
}

// nameOfImage makes "shop" of "./shop.tar" and of "example.com/team/shop:1.2".
func nameOfImage(ref string) string {
	base := strings.ToLower(path.Base(ref))
	if end := strings.IndexAny(base, ".:@"); end >= 0 {
		base = base[:end]
	}
	return cmp.Or(strings.Trim(notInName.ReplaceAllString(base, "-"), "-"), "app")
}

// imageFrom returns ref as a spec in dir must give it.
func imageFrom(dir, ref string) string {
	if _, err := os.Stat(ref); err != nil || filepath.IsAbs(ref) {
		return ref
	}
	from, _ := filepath.Abs(dir) // Stat has shown that there is a working directory
	to, _ := filepath.Abs(ref)
	relative, _ := filepath.Rel(from, to)
	if filepath.IsLocal(relative) {
		return "./" + relative
	}
	return relative
}

func newSchemaCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "schema",
		Short: "Print the JSON Schema of specs, for editors",
		Example: "  driftwell schema > driftwell.schema.json\n" +
			"  sed -i '1i # yaml-language-server: $schema=driftwell.schema.json' driftwell.yaml",
		Args: exactArgs(),
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, err := io.WriteString(cmd.OutOrStdout(), spec.Schema)
			return err
		},
	}
}
