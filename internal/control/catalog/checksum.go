package catalog

// etcd has no checksum for what it stores. So the last member of each record is a checksum of its key and of all that
// comes before. Releases before 0.6.0 pass over that member, and leave it out of what they write.
// See journal/checksums-in-the-catalog.md.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// ErrDamaged means that a member of etcd holds something other than what was stored.
var ErrDamaged = errors.New("a record of the catalog is damaged")

// A record ends with sumLabel, eight hexadecimal digits and sumEnd.
const (
	sumLabel, sumEnd = `,"crc32":"`, `"}`
	sumMemberBytes   = len(sumLabel) + 8 + len(sumEnd)
)

func sumOf(key string, members []byte) []byte {
	return fmt.Appendf(nil, "%08x", crc32.Update(crc32.ChecksumIEEE([]byte(key)), crc32.IEEETable, members))
}

// summed returns a value as it is stored under a key. Only a JSON object with members has room for a checksum.
func summed(key string, value []byte) []byte {
	members, isObject := bytes.CutSuffix(value, []byte("}"))
	if !isObject || len(members) < 2 {
		return value
	}
	return fmt.Appendf(nil, "%s%s%s%s", members, sumLabel, sumOf(key, members), sumEnd)
}

func putRecord(key string, value []byte, options ...clientv3.OpOption) clientv3.Op {
	return clientv3.OpPut(key, string(summed(key, value)), options...)
}

// checkValue believes a value that has no checksum.
func checkValue(key, value []byte) error {
	isSound := true
	if at := len(value) - sumMemberBytes; at > 0 {
		label, rest := value[at:at+len(sumLabel)], value[at+len(sumLabel):]
		sum, end := rest[:len(rest)-len(sumEnd)], rest[len(rest)-len(sumEnd):]
		// A right sum shows that the label was there too.
		hasLabel, hasSum := string(label) == sumLabel, bytes.Equal(sum, sumOf(string(key), value[:at]))
		isSound = hasLabel == hasSum && (!hasSum || string(end) == sumEnd)
	}
	if string(key) == SealKey && len(value) > 0 { // Members that differ on it would apply different changes.
		isSound = string(value) == stateOpen || string(value) == StateSealed
	}
	if !isSound {
		return fmt.Errorf("%w: %.200q", ErrDamaged, key)
	}
	return nil
}

func checkValues(all []*mvccpb.KeyValue) error {
	for _, stored := range all {
		if err := checkValue(stored.Key, stored.Value); err != nil {
			return err
		}
	}
	return nil
}

// CheckMessage returns [ErrDamaged] if a request to etcd, or a reply, carries a record whose checksum is wrong.
func CheckMessage(message any) (err error) {
	switch m := message.(type) {
	case *etcdserverpb.RangeResponse:
		return checkValues(m.GetKvs())
	case *etcdserverpb.PutRequest:
		return checkValue(m.GetKey(), m.GetValue())
	case *etcdserverpb.TxnResponse:
		for _, op := range m.GetResponses() {
			err = errors.Join(err, CheckMessage(op.GetResponseRange()), CheckMessage(op.GetResponseTxn()))
		}
	case *etcdserverpb.TxnRequest:
		for _, ops := range [][]*etcdserverpb.RequestOp{m.GetSuccess(), m.GetFailure()} {
			for _, op := range ops {
				err = errors.Join(err, CheckMessage(op.GetRequestPut()), CheckMessage(op.GetRequestTxn()))
			}
		}
	}
	return err
}

// CheckMember reads all that one member of etcd holds, and returns [ErrDamaged] if any of it is.
func CheckMember(ctx context.Context, kv clientv3.KV) error {
	page := []clientv3.OpOption{clientv3.WithFromKey(), clientv3.WithLimit(pageRecords), clientv3.WithSerializable()}
	for from := "\x00"; ; {
		reply, err := kv.Get(ctx, from, page...)
		if err == nil {
			err = checkValues(reply.Kvs)
		}
		if err != nil {
			return err
		} else if !reply.More {
			_, err := readVersion(ctx, kv, clientv3.WithSerializable())
			return err
		}
		from = string(reply.Kvs[len(reply.Kvs)-1].Key) + "\x00"
	}
}
