package release

import (
	"slices"
	"strings"
)

// Power is a change to whether the app runs. It changes neither code nor secrets.
type Power string

// Restart makes a release even if the app is running.
const (
	Stop    Power = "stop"
	Start   Power = "start"
	Restart Power = "restart"
)

// Layers is what a restart does to the containers' layers.
type Layers struct {
	// Fresh sets each one aside, so that its container begins as its image has it.
	Fresh bool `json:"fresh,omitempty"`
	// ErasesOld erases those of other images, and those that have been set aside.
	ErasesOld bool `json:"erases_old,omitempty"`
}

// Consent is what a command has allowed for the data that existed when it was given. The zero Consent allows nothing.
type Consent struct {
	Forced bool
	Layers Layers
}

// Consent returns that of the command which made the release.
func (r Release) Consent() Consent { return Consent{r.IsForced(), r.Layers} }

// With returns the request with just that consent.
func (r Request) With(c Consent) Request {
	r.Forced, r.Layers = c.Forced, c.Layers
	return r
}

// IsValid reports whether p is one of the three.
func (p Power) IsValid() bool { return p == Stop || p == Start || p == Restart }

// These reasons, and the names of the powers, say what kind of command made a release.
const (
	reasonRestore = "restore"
	reasonRecover = "recover"
	reasonRetry   = "retry"
)

// ReasonSecrets begins the reason of a release that changes only secrets. Their names follow.
const ReasonSecrets = "secrets: "

// Power returns the change of power that made the release, if one did.
func (r Release) Power() Power {
	if power := Power(r.Reason); power.IsValid() {
		return power
	}
	return ""
}

// IsForced reports whether its command had --force. Histories of version 0.3.0 have Forced in each change of power too.
func (r Release) IsForced() bool { return r.Forced && r.Power() == "" }

// IsForEveryInstance reports whether failures in some instances are no reason to keep the release from the others.
func (r Release) IsForEveryInstance() bool {
	return r.IsForced() || r.Reason == reasonRetry || strings.HasPrefix(r.Reason, reasonRestore)
}

// BeganAsBackup reports whether the first release is remembered, and was made by the restore of a backup.
func (b History) BeganAsBackup() bool {
	return len(b) > 0 && b[0].Number == 1 && b[0].Reason == reasonRestore
}

// SinceChange returns the release that brought the current code and secrets, and the changes of power since, oldest
// first. Some may have been forgotten.
func (b History) SinceChange() (since []Release) {
	for _, r := range slices.Backward(b) {
		if r.State != Current && r.State != Superseded {
			continue
		}
		if len(since) > 0 && !r.Equal(since[0].Code) { // It has been kept to roll back to.
			break
		}
		if since = append(since, r); r.Power() == "" {
			break
		}
	}
	slices.Reverse(since)
	return since
}
