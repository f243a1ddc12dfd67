package admin_test

import (
	"testing"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/tenant"
)

const keyedByHost = "instances: {key: host, max: 5}\n"

func TestKeysInTheHostTakeNothingThatIsReservedForOthers(t *testing.T) {
	f, terms := start(t), tenant.DefaultTerms()
	terms.Domains = []string{"bank.eu.localhost"}
	bank, _ := f.asTenant("bank", terms)
	mallory, _ := f.asTenant("mallory", tenant.DefaultTerms())
	wantError(t, mallory.deployNamed("eu", keyedByHost), admin.Forbidden, "reserved for another tenant")
	wantError(t, mallory.deployNamed("ns", keyedByHost), admin.Forbidden, "name servers")
	check(t, bank.deployNamed("teller", "hosts: [bank.eu.localhost]"), mallory.deployNamed("us", keyedByHost))
}

func TestAStrangersInternalHostStopsNoDeploy(t *testing.T) {
	f := start(t)
	alice, _ := f.asTenant("alice", tenant.DefaultTerms())
	mallory, _ := f.asTenant("mallory", tenant.DefaultTerms())
	check(t, mallory.deployNamed("stall", "hosts: [x.rooms.internal]"), alice.deployNamed("rooms", keyedByHost))
}
