package commit

import "testing"

// afterAQuietCut leaves the writes b and c running, with a cut allowed at once.
const afterAQuietCut = `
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
		revealed   -> 2 of 2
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

func TestABurstIsCutOnlyWhileAWriteIsRunning(t *testing.T) {
	play(t, `
		log on
		burst
		wait 1s`)
}
