package bench

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/pprof/profile"
	"go.etcd.io/bbolt"

	"github.com/driftwell/driftwell/test/rig"
)

var (
	primaryProfile = flag.String("primary-profile", "", "a file in which to keep the CPU profile of the primary's node")
	heapProfiles   = flag.String("heap-profiles", "", "a directory in which BenchmarkBytesQuaystall keeps heap profiles and metrics after each phase")
)

// The IPv4 and TCP headers of a packet, with timestamps, and what it then holds of 1,500 bytes.
const headerBytes, segmentBytes = 52, 1448

// traffic is all that went from one site to another: the log, heartbeats, readers' questions and the catalog.
type traffic struct {
	// payloadBytes is what TCP carried, TLS included.
	payloadBytes float64
	// wireBytes adds each packet's headers, and an acknowledgement for each packet that came the other way.
	wireBytes float64
	packets   float64
}

func trafficBetween(before, after rig.Sample, from, to string) traffic {
	t := traffic{
		payloadBytes: float64(after.Link(from, to).Bytes - before.Link(from, to).Bytes),
		packets:      float64(after.Link(from, to).Packets - before.Link(from, to).Packets),
	}
	acknowledgements := float64(after.Link(to, from).Packets - before.Link(to, from).Packets)
	t.wireBytes = t.payloadBytes + headerBytes*(t.packets+acknowledgements)
	return t
}

// spell is what a stretch of steady bookings cost.
type spell struct {
	before, after rig.Sample
	bookings      float64
	// changedBytes is the app's blocks that were in cuts, and loggedBytes their entries.
	changedBytes, loggedBytes, cuts float64
	// encoding is the share of one CPU that the primary spent on it.
	encoding float64
}

func measure(service *rig.Service, writers *rig.Load, length time.Duration) spell {
	c := service.Cluster
	first, writes := c.Metrics(homeNode), writers.Run.Writes()
	s := spell{before: c.Sample()}
	s.encoding = encodingShare(c, min(length, time.Minute))
	Hold(c.T, length-time.Since(s.before.At))
	s.after, s.bookings = c.Sample(), float64(writers.Run.Writes()-writes)
	last := c.Metrics(homeNode)
	growth := func(name string) float64 { return last.Sum(name) - first.Sum(name) }
	s.changedBytes, s.loggedBytes = growth("driftwell_written_bytes_total"), growth("driftwell_shipped_bytes_total")
	s.cuts = growth("driftwell_cuts_total")
	return s
}

// encodingShare profiles the primary. It counts all that package patch does for
// a cut: reading blocks, the search, decoding the result to check it, and the index.
// Sending a part is not encoding, although patch calls back to have it done.
func encodingShare(c *rig.Cluster, length time.Duration) float64 {
	data := c.Admin(homeNode, fmt.Sprintf("/debug/pprof/profile?seconds=%.0f", length.Seconds()))
	if *primaryProfile != "" {
		c.Must(os.WriteFile(*primaryProfile, data, 0o644))
	}
	p, err := profile.ParseData(data)
	c.Must(err)
	within := func(name string) func(*profile.Location) bool {
		return func(l *profile.Location) bool {
			return slices.ContainsFunc(l.Line, func(line profile.Line) bool { return strings.Contains(line.Function.Name, name) })
		}
	}
	var nanoseconds int64
	for _, sample := range p.Sample {
		if slices.ContainsFunc(sample.Location, within("/state/patch.")) && !slices.ContainsFunc(sample.Location, within("primary.(*Primary).propose")) {
			nanoseconds += sample.Value[1]
		}
	}
	return float64(nanoseconds) / float64(p.DurationNanos)
}

// keepHeaps saves what explains the memory of the two nodes that stay up. It
// forces no collection, which would change what is being measured.
func keepHeaps(c *rig.Cluster, began time.Time) {
	if *heapProfiles == "" {
		return
	}
	for _, node := range []string{homeNode, farNode} {
		name := filepath.Join(*heapProfiles, fmt.Sprintf("%s-%04.0fs", node, time.Since(began).Seconds()))
		c.Must(os.WriteFile(name+".heap", c.Admin(node, "/debug/pprof/heap"), 0o644))
		c.Must(os.WriteFile(name+".metrics", c.Admin(node, "/metrics"), 0o644))
	}
}

func (s spell) report(table *Table, phase string) {
	seconds := s.after.At.Sub(s.before.At).Seconds()
	before, after := s.before.Nodes[homeNode], s.after.Nodes[homeNode]
	written := float64(after.AppFileBytes - before.AppFileBytes)
	rate := func(bytes float64) string {
		return fmt.Sprintf("%.2f MB/s, %.0f B a booking", bytes/seconds/1e6, bytes/s.bookings)
	}
	name := phase + ": "
	Progressf("%s%.0f bookings/s; written %s; to the backup %s", name, s.bookings/seconds, rate(written), rate(trafficBetween(s.before, s.after, homeSite, nearSite).wireBytes))

	table.AtLeast(name+"bookings", "%.0f/s", s.bookings/seconds, fullRate)
	table.Notef(name+"the app wrote at least", "%s", rate(written))
	table.Notef(name+"its blocks in cuts", "%s, in %.0f cuts/s", rate(s.changedBytes), s.cuts/seconds)
	table.Notef(name+"log entries", "%s", rate(s.loggedBytes))
	for _, site := range []string{nearSite, farSite} {
		t := trafficBetween(s.before, s.after, homeSite, site)
		table.Notef(name+"to "+site+", TLS included", "%s, in %.0f packets/s", rate(t.payloadBytes), t.packets/seconds)
		table.Notef(name+"to "+site+", with headers", "%s", rate(t.wireBytes))
		table.Notef(name+"from "+site+", with headers", "%s", rate(trafficBetween(s.before, s.after, site, homeSite).wireBytes))
		table.AtLeast(name+"written / sent to "+site, "%.1f", written/t.wireBytes, 40)
	}
	table.AtMost(name+"CPU to encode", "%.1f ms for each MB", 1000*s.encoding*seconds/(written/1e6), 10)
	table.Notef(name+"CPU of the primary's node and app", "%.2f and %.2f cores", (after.CPU-before.CPU).Seconds()/seconds, (after.AppCPU-before.AppCPU).Seconds()/seconds)
}

// boltSeed returns a state for the bolt app that, like Quaystall's, is mostly incompressible scans.
func boltSeed(b *testing.B, sizeBytes int64) string {
	const scanBytes, scansPerBatch = 2000, 50_000
	return Cached(b, "bolt-"+sizeName(sizeBytes), func(dir string) error {
		db, err := bbolt.Open(filepath.Join(dir, "market.bolt"), 0o644, &bbolt.Options{NoSync: true})
		if err != nil {
			return err
		}
		for size := int64(0); size < sizeBytes && err == nil; {
			err = db.Update(func(tx *bbolt.Tx) error {
				_, errRecords := tx.CreateBucketIfNotExists([]byte("records"))
				_, errHeads := tx.CreateBucketIfNotExists([]byte("heads"))
				permits, err := tx.CreateBucketIfNotExists([]byte("permits"))
				if err = errors.Join(err, errRecords, errHeads); err != nil {
					return err
				}
				permits.FillPercent, size = 1, tx.Size()
				scans := make([]byte, scanBytes*min(scansPerBatch, max(0, sizeBytes-size)/scanBytes+1))
				_, _ = rand.Read(scans) // never fails
				for scan := range slices.Chunk(scans, scanBytes) {
					n, errNext := permits.NextSequence()
					if err := errors.Join(errNext, permits.Put(binary.BigEndian.AppendUint64(nil, n), scan)); err != nil {
						return err
					}
				}
				return nil
			})
		}
		return errors.Join(err, db.Close())
	})
}
