package primary

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/replica/app"
)

const (
	// maxQueueWait is how long a request may wait for its turn in a healthy app.
	maxQueueWait = 10 * time.Second
	// exitNotice is how long a broken connection may precede the news of the app's exit.
	exitNotice = 100 * time.Millisecond
)

var (
	errQueueWait    = errors.New("the request waited too long for its turn")
	errOtherRelease = errors.New("the request was routed for another release")
)

// Serve makes one attempt at a request, under the rules of [exchange.Server].
func (p *Primary) Serve(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
	if req.Release != p.cfg.Release {
		return nil, p.refuse(exchange.NotPrimary, errOtherRelease)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(p.ctx, func() { cancel(ErrStopped) })()
	if req.Write {
		return p.write(ctx, req)
	}
	return p.read(ctx, req)
}

func (p *Primary) read(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
	arrived := time.Now()
	current, err := p.waitForApp(ctx, req)
	if err != nil {
		return nil, err
	}
	if err := p.reads.enter(ctx, current); err != nil {
		return nil, p.refuse(exchange.Overloaded, err)
	}
	began := time.Now()
	answer, err := current.Do(req)
	p.reads.leave()
	if err != nil {
		return nil, p.readFailed(current, err)
	}

	finished := time.Now()
	b := p.batches.join(nil)
	if err = p.await(ctx, b); err == nil && b.empty {
		err = p.cfg.Group.Confirm(ctx)
	}
	if err != nil {
		answer.Body.Close()
		return nil, p.refuse(exchange.NoQuorum, err)
	}
	answer.Version, answer.Timing = b.version, timing(arrived, began, finished)
	return answer, nil
}

// readFailed tells a read that the app failed from one that only met its restart.
func (p *Primary) readFailed(current *run, err error) error {
	if errors.Is(err, app.ErrTimeout) && !current.Responsive() {
		current.kill(fmt.Errorf("the app hangs: %w", err))
	}
	if errors.Is(err, app.ErrEndless) {
		return p.refuse(exchange.Endless, err)
	}
	if errors.Is(err, app.ErrAnswerDropped) {
		return p.refuse(exchange.AppFailed, err)
	}
	select {
	case <-current.Done():
		return p.refuse(exchange.Starting, err)
	case <-time.After(exitNotice):
		return p.refuse(exchange.AppFailed, err)
	}
}

func (p *Primary) waitForApp(ctx context.Context, req *exchange.Request) (*run, error) {
	if current := p.runner.current(); current != nil {
		return current, nil
	}
	ctx, cancel := context.WithTimeout(ctx, req.MaxWait)
	defer cancel()
	current, err := p.runner.waitHealthy(ctx)
	if err != nil {
		return nil, p.refuse(exchange.Starting, errors.New("the app is starting"))
	}
	return current, nil
}

// refuse answers an attempt that had no effect. Once the Primary has ended, that
// is the reason that matters, because another can take the request.
func (p *Primary) refuse(code exchange.Code, why error) error {
	if p.ctx.Err() != nil {
		code, why = exchange.NotPrimary, ErrStopped
	}
	return &exchange.Refused{Code: code, Reason: why.Error(), Version: p.batches.committedVersion()}
}

func timing(arrived, began, finished time.Time) exchange.Timing {
	return exchange.Timing{Queue: began.Sub(arrived), App: finished.Sub(began), Commit: time.Since(finished)}
}
