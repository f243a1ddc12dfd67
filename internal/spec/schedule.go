package spec

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/robfig/cron/v3"
)

// MaxJobs bounds a schedule.
const MaxJobs = 16

// Job is a command that runs in the primary at the times of a cron expression.
type Job struct {
	// Name identifies the job across releases. By default it is derived from the command.
	Name    string   `json:"name"`
	Cron    string   `json:"cron"`
	Command []string `json:"command"`
	// Sidecar is empty for the app's own container.
	Sidecar string `json:"sidecar,omitempty"`
}

// readSchedule needs the sidecars to have been read.
func (s *Spec) readSchedule(v value) {
	v.items(func(item value) {
		var job Job
		given := item.mapping(fields{
			"name":    scalar(&job.Name, parseName),
			"cron":    scalar(&job.Cron, func(text string) (string, error) { _, err := ParseCron(text); return text, err }),
			"command": list(&job.Command, anyText),
			"sidecar": scalar(&job.Sidecar, s.parseJobSidecar),
		}, "cron", "command")
		if command, ok := given["command"]; ok && command.node.ShortTag() == "!!seq" && len(job.Command) == 0 {
			command.failf("name the program to run")
		}
		if job.Name == "" {
			job.Name = s.nameFor(job)
		} else if s.hasJob(job.Name) {
			given["name"].failf("two jobs are named %s", job.Name)
		}
		s.Schedule = append(s.Schedule, job)
	})
}

func (s *Spec) hasJob(name string) bool {
	return slices.ContainsFunc(s.Schedule, func(job Job) bool { return job.Name == name })
}

// nameFor returns a name that stays the same when other commands are added to the schedule, or leave it.
func (s *Spec) nameFor(job Job) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q", job.Sidecar, job.Command))
	name := fmt.Sprintf("job-%x", sum[:3])
	for n := 2; s.hasJob(name); n++ {
		name = fmt.Sprintf("job-%x-%d", sum[:3], n)
	}
	return name
}

func (s *Spec) parseJobSidecar(name string) (string, error) {
	if !slices.ContainsFunc(s.Sidecars, func(c Sidecar) bool { return c.Name == name }) {
		return "", fmt.Errorf("there is no sidecar named %q", name)
	}
	return name, nil
}

// Times are the moments that a cron expression names, in UTC.
type Times struct{ schedule cron.Schedule }

var cronParser = cron.NewParser(
	cron.SecondOptional | cron.Minute | cron.Hour | cron.Dom | cron.Month | cron.Dow | cron.Descriptor)

// ParseCron reads a cron expression.
func ParseCron(text string) (Times, error) {
	const maxBytes = 256
	switch {
	case len(text) > maxBytes:
		return Times{}, fmt.Errorf("it may have %d bytes", maxBytes)
	case strings.Contains(text, "TZ="):
		return Times{}, errors.New("times are in UTC, and cannot name a zone")
	case strings.HasPrefix(text, "@every"):
		return Times{}, errors.New(`@every names no fixed times; write a step, such as "*/5 * * * *"`)
	}
	schedule, err := cronParser.Parse(text)
	// The library accepts a field that is only a comma, and would then try every second of five years.
	if slices.ContainsFunc(strings.Fields(text), func(field string) bool { return strings.Trim(field, ",") == "" }) {
		err = errors.New("a field is empty")
	}
	if err != nil {
		return Times{}, fmt.Errorf(`%q is not a cron expression such as "0 3 * * *" or "30 6 * * sun": %w`, text, err)
	}
	times := Times{schedule}
	if times.After(time.Unix(0, 0)).IsZero() {
		return Times{}, fmt.Errorf("%q names a day that does not exist", text)
	}
	return times, nil
}

// CheckJobDays refuses a job that cron would run on other days than Driftwell does. Parse accepts it, since
// one that is deployed, or in a backup, keeps the days that it has had.
func (s Spec) CheckJobDays() error {
	for _, job := range s.Schedule {
		if daysDifferFromCron(job.Cron) {
			return fmt.Errorf("schedule: cron would run %q on other days than Driftwell does, since they combine such a day of "+
				"the month and of the week differently; make one of those a plain *, and have the command test the day", job.Cron)
		}
	}
	return nil
}

// daysDifferFromCron compares the two rules for when both day fields must match, and not only either. For cron one
// of them must begin with a star. For the library it must have a star with no step, anywhere.
func daysDifferFromCron(text string) bool {
	const star, everyDate, everyWeekday = 1 << 63, 1<<32 - 2, 1<<7 - 1
	parsed, _ := cronParser.Parse(text)
	days, ok := parsed.(*cron.SpecSchedule)
	if !ok || strings.HasPrefix(text, "@") || days.Dom&^star == everyDate && days.Dow&^star == everyWeekday {
		return false
	}
	fields := strings.Fields(text)
	beginsWithStar := func(field string) bool { return field[0] == '*' || field[0] == '?' }
	bothForCron := beginsWithStar(fields[len(fields)-3]) || beginsWithStar(fields[len(fields)-1])
	return bothForCron != ((days.Dom|days.Dow)&star != 0)
}

// After returns the first time after t, or zero if there is none within five years.
func (c Times) After(t time.Time) time.Time { return c.schedule.Next(t.UTC()) }

// Latest returns the last time that is not after t, or zero if there is none within five years.
func (c Times) Latest(t time.Time) (latest time.Time) {
	// The library only looks forward, so this bisects.
	for low, high := t.AddDate(-5, 0, 0).Unix(), t.Unix(); low < high; {
		middle := low + (high-low)/2
		if next := c.After(time.Unix(middle, 0)); next.IsZero() || next.After(t) {
			high = middle
		} else {
			latest, low = next, next.Unix()
		}
	}
	return latest
}
