package commit

import "testing"

// afterAQuietCut leaves the writes b and c running, with a cut allowed at once. There are live readers, and commits
// take no time, so only bursts are cut promptly.
const afterAQuietCut = `
		live
		log on
		wait 1s
		write a    -> look up a
		absent a   -> run a
		finish a   -> record a, seal quietly
		sealed
		commit     -> release a
		write b    -> look up b
		absent b   -> run b
		write c    -> look up c
		absent c   -> run c
		wait 1ms`

func TestAPromptCutListsTheRunningWritesAndRevealsNothing(t *testing.T) {
	play(t, afterAQuietCut+`
		finish b   -> record b
		write b2
		burst      -> record c as running, seal promptly
		sealed
		applied    -> 2 of 2
		commit
		revealed   -> 1 of 2
		finish c   -> record c, seal quietly
		sealed
		commit     -> look up b2, release b, release c
		revealed   -> 3 of 3`)
}

func TestAnEmptyCutRevealsThePromptOneBeforeIt(t *testing.T) {
	play(t, afterAQuietCut+`
		finish b   -> record b
		burst      -> record c as running, seal promptly
		sealed
		wait 50ms  -> seal
		sealed empty
		commit     -> release b
		revealed   -> 2 of 2`)
}

func TestPromptCutsNeitherOpenAShutGateNorPutOffTheUsualCut(t *testing.T) {
	play(t, afterAQuietCut+`
		finish b   -> record b
		write d    -> look up d
		absent d
		burst      -> record c as running, seal promptly
		sealed
		burst
		wait 1ms   -> seal promptly
		sealed
		burst
		wait 50ms  -> seal
		sealed     -> run d
		commit     -> release b`)
}

func TestAPromptCutLeavesAnOpenGateOpen(t *testing.T) {
	play(t, afterAQuietCut+`
		burst      -> record b as running, record c as running, seal promptly
		sealed
		write d    -> look up d
		absent d   -> run d`)
}

func TestNoCutIsPromptInADrainOrOnceTheLogHasEnded(t *testing.T) {
	for _, input := range []string{"drain", "log off"} {
		play(t, afterAQuietCut+`
		`+input+`
		wait 1ms
		burst
		finish b   -> record b
		finish c   -> record c, seal quietly`)
	}
}

// afterASlowCommit leaves the writes b, c and d running, 2 ms after a usual cut. Commits take about 10 ms.
const afterASlowCommit = `
		log on
		wait 1s
		write a    -> look up a
		absent a   -> run a
		finish a   -> record a, seal quietly
		sealed
		wait 80ms
		commit     -> release a
		read r     -> run r
		finish r   -> seal quietly
		sealed empty -> confirm r
		write b    -> look up b
		absent b   -> run b
		write c    -> look up c
		absent c   -> run c
		write d    -> look up d
		absent d   -> run d
		wait 2ms`

const bIsCutPromptly = `
		finish b
		wait 500us -> record b, record c as running, record d as running, seal promptly
		sealed`

func TestWithoutLiveReadersAResponseLeavesWithAPromptCut(t *testing.T) {
	play(t, afterASlowCommit+bIsCutPromptly+`
		finish c
		commit     -> release b
		revealed   -> 2 of 2
		wait 2ms   -> record c, seal promptly
		sealed
		commit     -> release c
		wait 6ms
		finish d   -> record d, seal quietly`)
}

func TestNoResponseIsWorthACutThatWouldLeaveManyWritesInDoubt(t *testing.T) {
	const crowd = `
		write e    -> look up e
		absent e   -> run e
		write f    -> look up f
		absent f   -> run f
		write g    -> look up g
		absent g   -> run g
		finish b`
	const listed = "record d as running, record e as running, record f as running, record g as running"
	play(t, afterASlowCommit+crowd+`
		finish c
		wait 500us -> record b, record c, `+listed+`, seal promptly`)

	// Writes that are in doubt already do not count.
	play(t, afterASlowCommit+crowd+`
		wait 900us
		wait 100us -> record b
		wait 300ms -> record c as running, `+listed+`, seal
		sealed
		commit     -> release b
		wait 2ms
		finish c
		wait 500us -> record c, seal promptly`)
}

func TestAUsualCutFollowsAPromptOneThoughNothingWaitsForIt(t *testing.T) {
	play(t, afterASlowCommit+bIsCutPromptly+`
		commit     -> release b
		wait 50ms  -> seal`)
}

func TestWithLiveReadersAResponseLeavesOnlyJustAheadOfAUsualCut(t *testing.T) {
	usualCut := `
		finish c   -> record c
		finish d   -> record d, seal quietly
		sealed`
	play(t, "live"+afterASlowCommit+bIsCutPromptly+`
		wait 2ms`+usualCut+`
		commit 2   -> release b
		revealed   -> 2 of 2`)
	play(t, "live"+afterASlowCommit+bIsCutPromptly+`
		wait 8ms`+usualCut+`
		commit 2
		revealed   -> 1 of 2
		commit 3   -> release b, release c, release d
		revealed   -> 3 of 3`)
}

func TestAResponseWaitsAMomentForTheRunningWritesToShareItsCut(t *testing.T) {
	play(t, "live"+afterASlowCommit+`
		finish b
		wait 400us
		finish c
		finish d   -> record b, record c, record d, seal quietly`)
}

func TestLiveReadersGetTheirCutEarlyIfNoWriteIsRunning(t *testing.T) {
	play(t, "live"+afterASlowCommit+bIsCutPromptly+`
		finish c
		finish d   -> record c, record d, seal quietly`)
}

func TestAWithheldResponseLeavesWithALaterPromptCutThatIsCloseEnough(t *testing.T) {
	play(t, "live"+afterASlowCommit+bIsCutPromptly+`
		wait 8ms
		burst      -> seal promptly
		sealed
		finish c   -> record c
		finish d   -> record d, seal quietly
		sealed
		commit 2
		commit 3   -> release b
		revealed   -> 2 of 3`)
}

func TestWhatTheAppWaitsForIsNeverWithheld(t *testing.T) {
	play(t, "live"+afterASlowCommit+bIsCutPromptly+`
		read s     -> run s
		finish s
		hurry s
		burst
		wait 750us -> seal
		sealed
		commit     -> release b, release s`)
}

func TestABurstIsCutOnlyWhileAWriteIsRunning(t *testing.T) {
	play(t, `
		log on
		burst
		wait 1s`)
}
