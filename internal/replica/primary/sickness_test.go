package primary

import (
	"net/http"
	"sync"
	"testing"
	"time"
)

func TestOnlyASickAppIsRestarted(t *testing.T) {
	keepBusy := func(r *rig) {
		var clients sync.WaitGroup
		for range 4 {
			<-time.After(23 * time.Millisecond) // so that some read is always running
			clients.Go(func() {
				for until := time.Now().Add(3 * time.Minute); time.Now().Before(until); {
					<-r.getMany(1, "/call-out")[0].done
				}
			})
		}
		clients.Wait()
	}
	for name, c := range map[string]struct {
		suffer func(*rig, *counter)
		isSick bool
	}{
		"a login":      {suffer: func(_ *rig, c *counter) { c.healthStatus.Store(http.StatusUnauthorized) }},
		"a rate limit": {suffer: func(_ *rig, c *counter) { c.healthStatus.Store(http.StatusTooManyRequests) }},
		"slow":         {suffer: func(_ *rig, c *counter) { c.healthTime.Store(int64(8 * time.Second)) }},
		"computing":    {suffer: func(_ *rig, c *counter) { c.computes.Store(true); c.slowHealth.Store(true) }},
		"a command":    {suffer: func(r *rig, c *counter) { r.primary.jobs.Add(1); c.unhealthy.Store(true) }},
		"sheds load": {suffer: func(r *rig, c *counter) {
			c.healthStatus.Store(http.StatusServiceUnavailable)
			keepBusy(r)
			c.healthStatus.Store(0)
		}},
		"unavailable": {func(_ *rig, c *counter) { c.healthStatus.Store(http.StatusServiceUnavailable) }, true},
		"hung":        {func(_ *rig, c *counter) { c.healthTime.Store(int64(time.Hour)) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			withLiveReaders(t, "/healthz", func(r *rig) {
				launches := r.launches.Load()
				c.suffer(r, r.primary.app.current().App.(*counter))
				<-time.After(2 * time.Minute)
				if wasRestarted := r.launches.Load() > launches; wasRestarted != c.isSick {
					r.t.Errorf("it was restarted: %t", wasRestarted)
				}
			})
		})
	}
}

func TestAHealthThatWritesLetsAnIdleAppRest(t *testing.T) {
	withLiveReaders(t, "/healthz", func(r *rig) {
		app := r.primary.app.current().App.(*counter)
		app.healthChanges.Store(true)
		<-time.After(time.Hour)
		asked := app.checkUps.Load()
		if asked > 10 {
			r.t.Errorf("it was asked %d times", asked)
		}
		<-r.get().done
		<-time.After(wellInterval + time.Second)
		if app.checkUps.Load() == asked {
			r.t.Error("it was not asked after a client had used it")
		}
	})
}
