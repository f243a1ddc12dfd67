package requestlog

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/driftwell/driftwell/internal/notify"
)

const (
	alwaysSlow, neverSlow = time.Second, 100 * time.Millisecond
	slowFactor            = 4

	// A service gets this many entries at once and then this many a second, of failed requests and of slow ones.
	troubleBurst, troubleRate = 4000, 200
	sampleBurst, sampleRate   = 20, 0.1
	// maxUnsaved bounds the entries in memory, which take some 400 bytes each. A service gets a quarter at most.
	maxUnsaved = 40_000

	// saveInterval is also how often the files of deleted services and of past days are removed.
	saveInterval = 5 * time.Second
	// countsInterval is how often counts are saved.
	countsInterval = time.Minute
	// forgetAfter is how long an idle service's usual waits are remembered.
	forgetAfter = time.Hour
)

// Config joins a log to its node.
type Config struct {
	// Dir is made when it is first needed.
	Dir string
	// MaxBytes bounds the files. The smaller it is, the sooner busy services lose their oldest entries.
	MaxBytes int64
	// RoomBytes says how much more of the disk the files could take without harm to others. It may be negative.
	RoomBytes func() int64
	// IsGone reports whether a service is known to have been deleted. Its record is then erased.
	IsGone func(Owner) bool
	// IsOutside reports whether a service's `sites` are known to exclude this node. Its paths and keys are then erased.
	IsOutside func(Owner) bool
	Logger    *slog.Logger
}

// Log is one gateway's record. It is safe for concurrent use.
type Log struct {
	cfg     Config
	files   *files
	reading *semaphore.Weighted
	// erased has the services whose files [Log.Run] has cleared since they came to exclude this node.
	erased map[Owner]bool

	mu       sync.Mutex
	last     Position
	unsaved  int
	services map[Owner]*service
}

// service is what memory holds of one service.
type service struct {
	usualRead, usualWrite usual
	failed, slow, sample  *rate.Limiter
	skipped               int
	lastUsed              time.Time
	// counting is the period that requests are being added to, if any.
	counting line
	// unsaved has the entries and periods that may not be in the files yet. They no longer change.
	unsaved [shelves][]line
}

// usual follows the median of waits, by a small step towards each.
type usual time.Duration

func (u *usual) isSlow(wait time.Duration) bool {
	before := time.Duration(*u)
	if wait > before {
		*u += *u/16 + 1
	} else {
		*u -= *u / 17
	}
	return wait >= min(alwaysSlow, max(neverSlow, slowFactor*before))
}

// New returns a log, and does not touch the disk.
func New(cfg Config) *Log {
	files := newFiles(cfg.Dir, cfg.MaxBytes)
	return &Log{
		erased: map[Owner]bool{},
		cfg:    cfg, files: files, reading: semaphore.NewWeighted(1), services: map[Owner]*service{}}
}

// Outcome is all that must be known of every request.
type Outcome struct {
	Write, Failed bool
	Wait          time.Duration
}

// Note counts a request that has just ended. It calls describe only if the request gets an entry.
func (l *Log) Note(owner Owner, o Outcome, describe func() Entry) {
	now := time.Now()
	kind, skipped, isKept := l.count(owner, o, now)
	if !isKept {
		return
	}
	entry := describe()
	entry.Time, entry.Kind, entry.Skipped = now.Add(-o.Wait).UTC().Round(time.Microsecond), kind, skipped
	entry.Write, entry.WaitMillis = o.Write, MillisOf(o.Wait)
	l.mu.Lock()
	defer l.mu.Unlock()
	s := l.serviceOf(owner)
	s.unsaved[entries] = append(s.unsaved[entries], line{At: l.next(now), Entry: &entry})
	l.unsaved++
}

func (l *Log) count(owner Owner, o Outcome, now time.Time) (kind Kind, skipped int, isKept bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := l.serviceOf(owner)
	if s.counting.Period != nil && now.Sub(s.counting.Period.Start) >= PeriodLength {
		s.endPeriod()
	}
	if s.counting.Period == nil {
		s.counting = line{At: l.next(now), Period: &Period{Start: now.Truncate(PeriodLength).UTC()}}
	}
	s.lastUsed = now
	period, usual := s.counting.Period, &s.usualRead
	period.Count(o.Write, o.Failed, o.Wait)
	period.LongestMillis = max(period.LongestMillis, MillisOf(o.Wait))
	if o.Write {
		usual = &s.usualWrite
	}
	kind, allowance := Sample, s.sample
	if o.Failed {
		kind, allowance = Failed, s.failed
	} else if usual.isSlow(o.Wait) {
		kind, allowance = Slow, s.slow
		period.Slow++
	}
	hasRoom := l.unsaved < maxUnsaved && len(s.unsaved[entries]) < maxUnsaved/4
	if hasRoom && allowance.AllowN(now, 1) {
		skipped, s.skipped = s.skipped, 0
		return kind, skipped, true
	}
	if kind != Sample {
		s.skipped++
	}
	return kind, 0, false
}

// serviceOf needs l.mu.
func (l *Log) serviceOf(owner Owner) *service {
	s := l.services[owner]
	if s == nil {
		const first = usual(neverSlow / slowFactor)
		s = &service{
			usualRead: first, usualWrite: first, sample: rate.NewLimiter(sampleRate, sampleBurst),
			failed: rate.NewLimiter(troubleRate, troubleBurst), slow: rate.NewLimiter(troubleRate, troubleBurst),
		}
		l.services[owner] = s
	}
	return s
}

// next needs l.mu.
func (l *Log) next(now time.Time) Position {
	l.last = max(l.last+1, PositionAt(now)+1)
	return l.last
}

// endPeriod keeps at most a day of periods for a disk that hangs.
func (s *service) endPeriod() {
	if s.counting.Period != nil && len(s.unsaved[periods]) < int(24*time.Hour/PeriodLength) {
		s.unsaved[periods] = append(s.unsaved[periods], s.counting)
	}
	s.counting = line{}
}

// Run keeps the files until ctx ends, and then saves what is left.
func (l *Log) Run(ctx context.Context) {
	var isFailing bool
	for rounds, goesOn := 1, true; goesOn; rounds++ {
		goesOn = notify.Sleep(ctx, saveInterval)
		if !goesOn || rounds%int(countsInterval/saveInterval) == 0 {
			l.endPeriods()
		}
		l.files.removeUnwanted(l.cfg.IsGone)
		l.eraseOutside()
		err := l.save()
		if err != nil && !isFailing {
			l.cfg.Logger.Warn("the record of requests cannot be saved", "error", err)
		}
		isFailing = err != nil
	}
}

func (l *Log) endPeriods() {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.services, func(_ Owner, s *service) bool {
		s.endPeriod()
		return time.Since(s.lastUsed) > forgetAfter && len(s.unsaved[entries])+len(s.unsaved[periods]) == 0
	})
}

// save leaves in memory what it cannot write, and tries that again the next time.
func (l *Log) save() (failure error) {
	unsaved := l.allUnsaved()
	if len(unsaved) > 0 {
		l.files.growBy(l.cfg.RoomBytes())
	}
	for at, lines := range unsaved {
		done, err := len(lines), error(nil)
		if !l.cfg.IsGone(at.owner) {
			unwanted := l.unwantedOutside(at.owner, lines)
			done, err = l.files.add(at, lines[unwanted:])
			done += unwanted
		}
		failure = cmp.Or(failure, err)
		l.dropUnsaved(at, done)
	}
	return failure
}

func (l *Log) allUnsaved() map[shelf][]line {
	l.mu.Lock()
	defer l.mu.Unlock()
	all := map[shelf][]line{}
	for owner, s := range l.services {
		for of, lines := range s.unsaved {
			if len(lines) > 0 {
				all[shelf{owner, contents(of)}] = lines
			}
		}
	}
	return all
}

func (l *Log) dropUnsaved(at shelf, n int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	lines := &l.services[at.owner].unsaved[at.of]
	*lines = append([]line(nil), (*lines)[n:]...)
	if at.of == entries {
		l.unsaved -= n
	}
}
