package compose

import (
	"context"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/compose-spec/compose-go/v2/types"

	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/testkit"
)

// convertedValues has a value for each key that is converted, which must change a draft.
var convertedValues = map[string]string{
	"build": ".", "cap_add": "[NET_ADMIN]", "command": "[a]", "configs": "[a]", "container_name": "ab", "cpus": "1",
	"depends_on": "[web]", "entrypoint": "[a]", "env_file": "a.env", "environment": "[A=b]", "expose": "[81]",
	"healthcheck": "{test: a}", "hostname": "a", "image": "other", "init": "true", "links": "['web:a']",
	"mem_limit": "1g", "networks": "[a]", "ports": "['81']", "profiles": "[a]", "restart": "always", "scale": "0",
	"secrets": "[a]", "stop_grace_period": "20s", "stop_signal": "SIGINT", "tmpfs": "/own/tmp", "user": "a",
	"volumes": "[/a]", "volumes_from": "[web]", "working_dir": "/a", "extends": "{file: compose.yaml, service: web}",
}

// fill gives a field some value other than its zero.
func fill(v reflect.Value) {
	switch kind := v.Kind(); {
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
	case kind == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
	case kind == reflect.Map:
		v.Set(reflect.MakeMap(v.Type()))
		v.SetMapIndex(reflect.ValueOf("a"), reflect.Zero(v.Type().Elem()))
	case kind == reflect.Bool:
		v.SetBool(true)
	case kind == reflect.String, v.CanInt(), v.CanUint(), v.CanFloat():
		v.Set(reflect.ValueOf('a').Convert(v.Type()))
	}
}

func TestEveryFieldOfAServiceIsConvertedNotedOrRefused(t *testing.T) {
	dir := t.TempDir()
	write := func(name, text string) string {
		testkit.Check(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644))
		return filepath.Join(dir, name)
	}
	write("a.env", "A=b")
	base := write("compose.yaml", "services: {web: {image: web, ports: ['80']}, side: {image: side, volumes: [/own]}}")
	draftWith := func(keys string) Draft {
		return testkit.Must(Convert(t.Context(), base, Options{
			State:     []string{"/data"},
			Overrides: []string{write("more.yaml", "services: {side: {"+keys+"}}")},
			Inspect:   func(context.Context, string) (image.Declared, error) { return image.Declared{}, nil },
		}))
	}
	plain := draftWith("")
	for _, field := range reflect.VisibleFields(reflect.TypeFor[types.ServiceConfig]()) {
		key, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		if isNoKey := slices.Contains([]string{"-", "name", "#extensions"}, key); isNoKey || field.Anonymous {
			continue
		}
		if value, isConverted := convertedValues[key]; isConverted {
			if reflect.DeepEqual(draftWith(key+": "+value), plain) {
				t.Errorf("%s makes no difference", key)
			}
			continue
		}
		var c conversion
		var s service
		fill(reflect.ValueOf(&s.ServiceConfig).Elem().FieldByIndex(field.Index))
		c.noteOtherKeys(&s)
		if said := slices.Concat(c.Notes, c.Refusals); !strings.Contains(strings.Join(said, " "), key) {
			t.Errorf("%s is not named in %q", key, said)
		}
	}
}
