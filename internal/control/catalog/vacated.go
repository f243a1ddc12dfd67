package catalog

// A node that has not heard that a service gave up a host still leads that host's clients to it.
// So the host is marked as vacated until all nodes have heard, of that or of its next holder.

import (
	"context"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// vacatedPrefix is outside recordsPrefix, since no mirror needs the marks. Each names the service that gave its host up.
const vacatedPrefix = "/driftwell/vacated/"

// Vacated returns one of a service's hosts that some node may still take to be another's, or nothing.
func (c *Catalog) Vacated(ctx context.Context, name string, hosts []string) (vacated string, err error) {
	var reads []clientv3.Op
	for _, host := range hosts {
		reads = append(reads, clientv3.OpGet(vacatedPrefix+c.claim(host)))
	}
	err = c.do(ctx, func(ctx context.Context, kv *clientv3.Client) error {
		reply, err := kv.Txn(ctx).Then(reads...).Commit()
		if err != nil {
			return err
		}
		for i, response := range reply.Responses {
			if marks := response.GetResponseRange().Kvs; len(marks) > 0 && string(marks[0].Value) != name {
				vacated = hosts[i]
			}
		}
		return nil
	})
	return vacated, err
}

// SettleHosts says that all nodes have a service's record, by which it has the present hosts and has given up the former.
func (c *Catalog) SettleHosts(ctx context.Context, name string, present, former []string) error {
	const maxOps = 32 // well within etcd's limit
	var ops []clientv3.Op
	for _, host := range present {
		ops = append(ops, clientv3.OpDelete(vacatedPrefix+c.claim(host)))
	}
	for _, host := range slices.Compact(slices.Sorted(slices.Values(former))) {
		key := vacatedPrefix + c.claim(host)
		ops = append(ops, clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Value(key), "=", name)}, []clientv3.Op{clientv3.OpDelete(key)}, nil))
	}
	for some := range slices.Chunk(ops, maxOps) {
		if err := c.do(ctx, func(ctx context.Context, kv *clientv3.Client) error {
			_, err := kv.Txn(ctx).Then(some...).Commit()
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}
