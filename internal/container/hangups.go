package container

// A worker may be started, answer by half and be killed before the node could have looked for it. Only the kernel
// then knows that the process which closed the connection had been killed, so small programs note that there.
// A process has been killed if one of its threads ends without having asked to.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path"
	"regexp"
	"slices"
	"strconv"
	"sync"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/btf"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/container/cgroup"
)

const (
	// maxHangUps bounds the connections in a table. The kernel forgets the oldest.
	maxHangUps = 4096
	// heldByProcessor is how many of a table's free entries each processor may keep for itself.
	heldByProcessor = 128
	// maxHangUpTables bounds the control groups that have their own, and maxPids is Linux's bound on a process's ID.
	maxHangUpTables, maxPids = 4096, 1 << 22
	// writePoint tells who writes to a socket, since Linux 6.3.
	writePoint = "sock/sock_send_length"
	// generations bounds a search among a process's ancestors.
	generations = 8
)

// The kernel keeps a record for every thread's ID, so that none is forgotten. A process's is that of its first thread.
// These are its fields' offsets. Each flag has a byte, so that no two threads overwrite each other's.
const (
	recordParent, recordKilled, recordThreadExits, recordProcessExits, recordFails = 0, 4, 5, 6, 7
	recordBytes                                                                    = 8
)

// hangUp names the app's end of a connection. With the control group in it, no tenant can speak for another's.
type hangUp struct {
	Cgroup             uint64
	TheirPort, OurPort uint16
	_                  uint32
}

// closerFate is what a note says of the process that ended a connection.
type closerFate uint64

const (
	closerKilled closerFate = iota
	// These two left the connection open as they exited, with status 0 or with another. Only [ownHangUps] say so.
	closerExited
	closerFailed
	// closerUnknown is for a connection whose users the kernel may have forgotten.
	closerUnknown
	// closerLived has no note.
	closerLived
)

// socketUsers keeps in each socket the IDs of its last reader and its last writer, which are zero until known.
func socketUsers() *ebpf.MapSpec {
	return &ebpf.MapSpec{Type: ebpf.SkStorage, Flags: unix.BPF_F_NO_PREALLOC, KeySize: 4, ValueSize: 8, Key: &btf.Int{Size: 4}, Value: &btf.Int{Size: 8}}
}

// hangUpTable has a note for each [hangUp]. On a kernel without [socketUsers], a container's own also has the users
// of each open socket, by control group and address.
func hangUpTable() *ebpf.MapSpec {
	return &ebpf.MapSpec{Type: ebpf.LRUHash, KeySize: uint32(binary.Size(hangUp{})), ValueSize: 8, MaxEntries: maxHangUps}
}

// hangUps has the connections that last ended because a process had been killed. Each is there before its end can be read.
// Any two of a connection's closer, its last reader and its last writer show that: if both have been killed, or if their nearest common
// ancestor has, which may be either of them. So a shell counts that answers through its children, and a helper that only
// inherits its worker's connection does not. For an ancestor that has exited by itself, its parent stands in.
// It shows, too, if the last writer has ended, and the eldest to have ended with it, whose parent lives, was killed. That is a CGI program under its server.
type hangUps struct {
	// connections is for the whole machine, so any tenant can push a note out. tables has each [ownHangUps], by control group.
	connections, tables *ebpf.Map
	// bounded says why sockets cannot keep their own users, so that thousands of others can push those out.
	bounded error
	// keeper is the mount that has the programs.
	keeper int
}

// watchHangUps begins a watch that lasts as long as the process.
var watchHangUps = sync.OnceValues(func() (*hangUps, error) {
	types, why := readKernelTypes()
	if why == nil {
		var h *hangUps
		if h, why = newHangUps(types); why == nil {
			return h, nil
		}
	}
	h, err := newHangUps(nil)
	if err == nil {
		h.bounded = why
	}
	return h, err
})

// newHangUps has sockets keep their own users, if it is given the kernel's types. Without them, programs must read
// their tracepoints' records, and a tracepoint takes only 64 of that kind from all the nodes of a machine.
func newHangUps(types *kernelTypes) (_ *hangUps, err error) {
	if !cgroup.HaveIDs() {
		return nil, errors.New("the cgroup v2 hierarchy is not mounted")
	}
	specs := []*ebpf.MapSpec{
		{Type: ebpf.Array, KeySize: 4, ValueSize: recordBytes, MaxEntries: maxPids}, hangUpTable(),
		{Type: ebpf.HashOfMaps, KeySize: 8, ValueSize: 4, MaxEntries: maxHangUpTables, InnerMap: hangUpTable()},
	}
	inSockets := types != nil
	if inSockets {
		specs = append(specs, socketUsers())
	}
	var maps [4]*ebpf.Map
	for i, spec := range specs {
		maps[i], err = ebpf.NewMap(spec)
		if err != nil {
			return nil, err
		}
		defer func() {
			if err != nil {
				_ = maps[i].Close()
			}
		}()
	}
	records, connections, tables, users := maps[0], maps[1], maps[2], maps[3]
	// The programs keep these on their stack: a process's or thread's ID, two names for a connection, the IDs of its users, a new entry's value, and one's ancestors.
	const pid, connection, socket, closer, reader, writer, blank, ancestors = -4, -24, -40, -44, -48, -52, -64, -64 - 8*generations
	const lastReader, lastWriter = 0, 4 // These are offsets in a socket's entry.
	callOn := func(helper asm.BuiltinFunc, loadMap asm.Instruction, key int32) asm.Instructions {
		return asm.Instructions{
			loadMap, asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, key),
			asm.Mov.Reg(asm.R3, asm.RFP), asm.Add.Imm(asm.R3, blank), asm.Mov.Imm(asm.R4, unix.BPF_ANY), helper.Call(),
		}
	}
	call := func(helper asm.BuiltinFunc, m *ebpf.Map, key int32) asm.Instructions {
		return callOn(helper, asm.LoadMapPtr(asm.R1, m.FD()), key)
	}
	copyID := func(to, from int16) asm.Instructions {
		return asm.Instructions{asm.LoadMem(asm.R0, asm.RFP, from, asm.Word), asm.StoreMem(asm.RFP, to, asm.R0, asm.Word)}
	}
	// Each of these chooses the ID, and leaves it in R0 too.
	thisThread := asm.Instructions{asm.FnGetCurrentPidTgid.Call(), asm.StoreMem(asm.RFP, pid, asm.R0, asm.Word)}
	thisProcess := asm.Instructions{asm.FnGetCurrentPidTgid.Call(), asm.RSh.Imm(asm.R0, 32), asm.StoreMem(asm.RFP, pid, asm.R0, asm.Word)}
	endIfZero := asm.JEq.Imm(asm.R0, 0, "end")
	// withRecord points R0 at the ID's record, and goes on.
	withRecord := func(then ...asm.Instruction) asm.Instructions {
		return slices.Concat(call(asm.FnMapLookupElem, records, pid), asm.Instructions{endIfZero}, then)
	}
	set := func(field int16) asm.Instructions { return withRecord(asm.StoreImm(asm.R0, field, 1, asm.Byte)) }
	jumpIf := func(field int16, value int32, to string) asm.Instructions {
		return withRecord(asm.LoadMem(asm.R0, asm.R0, field, asm.Byte), asm.JEq.Imm(asm.R0, value, to))
	}
	clearFlags := asm.StoreImm(asm.R0, recordKilled, 0, asm.Word)
	label := func(name string) asm.Instructions { return asm.Instructions{asm.Mov.Imm(asm.R0, 0).WithSymbol(name)} }
	itsParent := withRecord(asm.LoadMem(asm.R0, asm.R0, recordParent, asm.Word), asm.StoreMem(asm.RFP, pid, asm.R0, asm.Word))
	// A process that reads, or starts a thread, has not been killed, however it lost a thread. If it is being killed, this thread's end will say so.
	isAlive := slices.Concat(thisProcess, withRecord(asm.StoreImm(asm.R0, recordKilled, 0, asm.Byte)))
	// findTable keeps the control group's own table in R7, for onSocket. Only containers have one.
	findTable := func(otherwise string) asm.Instructions {
		return slices.Concat(
			asm.Instructions{asm.FnGetCurrentCgroupId.Call(), asm.StoreMem(asm.RFP, socket, asm.R0, asm.DWord)},
			call(asm.FnMapLookupElem, tables, socket), asm.Instructions{asm.JEq.Imm(asm.R0, 0, otherwise), asm.Mov.Reg(asm.R7, asm.R0)},
		)
	}
	identifySocket := func(address asm.Instruction) asm.Instructions {
		return asm.Instructions{address, asm.StoreMem(asm.RFP, socket+8, asm.R0, asm.DWord)}
	}
	onSocket := func(helper asm.BuiltinFunc) asm.Instructions {
		return callOn(helper, asm.Mov.Reg(asm.R1, asm.R7), socket)
	}
	makeBlank := asm.Instructions{asm.Mov.Imm(asm.R0, 0), asm.StoreMem(asm.RFP, blank, asm.R0, asm.DWord)}
	// A typed program is given its tracepoint's arguments. The first is the socket, or the thread.
	argument := func(to asm.Register, i int16) asm.Instruction { return asm.LoadMem(to, asm.R6, 8*i, asm.DWord) }
	inSocket := func(flags int32) asm.Instructions {
		return asm.Instructions{asm.LoadMapPtr(asm.R1, users.FD()), argument(asm.R2, 0), asm.Mov.Imm(asm.R3, 0), asm.Mov.Imm(asm.R4, flags), asm.FnSkStorageGet.Call()}
	}
	// These point R0 at the socket's users.
	findUsers := onSocket(asm.FnMapLookupElem)
	makeUsers := slices.Concat(findUsers, asm.Instructions{asm.JNE.Imm(asm.R0, 0, "known")}, makeBlank, onSocket(asm.FnMapUpdateElem), findUsers)
	if inSockets {
		findUsers, makeUsers = inSocket(0), inSocket(unix.BPF_SK_STORAGE_GET_F_CREATE)
	}
	noteUser := func(offset int16) asm.Instructions {
		return slices.Concat(
			thisProcess, makeUsers,
			asm.Instructions{endIfZero, asm.LoadMem(asm.R1, asm.RFP, pid, asm.Word).WithSymbol("known"), asm.StoreMem(asm.R0, offset, asm.R1, asm.Word)},
		)
	}
	// findUser lets another stand in for one that is unknown.
	findUser := func(user, standIn, offset int16) asm.Instructions {
		done := fmt.Sprint("found", user)
		endIfUnknown := asm.JEq.Imm(asm.R0, 0, done)
		return slices.Concat(
			copyID(user, standIn), findUsers,
			asm.Instructions{endIfUnknown, asm.LoadMem(asm.R0, asm.R0, offset, asm.Word), endIfUnknown, asm.StoreMem(asm.RFP, user, asm.R0, asm.Word)}, label(done),
		)
	}
	// R8 says whether the last that was met, of the writer and its ancestors, had been killed.
	noteIfProgramKilled := slices.Concat(
		copyID(pid, writer), asm.Instructions{asm.Mov.Imm(asm.R8, 0)},
		slices.Repeat(slices.Concat(withRecord(
			asm.LoadMem(asm.R1, asm.R0, recordKilled, asm.Byte), asm.LoadMem(asm.R2, asm.R0, recordProcessExits, asm.Byte),
			asm.Or.Reg(asm.R2, asm.R1), asm.JEq.Imm(asm.R2, 0, "living"), asm.Mov.Reg(asm.R8, asm.R1),
		), itsParent), generations),
		label("living"), asm.Instructions{asm.JNE.Imm(asm.R8, 0, "note")},
	)
	noteIfKilled := func(one, other int16) asm.Instructions {
		search, met, done := fmt.Sprint("search", one, other), fmt.Sprint("met", one, other), fmt.Sprint("done", one, other)
		var listAncestors, jumpIfListed asm.Instructions
		for i := range int16(generations) {
			listAncestors = slices.Concat(listAncestors, asm.Instructions{asm.StoreMem(asm.RFP, ancestors+8*i, asm.R0, asm.DWord)}, itsParent)
			jumpIfListed = append(jumpIfListed, asm.LoadMem(asm.R1, asm.RFP, ancestors+8*i, asm.DWord), asm.JEq.Reg(asm.R0, asm.R1, met))
		}
		return slices.Concat(
			copyID(pid, one), jumpIf(recordKilled, 0, search), copyID(pid, other), jumpIf(recordKilled, 1, "note"),
			label(search), copyID(pid, one), listAncestors,
			copyID(pid, other), slices.Repeat(slices.Concat(jumpIfListed, itsParent), generations), asm.Instructions{asm.Ja.Label(done)},
			label(met), slices.Repeat(slices.Concat(jumpIf(recordKilled, 1, "note"), jumpIf(recordProcessExits, 0, done), itsParent), generations),
			label(done),
		)
	}
	_, writersUnknown := readTraceFile("events/" + writePoint + "/id")
	// callOnBoth changes the shared table, and the control group's own if it has one.
	callOnBoth := func(helper asm.BuiltinFunc) asm.Instructions {
		done := helper.String()
		return slices.Concat(
			call(helper, connections, connection),
			call(asm.FnMapLookupElem, tables, connection), asm.Instructions{asm.JEq.Imm(asm.R0, 0, done)},
			callOn(helper, asm.Mov.Reg(asm.R1, asm.R0), connection), label(done),
		)
	}
	identify := func(field loadField) asm.Instructions {
		return asm.Instructions{
			asm.FnGetCurrentCgroupId.Call(), asm.StoreMem(asm.RFP, connection, asm.R0, asm.DWord),
			field("sport", asm.Half), asm.StoreMem(asm.RFP, connection+8, asm.R0, asm.Half),
			field("dport", asm.Half), asm.StoreMem(asm.RFP, connection+10, asm.R0, asm.Half),
			asm.StoreImm(asm.RFP, connection+12, 0, asm.Word),
		}
	}
	closerStandsIn := slices.Concat(thisProcess, copyID(closer, pid), copyID(reader, pid), copyID(writer, pid))
	findBoth := slices.Concat(findUser(reader, closer, lastReader), findUser(writer, reader, lastWriter))
	say := func(fate closerFate) asm.Instructions {
		return asm.Instructions{asm.Mov.Imm(asm.R0, int32(fate)), asm.StoreMem(asm.RFP, blank, asm.R0, asm.DWord)}
	}
	noteIfExiting := slices.Concat(
		copyID(pid, closer), jumpIf(recordProcessExits, 0, "end"),
		say(closerExited), jumpIf(recordFails, 0, "exiting"), say(closerFailed), label("exiting"),
		call(asm.FnMapLookupElem, tables, connection), asm.Instructions{endIfZero},
		callOn(asm.FnMapUpdateElem, asm.Mov.Reg(asm.R1, asm.R0), connection),
	)
	judge := slices.Concat(
		makeBlank, callOnBoth(asm.FnMapDeleteElem), // Ports are used again too.
		noteIfKilled(closer, reader), noteIfKilled(closer, writer), noteIfKilled(reader, writer), noteIfProgramKilled,
		noteIfExiting, asm.Instructions{asm.Ja.Label("end")}, label("note"), callOnBoth(asm.FnMapUpdateElem),
	)
	// A close after a shutdown may report the same state again.
	endIfSameState := func(field loadField) asm.Instructions {
		return asm.Instructions{field("newstate", asm.Word), asm.Mov.Reg(asm.R8, asm.R0), field("oldstate", asm.Word), asm.JEq.Reg(asm.R0, asm.R8, "end")}
	}
	// These take a socket's new state in R0. It is the last to hang up if the other end has half closed.
	const hangsUpFirst, hangsUpLast = unix.BPF_TCP_FIN_WAIT1, unix.BPF_TCP_LAST_ACK
	endUnlessHangUp := slices.Concat(
		asm.Instructions{asm.JEq.Imm(asm.R0, hangsUpLast, "hangsUp"), asm.JNE.Imm(asm.R0, hangsUpFirst, "end")},
		label("hangsUp"),
	)
	const readPoint, statePoint = "tcp/tcp_rcv_space_adjust", "sock/inet_sock_set_state"
	noteBirth := func(loadID ...asm.Instruction) []asm.Instructions { // Its ID may have been another's.
		return []asm.Instructions{
			isAlive, thisProcess, {asm.Mov.Reg(asm.R8, asm.R0)}, loadID, {asm.StoreMem(asm.RFP, pid, asm.R0, asm.Word)},
			withRecord(asm.StoreMem(asm.R0, recordParent, asm.R8, asm.Word), clearFlags),
		}
	}
	const birthPoint = "task/task_newtask"
	programs := []program{
		{"sched/sched_process_exec", false, func(loadField) []asm.Instructions { // That has ended its other threads.
			return []asm.Instructions{thisProcess, withRecord(clearFlags)}
		}},
	}
	if inSockets {
		load := func(to, from asm.Register, structure, field string, size asm.Size) asm.Instruction {
			return asm.LoadMem(to, from, types.offset(structure, field), size)
		}
		// Every container's group has a count of exits from its start, and its table only from its first connection.
		var endIfForeign asm.Instructions
		if ours, err := exitCounts(); err == nil {
			endIfForeign = append(call(asm.FnMapLookupElem, ours, connection), endIfZero)
		}
		programs = append(programs, []program{
			{birthPoint, true, func(loadField) []asm.Instructions {
				return noteBirth(argument(asm.R0, 0), load(asm.R0, asm.R0, "task_struct", "pid", asm.Word))
			}},
			// The status says how a thread ends. To watch the calls that exit would slow every system call of the machine.
			{exitPoint, true, func(loadField) []asm.Instructions {
				const wholeProcessEnds, signalBits = 4, 0x7f // The first is the kernel's SIGNAL_GROUP_EXIT.
				const status, isWhole, process = asm.R8, asm.R9, asm.R7
				return []asm.Instructions{
					{
						argument(asm.R0, 0), load(status, asm.R0, "task_struct", "exit_code", asm.Word),
						load(process, asm.R0, "task_struct", "signal", asm.DWord),
						load(isWhole, process, "signal_struct", "flags", asm.Word),
						asm.And.Imm(isWhole, wholeProcessEnds), asm.JEq.Imm(isWhole, 0, "status"),
						load(status, process, "signal_struct", "group_exit_code", asm.Word),
					},
					label("status"), thisProcess,
					{asm.Mov.Reg(asm.R0, status), asm.And.Imm(asm.R0, signalBits), asm.JEq.Imm(asm.R0, 0, "exits")},
					set(recordKilled), {asm.Ja.Label("end")},
					label("exits"), {asm.JEq.Imm(isWhole, 0, "end"), asm.JEq.Imm(status, 0, "succeeds")}, set(recordFails),
					label("succeeds"), set(recordProcessExits),
				}
			}},
			{readPoint, true, func(loadField) []asm.Instructions {
				return []asm.Instructions{findTable("end"), isAlive, noteUser(lastReader)}
			}},
			{writePoint, true, func(loadField) []asm.Instructions {
				return []asm.Instructions{findTable("end"), {argument(asm.R1, 0), asm.FnSkcToTcpSock.Call(), endIfZero}, noteUser(lastWriter)}
			}},
			{statePoint, true, func(loadField) []asm.Instructions {
				const before, after = 1, 2
				return []asm.Instructions{
					{argument(asm.R0, after), argument(asm.R1, before), asm.JEq.Reg(asm.R0, asm.R1, "end")}, endUnlessHangUp,
					{asm.FnGetCurrentCgroupId.Call(), asm.StoreMem(asm.RFP, connection, asm.R0, asm.DWord)},
					findTable("tableless"), {asm.Ja.Label("judge")},
					label("tableless"), {argument(asm.R0, after), asm.JEq.Imm(asm.R0, hangsUpLast, "end")}, endIfForeign,
					label("judge"), {
						argument(asm.R1, 0), asm.StoreImm(asm.RFP, connection+12, 0, asm.Word),
						load(asm.R0, asm.R1, "sock_common", "skc_num", asm.Half),
						asm.StoreMem(asm.RFP, connection+8, asm.R0, asm.Half),
						load(asm.R0, asm.R1, "sock_common", "skc_dport", asm.Half), asm.HostTo(asm.BE, asm.R0, asm.Half),
						asm.StoreMem(asm.RFP, connection+10, asm.R0, asm.Half),
					},
					closerStandsIn, findBoth, judge,
				}
			}},
		}...)
	} else {
		programs = append(programs, []program{
			{birthPoint, false, func(field loadField) []asm.Instructions { return noteBirth(field("pid", asm.Word)) }},
			{"syscalls/sys_enter_exit", false, func(loadField) []asm.Instructions {
				return []asm.Instructions{thisThread, set(recordThreadExits)}
			}},
			{"syscalls/sys_enter_exit_group", false, func(field loadField) []asm.Instructions {
				const statusBits = 0xff
				return []asm.Instructions{
					thisProcess, set(recordProcessExits),
					{field("error_code", asm.DWord), asm.And.Imm(asm.R0, statusBits), endIfZero}, set(recordFails),
				}
			}},
			{exitPoint, false, func(loadField) []asm.Instructions {
				return []asm.Instructions{
					thisThread, jumpIf(recordThreadExits, 1, "end"),
					thisProcess, jumpIf(recordProcessExits, 1, "end"), set(recordKilled),
				}
			}},
			{readPoint, false, func(field loadField) []asm.Instructions {
				return []asm.Instructions{findTable("end"), isAlive, identifySocket(field("skaddr", asm.DWord)), noteUser(lastReader)}
			}},
			{writePoint, false, func(field loadField) []asm.Instructions {
				return []asm.Instructions{
					{field("protocol", asm.Half), asm.JNE.Imm(asm.R0, unix.IPPROTO_TCP, "end")}, findTable("end"),
					identifySocket(field("sk", asm.DWord)), noteUser(lastWriter),
				}
			}},
			{statePoint, false, func(field loadField) []asm.Instructions {
				return []asm.Instructions{
					{field("newstate", asm.Word), asm.JEq.Imm(asm.R0, unix.BPF_TCP_CLOSE_WAIT, "end")}, // The app can still write.
					endIfSameState(field), closerStandsIn, {asm.Mov.Imm(asm.R9, 1)}, findTable("judge"), identifySocket(field("skaddr", asm.DWord)), findBoth,
					// A request has been read. If R9 names no reader, the table has forgotten it, and nothing shows that the answer is whole.
					{asm.Mov.Imm(asm.R9, 0)}, findUsers, {asm.JEq.Imm(asm.R0, 0, "forgotten"), asm.LoadMem(asm.R9, asm.R0, lastReader, asm.Word)}, label("forgotten"),
					onSocket(asm.FnMapDeleteElem), // Only open sockets take room.
					label("judge"), {field("newstate", asm.Word)}, endUnlessHangUp, identify(field),
					{field("newstate", asm.Word), asm.JEq.Imm(asm.R0, hangsUpLast, "remembered")}, // as after a probe
					say(closerUnknown), {asm.JEq.Imm(asm.R9, 0, "note")}, label("remembered"), judge,
				}
			}},
		}...)
	}
	// The kernel lets go of a mount's programs in the background. Each that had a descriptor would delay the node's exit by a grace period.
	keeper, err := mountNowhere("bpf", 0)
	if err != nil {
		return nil, fmt.Errorf("mount a filesystem for programs: %w", err)
	}
	for _, p := range programs {
		if p.tracepoint == writePoint && writersUnknown != nil {
			continue
		}
		if err := p.attach(keeper, types); err != nil {
			_ = unix.Close(keeper)
			return nil, fmt.Errorf("attach a program to %s: %w", p.tracepoint, err)
		}
	}
	return &hangUps{connections: connections, tables: tables, keeper: keeper}, nil
}

// program runs at a tracepoint, whichever process comes to that. It may jump to "end".
type program struct {
	tracepoint string
	// typed needs the kernel's BTF.
	typed bool
	write func(loadField) []asm.Instructions
}

// loadField puts a field of a tracepoint's record in R0.
type loadField func(name string, size asm.Size) asm.Instruction

// attach has it run until the mount keeper is closed.
func (p program) attach(keeper int, types *kernelTypes) error {
	format, err := readTraceFile("events/" + p.tracepoint + "/format")
	if err != nil {
		return err
	}
	number := func(pattern string) int64 {
		match := regexp.MustCompile(pattern).FindStringSubmatch(format)
		if match == nil {
			err = fmt.Errorf("nothing in its format matches %q", pattern)
			return 0
		}
		n, _ := strconv.ParseInt(match[1], 10, 32)
		return n
	}
	id, code := number(`ID: (\d+)`), asm.Instructions{asm.Mov.Reg(asm.R6, asm.R1)}
	// One that reads no field stays out of the way of the tracepoint's counters, which miss what comes while a table is in use on their processor.
	kind := ebpf.RawTracepoint
	if path.Dir(p.tracepoint) == "syscalls" { // They have no raw form.
		kind = ebpf.TracePoint
	}
	for _, part := range p.write(func(name string, size asm.Size) asm.Instruction {
		kind = ebpf.TracePoint
		return asm.LoadMem(asm.R0, asm.R6, int16(number(fmt.Sprintf(` %s;\soffset:(\d+);\ssize:%d;`, name, size.Sizeof()))), size)
	}) {
		code = append(code, part...)
	}
	if err != nil {
		return err
	}
	// To return zero would hide the event from all else that watches for it.
	code = append(code, asm.Mov.Imm(asm.R0, 1).WithSymbol("end"), asm.Return())
	spec := &ebpf.ProgramSpec{Name: "driftwell", Type: kind, Instructions: code, License: "Apache-2.0"}
	var program *ebpf.Program
	if p.typed {
		if types.missing != nil {
			return types.missing
		}
		spec.Type, spec.License = ebpf.Tracing, "Dual BSD/GPL" // The kernel lets no other read its structures.
		program, err = loadTyped(spec, types.tracepoints[path.Base(p.tracepoint)])
	} else {
		program, err = ebpf.NewProgram(spec)
	}
	if err != nil {
		return err
	}
	defer func() { _ = program.Close() }()
	var attached link.Link
	switch spec.Type {
	case ebpf.Tracing:
		attached, err = link.AttachTracing(link.TracingOptions{Program: program, AttachType: ebpf.AttachTraceRawTp})
	case ebpf.RawTracepoint:
		attached, err = link.AttachRawTracepoint(link.RawTracepointOptions{Name: path.Base(p.tracepoint), Program: program})
	default:
		var event int
		if event, err = openTracepoint(uint64(id), os.Getpid(), 0); err != nil {
			return err
		}
		defer func() { _ = unix.Close(event) }()
		attached, err = link.AttachRawLink(link.RawLinkOptions{Target: event, Program: program, Attach: ebpf.AttachPerfEvent})
	}
	if err != nil {
		return err
	}
	defer func() { _ = attached.Close() }()
	return attached.Pin(fmt.Sprintf("/proc/self/fd/%d/%d-%v", keeper, id, spec.Type))
}

// CheckHangUps reports why this machine's kernel cannot tell which connections were closed by killed processes.
func CheckHangUps() error {
	_, err := watchHangUps()
	return err
}

// CheckSocketUsers reports why the kernel can forget who used a connection, amid thousands of others. It is nil if [CheckHangUps] is not.
func CheckSocketUsers() error {
	if h, err := watchHangUps(); err == nil {
		return h.bounded
	}
	return nil
}
