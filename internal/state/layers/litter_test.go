package layers

import (
	"strings"
	"testing"
)

func TestWhichFilesSeemsNoData(t *testing.T) {
	for want, paths := range map[bool]string{
		true: "/run/a /var/run/a /var/lock/a /var/log/a /root/.cache/a /app/__pycache__/a " +
			"/app/Cache/a /a.pid /a.lock /root/.bash_history",
		false: "/data/a.db /app/templates/a /blog/a /app/catalog /app/run/a /var/lib/a /000003.log /cached.db " +
			"/tmp/a /var/tmp/a /app/logs/a",
	} {
		for path := range strings.FieldsSeq(paths) {
			if (Litter{}).SeemsNoData(path) != want {
				t.Errorf("does %s seem to hold no data? want %t", path, want)
			}
		}
	}
}

func TestLogsAndTemporaryFilesAreLitterOnlyBesideAState(t *testing.T) {
	for path := range strings.FieldsSeq("/tmp/a /var/log/a /app/access.log /root/.cache/a") {
		if (Litter{}).Includes(path) || !(Litter{BesideState: true}).Includes(path) {
			t.Errorf("%s is misjudged", path)
		}
	}
}
