package catalog

// A node that has not heard that a service lost a host still leads that host's clients to it, and may have a copy that answers them.
// So the service's record lists what it has lost, until all nodes are known to have heard. Only that knowledge is kept in etcd
// alone, since a rebuilt etcd that has lost it merely makes a deploy wait.

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

// heardPrefix is outside recordsPrefix. Under a service's name it lists those of its vacancies of which all nodes have heard.
const heardPrefix = "/driftwell/heard/"

const watchPoll = 10 * time.Millisecond

// Vacancy is the loss of one claim, by one revision of a record.
type Vacancy struct {
	// Claim is hashed, to keep tombstones small.
	Claim       uint64         `json:"claim"`
	Incarnation id.Incarnation `json:"incarnation"`
	Revision    uint64         `json:"revision"`
}

// ownCopies stands in a vacancy for no host, but for the right of the service's copies to answer alone. It matters to the next service of that name.
const ownCopies = 0

func answersAlone(s Service) bool {
	return s.State == Ready && slices.ContainsFunc(s.heads(), func(head Service) bool { return head.Spec.AnswersAlone() })
}

func hashClaim(claim string) uint64 {
	sum := sha256.Sum256([]byte(claim))
	return binary.BigEndian.Uint64(sum[:])
}

// vacate gives a change's result the vacancies that still matter, and those that the change makes.
func (c *change) vacate(ctx context.Context, kv clientv3.KV, before Service) error {
	var listed []Vacancy
	for _, head := range before.heads() {
		listed = append(listed, head.Vacancies...)
	}
	open, err := unheard(ctx, kv, c.name, listed)
	if err != nil {
		return err
	}
	wanted := c.catalog.claims(c.result)
	for _, claim := range c.catalog.held(before, c.deploys) {
		if before.State == Ready && !slices.Contains(wanted, claim) {
			open = slices.DeleteFunc(open, func(v Vacancy) bool { return v.Claim == hashClaim(claim) })
			open = append(open, Vacancy{hashClaim(claim), c.result.ID.Incarnation, c.result.Revision})
		}
	}
	answeredAlone := answersAlone(before) ||
		slices.ContainsFunc(before.missed(c.deploys), func(d Deploy) bool { return d.AnswersAlone })
	if answeredAlone && !answersAlone(c.result) {
		lost := Vacancy{ownCopies, before.ID.Incarnation, c.result.Revision}
		if i := slices.IndexFunc(open, func(v Vacancy) bool { return v.Claim == ownCopies }); i < 0 {
			open = append(open, lost)
		} else { // It must be a new one, since word may be on its way that all have heard of the last.
			if c.result.State != Deleted { // Until then, that of an earlier service counts for more.
				lost.Incarnation = open[i].Incarnation
			}
			open[i] = lost
		}
	}
	c.result.Vacancies = open
	return nil
}

// unheard returns those of a service's vacancies of which some node may not have heard.
func unheard(ctx context.Context, kv clientv3.KV, name string, vacancies []Vacancy) (open []Vacancy, err error) {
	if len(vacancies) == 0 {
		return nil, nil
	}
	reply, err := kv.Get(ctx, heardPrefix+name)
	if err != nil {
		return nil, err
	}
	var heard []Vacancy
	for _, stored := range reply.Kvs {
		_ = json.Unmarshal(stored.Value, &heard) // what cannot be read counts as lost
	}
	for _, v := range vacancies {
		if !slices.Contains(heard, v) {
			open = append(open, v)
		}
	}
	return open, nil
}

// othersVacancies returns other services' vacancies of a service's name and hosts, by service, and the host of each claim.
func (m *Mirror) othersVacancies(name string, hosts []string) (map[string][]Vacancy, map[uint64]string) {
	claimed := map[uint64]string{hashClaim(name): name + m.domainSuffix}
	for _, host := range hosts {
		claimed[hashClaim(m.claim(host))] = host
	}
	found := map[string][]Vacancy{}
	for other := range m.All() {
		for _, v := range other.Vacancies {
			if claimed[v.Claim] != "" && other.ID.Name != name {
				found[other.ID.Name] = append(found[other.ID.Name], v)
			}
		}
	}
	return found, claimed
}

// Vacated returns one of a service's hosts, its own name included, that some node may still take to be another's, or nothing.
// A deleted service of the same name is another, if its copies could answer alone.
func (c *Catalog) Vacated(ctx context.Context, name string, hosts []string) (vacated string, err error) {
	err = c.do(ctx, func(ctx context.Context, kv *clientv3.Client) error {
		// A host was lost before this service could claim it, so the mirror knows of that once it has come as far as the claim.
		reply, err := kv.Get(ctx, recordsPrefix+serviceKind+name, clientv3.WithKeysOnly())
		if err != nil {
			return err
		}
		for len(reply.Kvs) > 0 && c.followed.Load() < reply.Kvs[0].ModRevision {
			if !notify.Sleep(ctx, watchPoll) {
				return ctx.Err()
			}
		}
		found, claimed := c.othersVacancies(name, hosts)
		own, _ := c.Service(name)
		for _, v := range own.Vacancies {
			if v.Claim == ownCopies && v.Incarnation < own.DeployedAs {
				found[name], claimed[ownCopies] = []Vacancy{v}, name+c.domainSuffix
			}
		}
		for other, vacancies := range found {
			if open, err := unheard(ctx, kv, other, vacancies); err != nil {
				return err
			} else if len(open) > 0 {
				vacated = claimed[open[0].Claim]
			}
		}
		return nil
	})
	return vacated, err
}

// FormerHolders returns other services' losses of a record's hosts, by service, of which some node may not have heard.
func (c *Catalog) FormerHolders(ctx context.Context, record Service) (map[string][]Vacancy, error) {
	found, _ := c.othersVacancies(record.ID.Name, record.Spec.Hosts)
	for other, vacancies := range found {
		if err := c.do(ctx, func(ctx context.Context, kv *clientv3.Client) (err error) {
			found[other], err = unheard(ctx, kv, other, vacancies)
			return err
		}); err != nil {
			return nil, err
		}
		if len(found[other]) == 0 {
			delete(found, other)
		}
	}
	return found, nil
}

// SettleHosts says that all nodes have a record. None of them then leads to its service a host that it has lost.
func (c *Catalog) SettleHosts(ctx context.Context, record Service) error {
	name, vacancies := record.ID.Name, record.Vacancies
	if len(vacancies) == 0 {
		return nil
	}
	return c.do(ctx, func(ctx context.Context, kv *clientv3.Client) error {
		return compareAndSwap(ctx, kv, heardPrefix+name, func(stored []byte) ([]byte, error) {
			var heard []Vacancy
			_ = json.Unmarshal(stored, &heard) // what cannot be read counts as lost
			if !slices.ContainsFunc(vacancies, func(v Vacancy) bool { return !slices.Contains(heard, v) }) {
				return nil, nil
			}
			listed := c.record(name).service().Vacancies
			heard = slices.DeleteFunc(heard, func(v Vacancy) bool { return !slices.Contains(listed, v) || slices.Contains(vacancies, v) })
			return json.Marshal(append(heard, vacancies...))
		})
	})
}
