package limp

import (
	"math"
	"time"
)

const (
	// strainSeconds is the span over which [Health.Strain] is averaged.
	strainSeconds = 10
	// peakHalfLife is in seconds. It sets how long a node must be calm before it is trusted again.
	peakHalfLife = 15
	// A strain under leastStrain is not worth telling, and one from mostStrain up is as bad as any.
	leastStrain, mostStrain = 0.05, 0.9
	// ailingStrain is the mildest trouble for which a node can be found to limp.
	ailingStrain = 0.1
	// cripplingStrain is the least of a node that is [Health.Crippled].
	cripplingStrain = 0.5
	// strainPerLoss makes lost packets comparable with stalls, as the symptoms' limits do.
	strainPerLoss = 7.5
)

// Health is how a node is doing. The zero Health is a calm node's.
type Health struct {
	// Strain is the share of the last seconds for which its host stalled it. Lost packets count too, if it limps.
	Strain float64 `json:",omitempty"`
	// Peak is at least that. It rises within two seconds, and falls slowly.
	Peak float64 `json:",omitempty"`
	// Forecast is the strain to expect in the next minutes if the node has work, though it may be idle now.
	Forecast float64 `json:",omitempty"`
	// Why is [Judge.Why].
	Why string `json:",omitempty"`
}

// Limps reports whether the node has done much worse than its peers within [RecoverAfter].
func (h Health) Limps() bool { return h.Why != "" }

// Strained reports whether the node has had trouble lately. A forecast alone is none.
func (h Health) Strained() bool { return h.Peak > 0 || h.Limps() }

// Ails reports whether the node limps, and its trouble is still there.
func (h Health) Ails() bool { return h.Limps() && h.Strain >= ailingStrain }

// Crippled reports whether the node's strain is so great that its work should leave, whatever has been measured of
// that. Requests may then wait, or be lost, before they get to where their waits are counted.
func (h Health) Crippled() bool { return h.Strain >= cripplingStrain }

// Risk is the strain to reckon with before the node is given work.
func (h Health) Risk() float64 { return max(h.Peak, h.Forecast) }

// Drag is what to add to the round trip to the node, when it is compared with nodes at other sites.
func (h Health) Drag() time.Duration {
	if !h.Limps() {
		return 0
	}
	return Delay(h.Peak)
}

// ReadDelay is what the node's present strain adds to a read. It lies between what real hosts have added to the mean
// and to the p99.
func (h Health) ReadDelay() time.Duration {
	if h.Strain < ailingStrain {
		return 0
	}
	return Delay(h.Strain) / 2
}

// Delay estimates how much longer a node under a strain takes to answer a message. See journal/noisy-hosts.md.
func Delay(strain float64) time.Duration {
	const atHalf = 40 * time.Millisecond
	strain = min(strain, mostStrain)
	return time.Duration(float64(atHalf) * strain / (1 - strain))
}

// PrimaryDelay is the same for a request to a primary, which several threads handle in turn.
// It is the most to expect: real primaries have added a quarter to a half of it to the mean, and twice it to the p99.
func PrimaryDelay(strain float64) time.Duration { return 4 * Delay(strain) }

// notePeak needs two bad seconds in a row, so that a single pause moves nothing.
func (j *Judge) notePeak() {
	j.peak *= math.Exp2(-1.0 / peakHalfLife)
	if last := j.latest(2); len(last) == 2 {
		j.peak = max(j.peak, min(last[0].Stalls.share(), last[1].Stalls.share()))
	}
}

// Health describes this node to those that place members.
func (j *Judge) Health(now time.Duration) Health {
	latest := j.latest(strainSeconds)
	h := Health{Strain: windowOf(latest, stalls).share(), Why: j.Why(now)}
	if h.Limps() {
		lost := windowOf(latest, ownLosses(latest, "")).share()
		h.Strain = max(h.Strain, strainPerLoss*lost)
		// Sudden trouble counts in full as soon as it has brought a verdict.
		h.Strain = min(max(h.Strain, j.own.Stalls[0].share(), strainPerLoss*j.own.Losses[0].share()), 1)
	}
	h.Peak = max(h.Strain, j.peak)
	if h.Peak < leastStrain && !h.Limps() {
		h = Health{}
	}
	h.Forecast = j.theft.forecast()
	return h
}
