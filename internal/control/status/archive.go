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

// noteHaltedArchive is for a primary whose node lacks the store that another member's has.
func (c *Reports) noteHaltedArchive(s *Service) {
	if best := c.Reports[c.Best]; best.Role != RolePrimary || best.Archive != nil || !best.LacksArchiveStore {
		return
	}
	for _, r := range c.Reports {
		if r.WouldArchive {
			problem := fmt.Sprintf("its primary's node, %s, was started without --archive", c.Best)
			s.Archive = &Archive{Store: "the cluster's store", Incomplete: true, Problem: problem}
			s.Warnings = append(s.Warnings, "The service is not being archived, since "+problem+". Give it that flag.")
			return
		}
	}
}
