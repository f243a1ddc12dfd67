// Package usage adds up what each app and each tenant uses of one node.
//
// A [Meter] is given samples, and keeps each tenant's totals by day, in a file for each month. It counts a sample
// once or, if the node crashes before the next save, not at all. The package starts no goroutines and reads no clock.
package usage

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
)

// Method asks a node for its [ByTenant] over a [Period].
const Method = "usage.totals"

const (
	monthLayout = "2006-01"
	// forgetAppAfter leaves time for an app's last CPU seconds to be scraped.
	forgetAppAfter = 10 * time.Minute
)

// Totals is what a tenant has used.
type Totals struct {
	CPUSeconds        float64 `json:"cpu_seconds"`
	MemoryByteSeconds float64 `json:"memory_byte_seconds"`
	DiskByteSeconds   float64 `json:"disk_byte_seconds"`
	Requests          uint64  `json:"requests"`
}

// ByTenant has the operator's own services under the empty name.
type ByTenant map[id.Tenant]Totals

// Add adds to one tenant's totals.
func (b ByTenant) Add(tenant id.Tenant, more Totals) {
	t := b[tenant]
	t.CPUSeconds += more.CPUSeconds
	t.MemoryByteSeconds += more.MemoryByteSeconds
	t.DiskByteSeconds += more.DiskByteSeconds
	t.Requests += more.Requests
	b[tenant] = t
}

// AddAll adds another's totals.
func (b ByTenant) AddAll(other ByTenant) {
	for tenant, totals := range other {
		b.Add(tenant, totals)
	}
}

// byDay is keyed by dates in UTC, such as 2027-01-31.
type byDay map[string]ByTenant

func (b byDay) of(day string) ByTenant {
	if b[day] == nil {
		b[day] = ByTenant{}
	}
	return b[day]
}

// Period is the days from From to To, both included. They are dates in UTC, such as 2027-01-31.
type Period struct {
	From string `json:"from"`
	To   string `json:"to"`
}

// Check returns an error unless both are dates, in order.
func (p Period) Check() error {
	for _, day := range []string{p.From, p.To} {
		if _, err := time.Parse(time.DateOnly, day); err != nil {
			return fmt.Errorf("%q is not a date such as 2027-01-31", day)
		}
	}
	if p.To < p.From {
		return fmt.Errorf("the period ends on %s, before it begins on %s", p.To, p.From)
	}
	return nil
}

// Sample is a part of what one service has used since the last samples, and holds now.
type Sample struct {
	Service                string
	Tenant                 id.Tenant
	CPU                    time.Duration
	MemoryBytes, DiskBytes int64
	Requests               uint64
}

// App is what all of a service's containers use at one node.
type App struct {
	// CPUs is how many they kept busy between the last two samples.
	CPUs        float64 `json:"cpus"`
	MemoryBytes int64   `json:"memory_bytes"`
	// CPUSeconds counts from when the node last had none of them for a while.
	CPUSeconds float64 `json:"cpu_seconds"`

	absentFor time.Duration
}

// Meter keeps one node's figures. It is safe for concurrent use.
type Meter struct {
	// Dir holds its files.
	Dir string

	apps atomic.Pointer[map[string]App]

	mu      sync.Mutex
	unsaved byDay
}

// Apps returns the latest figures, by service. They must not be modified. It never waits.
// A service's include its instances', and an instance has its own only while it runs.
func (m *Meter) Apps() map[string]App {
	if apps := m.apps.Load(); apps != nil {
		return *apps
	}
	return nil
}

// Add takes in the samples of a span that ends now. The span must come from a monotonic clock,
// so that a step of the wall clock can only put them under another date.
func (m *Meter) Add(now time.Time, span time.Duration, samples []Sample) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.unsaved == nil {
		m.unsaved = byDay{}
	}
	apps, today := map[string]App{}, now.UTC().Format(time.DateOnly)
	for name, app := range m.Apps() {
		if app.absentFor < forgetAppAfter && !id.IsInstance(name) {
			apps[name] = App{CPUSeconds: app.CPUSeconds, absentFor: app.absentFor + span}
		}
	}
	for _, s := range samples {
		cpu, seconds := s.CPU.Seconds(), span.Seconds()
		totals := Totals{cpu, float64(s.MemoryBytes) * seconds, float64(s.DiskBytes) * seconds, s.Requests}
		m.unsaved.of(today).Add(s.Tenant, totals)
		if s.CPU == 0 && s.MemoryBytes == 0 {
			continue
		}
		for _, name := range slices.Compact([]string{s.Service, id.ParentOf(s.Service)}) {
			app := apps[name]
			apps[name] = App{app.CPUs + cpu/seconds, app.MemoryBytes + s.MemoryBytes, app.CPUSeconds + cpu, 0}
		}
	}
	m.apps.Store(&apps)
}

func (m *Meter) fileOf(day string) string {
	return filepath.Join(m.Dir, day[:len(monthLayout)]+".json")
}

func load(path string) (byDay, error) {
	var stored byDay
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &stored)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read %s, which must be repaired or removed: %w", path, err)
	}
	days := byDay{}
	maps.Copy(days, stored)
	return days, nil
}

// Save adds what has been sampled to the files. What it cannot save is kept for the next call.
func (m *Meter) Save() (err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for day := range m.unsaved {
		err = errors.Join(err, m.saveDay(day))
	}
	return err
}

func (m *Meter) saveDay(day string) error {
	path := m.fileOf(day)
	days, err := load(path)
	if err = errors.Join(err, os.MkdirAll(m.Dir, 0o700)); err != nil {
		return err
	}
	days.of(day).AddAll(m.unsaved[day])
	return disk.Replace(path, func(file *os.File) error {
		err := errors.Join(json.NewEncoder(file).Encode(days), file.Sync())
		if err == nil { // A later failure may leave the new file in place, and nothing may be counted twice.
			delete(m.unsaved, day)
		}
		return err
	})
}

// Totals adds up a period.
func (m *Meter) Totals(p Period) (ByTenant, error) {
	if err := p.Check(); err != nil {
		return nil, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	totals := ByTenant{}
	add := func(days byDay) {
		for day, used := range days {
			if day >= p.From && day <= p.To {
				totals.AddAll(used)
			}
		}
	}
	add(m.unsaved)
	files, err := os.ReadDir(m.Dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, file := range files {
		if path := filepath.Join(m.Dir, file.Name()); path >= m.fileOf(p.From) && path <= m.fileOf(p.To) {
			days, err := load(path)
			if err != nil {
				return nil, err
			}
			add(days)
		}
	}
	return totals, nil
}
