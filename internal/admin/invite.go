package admin

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/control/enrol"
	"github.com/driftwell/driftwell/internal/id"
)

// Invitation asks for the token with which one machine joins.
type Invitation struct {
	Node    id.Node
	Site    id.Site
	Expires time.Time
	// Via are the addresses at which the machine reaches some nodes' admin API. By default they are the client's.
	Via []string
}

// Invite signs a token, which no revoked machine will be shown.
func (c *Client) Invite(ctx context.Context, authority *credentials.Authority, i Invitation) (enrol.Token, error) {
	config := c.config
	revoked, err := c.Revoked(ctx)
	if err != nil {
		return enrol.Token{}, err
	}
	config.Revoked = revoked
	if err := config.CheckUnrevoked(i.Node); err != nil {
		return enrol.Token{}, errorf(Invalid, "%v", err)
	}
	if i.Via == nil {
		i.Via = invitingAddresses(config)
	}
	token, err := enrol.Invite(authority.Issuer, i.Node, i.Site, i.Expires, i.Via)
	if err != nil {
		return token, errorf(Invalid, "%v", err)
	}
	token.Revoked = revoked
	return token, nil
}

// invitingAddresses are those of the endpoints that may be shown an invitation, in random order.
func invitingAddresses(config credentials.ClientConfig) (addresses []string) {
	for _, i := range rand.Perm(len(config.Endpoints)) {
		endpoint := config.Endpoints[i]
		if len(config.Trusted) == 0 || slices.Contains(config.Trusted, endpoint.Node) {
			addresses = append(addresses, endpoint.Address)
		}
	}
	return addresses
}
