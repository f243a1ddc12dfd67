package restore

import (
	"testing"

	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

const (
	plain    = "name: a\nimage: a\nport: 1\nstate: /data\n"
	confined = plain + "sites: [a, b, c]\n"
	asks     = "archive: {}\n"
	ownStore = "archive: {to: s3://own/a, endpoint: 'https://s3.example', region: eu, keep: 90d}\n"
)

func parse(text string) spec.Spec { return testkit.Must(spec.Parse("", []byte(text))) }

func TestARestoredSpecIsArchivedAsTheLatestWas(t *testing.T) {
	for _, c := range []struct{ then, latest, want string }{
		{confined + asks, plain, confined + asks},
		{confined + ownStore, plain, confined + asks},
		{plain + asks, confined, confined},
		{plain, confined + ownStore, confined + ownStore},
		{confined + asks, plain + "archive: none", confined + "archive: none"},
	} {
		var m Moment
		m.latest.Spec = c.latest
		got := testkit.Must(m.WithSafeguards(c.then))
		if !parse(got).Equal(parse(c.want)) || testkit.Must(m.WithSafeguards(got)) != got {
			t.Errorf("%q after %q gives %q", c.then, c.latest, got)
		}
	}
}

func TestTheSitesThatABackupIsGivenDoNotEndItsArchiving(t *testing.T) {
	for _, then := range []string{plain, confined} {
		for _, latest := range []string{confined, confined + asks, confined + ownStore} {
			last := parse(latest).Safeguards()
			if got := last.AddTo(then); !parse(got).Equal(parse(latest)) || last.MissingIn(parse(got)) != "" {
				t.Errorf("%q after %q gives %q", then, latest, got)
			}
		}
	}
}

func TestABackupIsArchivedAsItsServiceLastWas(t *testing.T) {
	const short, none = "archive: {keep: 1h}\n", "archive: none\n"
	for _, c := range []struct{ then, latest, want string }{
		{plain + short, plain, plain},
		{plain + short, plain + ownStore, plain + ownStore},
		{plain + ownStore, plain + short, plain + short},
		{plain + none, plain + asks, plain + asks},
		{plain + asks, plain + none, plain + none},
		{confined, plain, confined + asks},
		{confined + none, confined + asks, confined + asks},
		{plain + asks, confined, confined},
	} {
		last := parse(c.latest).Safeguards()
		if got := last.AddTo(last.ArchivedAlike(c.then)); !parse(got).Equal(parse(c.want)) {
			t.Errorf("%q after %q gives %q", c.then, c.latest, got)
		}
	}
}
