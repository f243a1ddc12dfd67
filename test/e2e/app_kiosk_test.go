package e2e_test

import (
	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/rig"
)

func kioskSpec(name string) rig.Spec {
	image := images.App{Name: "kiosk", Package: "./test/apps/kiosk"}
	return rig.Quaystall().With(rig.Spec{"name": name, "image": image, "readers": "none"})
}

// kioskPastQuota returns a service whose app has written until it was told ENOSPC, and goes on serving.
func kioskPastQuota(c *rig.Cluster, changes rig.Spec) *rig.Service {
	s := c.Deploy(kioskSpec("kiosk").With(rig.Spec{"resources": rig.Spec{"disk": "64MiB"}}).With(changes), "--primary", "london")
	s.Expect("200", "london-1", "PUT /files/note", "saved")
	c.T.Log(s.Expect("200", "london-1", "POST /report?mib=400", "").Body)
	s.Expect("200", "london-1", "GET /files/note", "")
	s.Expect("503 full", "london-1", "PUT /files/other", "refused")
	return s
}
