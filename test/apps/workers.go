package apps

import (
	"net/http"
	"os"
	"time"
)

// EnvWorkTime, if set to a duration, makes every request occupy one of [Workers]
// workers for that long. The others wait inside the app, even if their clients have gone.
const EnvWorkTime = "WORK_TIME"

// Workers is the size of the pool that [EnvWorkTime] describes.
const Workers = 16

func withWorkers(app http.Handler) (http.Handler, error) {
	if os.Getenv(EnvWorkTime) == "" {
		return app, nil
	}
	workTime, err := time.ParseDuration(os.Getenv(EnvWorkTime))
	busy := make(chan struct{}, Workers)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		busy <- struct{}{}
		defer func() { <-busy }()
		time.Sleep(workTime)
		app.ServeHTTP(w, r)
	}), err
}
