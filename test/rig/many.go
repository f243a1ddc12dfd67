package rig

import "golang.org/x/sync/errgroup"

// deploysAtOnce keeps DeployMany within the share of a machine that one test has.
const deploysAtOnce = 4

// DeployMany deploys each spec with its primary at that site, a few at a time.
func (c *Cluster) DeployMany(primary string, specs ...Spec) []*Service {
	c.T.Helper()
	var deploys errgroup.Group
	deploys.SetLimit(deploysAtOnce)
	services := make([]*Service, len(specs))
	for i, spec := range specs {
		services[i] = &Service{Cluster: c, Name: spec["name"].(string), Spec: spec}
		path := c.WriteSpec(spec)
		deploys.Go(func() error {
			_, err := c.Try("deploy", path, "--primary", primary)
			return err
		})
	}
	c.Must(deploys.Wait())
	return services
}
