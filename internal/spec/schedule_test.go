package spec_test

import (
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

func withSchedule(jobs string) (spec.Spec, error) {
	return spec.Parse("spec", []byte("name: a\nimage: a\nport: 80\nstate: /data\nschedule: ["+jobs+"]"))
}

func TestAScheduleIsRefusedWithItsMistake(t *testing.T) {
	for job, want := range map[string]string{
		`{command: [a]}`:                                              `"cron" is required`,
		`{cron: "@daily"}`:                                            `"command" is required`,
		`{cron: "@daily", command: []}`:                               "name the program",
		`{cron: "", command: [a]}`:                                    "not a cron expression",
		`{cron: "61 * * * *", command: [a]}`:                          "not a cron expression",
		`{cron: "0 0 30 2 *", command: [a]}`:                          "does not exist",
		`{cron: ", * * * * *", command: [a]}`:                         "not a cron expression",
		`{cron: "TZ=UTC", command: [a]}`:                              "in UTC",
		`{cron: "@every 1m", command: [a]}`:                           "no fixed times",
		`{cron: "@daily", command: [a], sidecar: db}`:                 "no sidecar",
		strings.Repeat(`{name: a, cron: "@daily", command: [a]},`, 2): "two jobs",
		strings.Repeat(`{cron: "@daily", command: [a]},`, 17):         "16",
	} {
		if _, err := withSchedule(job); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", job, err, want)
		}
	}
}

func TestAJobKeepsItsNameWhenOthersComeAndItsTimesChange(t *testing.T) {
	alone := testkit.Must(withSchedule(`{cron: "@daily", command: [a]}`)).Schedule
	among := testkit.Must(withSchedule(
		`{cron: "@daily", command: [b]}, {cron: "@hourly", command: [a]}, {cron: "@weekly", command: [a]}`)).Schedule
	if among[1].Name != alone[0].Name || among[0].Name == among[1].Name || among[2].Name == among[1].Name {
		t.Errorf("%v became %v", alone, among)
	}
}

func FuzzTheLatestTimeIsTheOneBeforeTheNext(f *testing.F) {
	for _, cron := range []string{"* * * * * *", "0 3 * * *", "*/7 2-5 * * mon", "0 0 29 2 *", "@yearly"} {
		f.Add(cron, uint32(1_799_982_000)) // at 03:00:00
		f.Add(cron, uint32(1_799_981_999))
	}
	f.Fuzz(func(t *testing.T, cron string, seconds uint32) {
		times, err := spec.ParseCron(cron)
		if err != nil {
			return
		}
		now := time.Unix(int64(seconds%4e9), 5)
		latest := times.Latest(now)
		if latest.After(now) || !times.After(latest).After(now) || times.After(latest.Add(-time.Second)) != latest {
			t.Errorf("%q at %v: got %v", cron, now, latest)
		}
	})
}

func TestDaysThatCronWouldCombineOtherwiseAreNoticed(t *testing.T) {
	for cron, differs := range map[string]bool{
		"0 0 1-7 * */7": true, "0 0 */2 * mon": true, "0 0 0 */2 * mon": true, "0 0 5,* * mon": true,
		"0 0 */2 * *": false, "0 0 * * */2": false, "0 0 1,15 * mon": false, "0 0 1-31/2 * mon": false,
		"0 0 */1 * mon": false, "*/5 * * */2 *": false, "@weekly": false,
	} {
		err := testkit.Must(withSchedule(`{cron: "` + cron + `", command: [a]}`)).CheckJobDays()
		if (err != nil) != differs {
			t.Errorf("%s: got %v", cron, err)
		}
	}
}
