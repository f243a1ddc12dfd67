package group

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

// TestScripts runs the scripts in testdata. Each command is followed by what the nodes
// send and record because of it. Nothing happens unless a command makes it: messages
// stay in flight, logs stay unsynced and time stands still.
//
// After a change to the protocol, run it with -rewrite, and read the difference.
// Random schedules are the business of test/sim.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata/scripts", func(t *testing.T, path string) {
		c := &cluster{t: t, savedDisks: map[string]storedDisk{}}
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			command, known := commands[d.Cmd]
			if !known {
				d.Fatalf(t, "no such command")
			}
			c.t, c.output, c.quiet = t, nil, false
			command(c, arguments{d})
			if len(c.output) == 0 {
				return "ok"
			}
			return strings.Join(c.output, "\n")
		})
	})
}

// In these, NODES are single letters. FILTER is any of from=NODE, to=NODE and type=MESSAGE.
var commands = map[string]func(*cluster, arguments){
	// form NODES f=F [witnesses=(NODES)] [spares=(NODES)] makes a group at rest, whose first node leads.
	"form": func(c *cluster, a arguments) {
		var f int
		a.ScanArgs(c.t, "f", &f)
		c.form(f, a.nodes(), a.list("witnesses"), a.list("spares"))
	},
	// status [NODES] shows how each node sees itself.
	"status": eachNode(func(n *node, _ arguments) { n.cluster.printf("%s", n.describe()) }),

	// propose NODE [kib=SIZE] appends an entry at a leader.
	"propose": eachNode(func(n *node, a arguments) {
		var kib int
		if a.HasArg("kib") {
			a.ScanArgs(n.cluster.t, "kib", &kib)
		}
		data := append([]byte("data"), make([]byte, kib<<10)...)
		n.step(func(g *Group) { testkit.Check(n.cluster.t, g.Propose(n.cluster.now, g.term, data)) })
	}),
	// change LEADER {add|promote|demote|remove}=NODE asks once for a change of members.
	"change": eachNode(func(n *node, a arguments) {
		for name, op := range map[string]Op{"add": Add, "promote": Promote, "demote": Demote, "remove": Remove} {
			for _, target := range a.list(name) {
				n.change(Change{Op: op, Node: target, Site: id.Site(target), Kind: Full})
			}
		}
	}),
	// handover LEADER to=NODE begins a handover.
	"handover": eachNode(func(n *node, a arguments) {
		n.step(func(g *Group) {
			_, err := g.Handover(n.cluster.now, a.list("to")[0], Swap{})
			testkit.Check(n.cluster.t, err)
		})
	}),
	// record [NODES] voters=(NODES) says that the catalog lists those voters, as of the present configuration.
	"record": eachNode(func(n *node, a arguments) {
		n.step(func(g *Group) { g.Recorded(n.cluster.now, g.configuration.At.Index, a.list("voters")) })
	}),
	// answer-inquiry NODES [catalog=(VOTERS)] [silent=(NODES)] [nodes-unknown] [young] [known-to=NODE] ends the inquiries
	// that those nodes have begun. Without catalog, the catalog was silent. known-to names the node that knew most.
	"answer-inquiry": eachNode(func(n *node, a arguments) {
		f := Findings{CatalogRead: a.HasArg("catalog"), RecordedVoters: a.list("catalog"), Silent: a.list("silent"), Contacts: a.list("known-to")}
		f.NodesUnknown, f.CatalogYoung, f.Answered = a.HasArg("nodes-unknown"), a.HasArg("young"), len(n.cluster.nodes)-len(f.Silent)
		for _, name := range f.Contacts {
			f.Latest = SavedConfiguration(n.cluster.node(name).wal.State(logName)).Lineage()
		}
		n.answerInquiry(f)
	}),

	// sync [NODES] makes their logs durable.
	"sync": eachNode(func(n *node, _ arguments) { n.sync() }),
	// deliver [FILTER] and drop [FILTER] act on the messages that are in flight now.
	"deliver": func(c *cluster, a arguments) { c.deliver(c.take(a.matches)) },
	"drop":    func(c *cluster, a arguments) { c.take(a.matches) },
	// wait for=DURATION lets time pass, and nothing else.
	"wait": func(c *cluster, a arguments) { c.runFor(a.duration(c.t), func() {}) },
	// stabilize [FILTER] [for=DURATION] [verbose] syncs, applies and delivers until nothing is left to do.
	// Unless it is verbose it shows events only.
	"stabilize": func(c *cluster, a arguments) {
		c.quiet = !a.HasArg("verbose")
		c.runFor(a.duration(c.t), func() { c.settleWith(a.matches) })
	},

	// suspect NODES of=(NODES) makes the first take the second for down, though messages still pass. trust undoes that.
	"suspect": eachNode(func(n *node, a arguments) { n.believe(a.list("of"), false) }),
	"trust":   eachNode(func(n *node, a arguments) { n.believe(a.list("of"), true) }),
	// crash NODES cuts their power. stop NODES stops them cleanly, and shows events only.
	"crash": func(c *cluster, a arguments) { c.crash(a.nodes()) },
	"stop":  func(c *cluster, a arguments) { c.stop(a.nodes()) },
	// save-disk NODES keeps a copy of each disk.
	"save-disk": eachNode(func(n *node, _ arguments) { n.cluster.savedDisks[string(n.name)] = n.disk.clone() }),
	// start NODES [disk={saved|empty}] starts them at one moment.
	"start": func(c *cluster, a arguments) {
		c.start(a.nodes(), a.value("disk"))
	},
}

// eachNode runs a command at the nodes that are named, or else at all that are running.
func eachNode(do func(*node, arguments)) func(*cluster, arguments) {
	return func(c *cluster, a arguments) {
		for _, n := range c.nodes {
			if named := a.nodes(); slices.Contains(named, n.name) || len(named) == 0 && n.group != nil {
				do(n, a)
			}
		}
	}
}

type arguments struct{ *datadriven.TestData }

func (a arguments) nodes() (nodes []id.Node) {
	for _, arg := range a.CmdArgs {
		if len(arg.Key) == 1 && len(arg.Vals) == 0 {
			nodes = append(nodes, id.Node(arg.Key))
		}
	}
	return nodes
}

func (a arguments) values(key string) []string {
	if i := slices.IndexFunc(a.CmdArgs, func(arg datadriven.CmdArg) bool { return arg.Key == key }); i >= 0 {
		return a.CmdArgs[i].Vals
	}
	return nil
}

func (a arguments) value(key string) string { return strings.Join(a.values(key), "") }

func (a arguments) list(key string) (nodes []id.Node) {
	for _, value := range a.values(key) {
		nodes = append(nodes, id.Node(value))
	}
	return nodes
}

func (a arguments) duration(t *testing.T) time.Duration {
	d, err := time.ParseDuration(cmp.Or(a.value("for"), "0s"))
	testkit.Check(t, err)
	return d
}

func (a arguments) matches(e envelope) bool {
	allows := func(key, value string) bool { return !a.HasArg(key) || slices.Contains(a.values(key), value) }
	kind, _, _ := strings.Cut(describeMessage(e.Data), " ")
	return allows("from", string(e.from)) && allows("to", string(e.To)) && allows("type", kind)
}

// describeMessage begins with the message's type, and shows the fields that scripts have a use for.
func describeMessage(data []byte) string {
	var m message
	if err := decode(data, &m); err != nil {
		return err.Error()
	}
	switch b := m.body.(type) {
	case *appendEntries:
		return fmt.Sprintf("append term=%d after=%s entries=%d commit=%d%s", m.term, at(b.prev), len(b.entries), b.commit, flag("relayed", b.relayed))
	case *ack:
		return fmt.Sprintf("ack term=%d index=%d%s", m.term, b.index, flag("voter", b.voter))
	case *reject:
		return fmt.Sprintf("reject term=%d index=%d", m.term, b.index)
	case *commitNotice:
		return "commit " + at(b.commit)
	case *ping:
		return fmt.Sprintf("ping term=%d commit=%s%s", m.term, at(b.commit), flag("offer", b.offer))
	case *progress:
		return fmt.Sprintf("progress commit=%d applied=%d", b.commit, b.applied)
	case *preVote:
		return fmt.Sprintf("pre-vote term=%d last=%s%s", m.term, at(b.last), flag("free", b.free))
	case *voteRequest:
		return fmt.Sprintf("vote-request term=%d last=%s%s", m.term, at(b.last), flag("handover", b.handover))
	case *voteReply:
		return fmt.Sprintf("vote-reply term=%d%s", m.term, flag("granted", b.granted))
	case *hello:
		return "hello" + flag("claims-clean-stop", b.claim != 0)
	case *report:
		return fmt.Sprintf("report term=%d last=%s%s%s%s", b.term, at(b.last), flag("votes", b.votes), flag("leads", b.leads), flag("vouches", b.vouches))
	case *configurationNotice:
		return "configuration " + b.configuration.String()
	case *removalNotice:
		return "removal"
	}
	return strings.TrimPrefix(fmt.Sprintf("%T", m.body), "*group.")
}

// at shows a position as INDEX/TERM.
func at(p Position) string { return fmt.Sprintf("%d/%d", p.Index, p.Term) }

func flag(name string, set bool) string {
	if set {
		return " " + name
	}
	return ""
}
