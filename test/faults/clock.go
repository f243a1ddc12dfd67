package faults

import (
	"net/http"
	"time"

	"github.com/driftwell/driftwell/internal/gateway"
	"github.com/driftwell/driftwell/test/promises/wallclock"
)

// ClockStep steps one node's wall clock forward or back, by up to months, and its
// mending steps it back again. No other process is touched.
var ClockStep = Fault{Name: "clock-step", occupies: true, strike: func(b *Blow) func() {
	const day = 24 * time.Hour
	step := pick(b.Nemesis, []time.Duration{time.Minute, 25 * time.Hour, 200 * day}) * pick(b.Nemesis, []time.Duration{-1, 1})
	b.notef("the step is %v", step)
	machine := b.machine(b.node)
	b.cluster.Must(wallclock.Skew(machine.Pid, step))
	b.measure = func() bool { return (skewOf(machine.Gateway) - step).Abs() < step.Abs()/2 }
	return func() {
		if b.machine(b.node).Pid == machine.Pid {
			b.cluster.Must(wallclock.Skew(machine.Pid, 0))
		}
	}
}}

// skewOf reads a gateway's clock from its Date header, and returns zero if it cannot.
func skewOf(gatewayURL string) time.Duration {
	answer, err := (&http.Client{Timeout: time.Second}).Head(gatewayURL + gateway.HealthPath)
	if err != nil {
		return 0
	}
	_ = answer.Body.Close()
	date, err := http.ParseTime(answer.Header.Get("Date"))
	if err != nil {
		return 0
	}
	return time.Until(date)
}
