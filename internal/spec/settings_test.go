package spec_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

const plainShop = "name: shop\nimage: shop.tar\nport: 80\nstate: /data\n"

func TestEachContainerSettingIsStored(t *testing.T) {
	for _, text := range []string{
		"", "user: 1:1", "working_dir: /", "init: true", "files: {/a: b, /c: {text: ''}}", "aliases: [web]",
		"health_check: {command: [ok]}", "forward: [{path: /a, port: 81}]", "sidecars: {a: {image: a, run: once}}",
		"sidecars: {a: {image: a, after_app: true}}", "sidecars: {a: {image: a, shares: [/data]}}",
		"sidecars: {a: {image: a, shares: [{path: /x, from: 'b:/y'}]}, b: {image: b, state: /y}}", "seed: {/data: a}",
	} {
		s, stored := testkit.Must(spec.Parse("", []byte(plainShop+text))), spec.Spec{}
		testkit.Check(t, json.Unmarshal(testkit.Must(json.Marshal(s)), &stored))
		if !stored.Equal(s) || s.HasContainerSettings() != (text != "") {
			t.Errorf("%q gave %+v, and was stored as %+v", text, s, stored)
		}
	}
}

func TestMistakesInContainerSettings(t *testing.T) {
	for text, want := range map[string]string{
		"user: 'a:'":        "not a user",
		"working_dir: app":  "not an absolute path",
		"files: {/data: a}": "something else at /data",
		"seed: {/other: a}": "not in this container's `state`",
		"health_check:":     "give a command",
		"sidecars: {a: {image: a, shares: [/data/part]}}":           "not a state directory",
		"sidecars: {a: {image: a, run: once, port: 1}}":             "must not exit",
		"sidecars: {a: {image: a, after_app: true}, b: {image: b}}": "move b above",
		"forward: [{host: a.example, port: 81}]":                    "add a.example to `hosts`",
		"forward: [{path: /, port: 81}]":                            "give a host",
	} {
		if _, err := spec.Parse("", []byte(plainShop+text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestAHostAndThenTheLongestPathChooseThePort(t *testing.T) {
	s := testkit.Must(spec.Parse("", []byte(plainShop+`hosts: [a.example]
forward: [{path: /api/, port: 81}, {path: /api/live, port: 82}, {host: a.example, port: 83}]`)))
	for request, want := range map[string]int{
		"shop /": 80, "shop /apiary": 80, "shop /api/../x": 80, "shop /?/api": 80, "shop *": 80, "shop /api?x": 81,
		"shop /%61pi/x": 81, "shop /api//live/": 82, "A.example:443 /api/live": 83,
	} {
		if host, uri, _ := strings.Cut(request, " "); s.PortFor(host, uri) != want {
			t.Errorf("%s goes to %d", request, s.PortFor(host, uri))
		}
	}
}
