package status

import (
	"fmt"
	"time"
)

// Archive says how far a service's archive has come, as its leader sees it.
type Archive struct {
	Store string        `json:"store"`
	Keep  time.Duration `json:"keep_ns"`
	// LagSeconds is the age of the oldest commit that the store lacks.
	LagSeconds float64 `json:"lag_seconds"`
	// Incomplete is set while the present could not be restored, since a base or an image has yet to be stored.
	Incomplete bool `json:"incomplete"`
	// GapUntil is when the last gap ended, if there has been one.
	GapUntil time.Time `json:"gap_until,omitzero"`
	// Problem says why the last upload failed.
	Problem string `json:"problem,omitempty"`
	// UploadedBytes counts from when the leader's member started.
	UploadedBytes int64 `json:"uploaded_bytes"`
}

// Warnings returns what the tenant should act on. a may be nil.
func (a *Archive) Warnings() []string {
	if a == nil || a.Problem == "" {
		return nil
	}
	return []string{fmt.Sprintf("The archive is %.0f s behind: %s. Writes go on, but if the log outgrows `limits.log` "+
		"meanwhile, the archive will have a gap.", a.LagSeconds, a.Problem)}
}
