package pipeline

import "testing"

// afterAQuietCut leaves the writes b and c running, with a cut allowed at once and a quiet one due in 3 ms.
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

func TestAPromptCutListsTheRunningWritesAndAQuietOneFollows(t *testing.T) {
	play(t, afterAQuietCut+`
		finish b   -> record b, record c as running, seal promptly
		write d    -> look up d
		absent d
		sealed     -> run d
		commit     -> release b
		finish c
		wait 1ms   -> record c, record d as running, seal promptly
		sealed
		finish d
		wait 1ms   -> record d, seal quietly
		sealed
		wait 1s`)
}

func TestPromptCutsGoOnWhileTheGateIsShutForAQuietOne(t *testing.T) {
	play(t, afterAQuietCut+`
		write d    -> look up d
		absent d   -> run d
		finish b   -> record b, record c as running, record d as running, seal promptly
		sealed
		wait 3ms
		write e    -> look up e
		absent e
		wait 5ms
		finish c   -> record c, seal promptly
		sealed
		commit     -> release b, release c
		wait 5ms
		finish d   -> record d, seal quietly
		sealed     -> run e`)
}

func TestNoCutIsPromptInADrainOrOnceTheLogHasEnded(t *testing.T) {
	for _, input := range []string{"drain", "log off"} {
		play(t, afterAQuietCut+`
		`+input+`
		wait 1ms
		finish b   -> record b
		finish c   -> record c, seal quietly`)
	}
}

func TestABurstIsCutOnlyWhileAWriteIsRunningOnALoggedMount(t *testing.T) {
	play(t, afterAQuietCut+`
		burst      -> record b as running, record c as running, seal promptly`)
	play(t, afterAQuietCut+`
		log off
		burst
		wait 1s`)
	play(t, `
		log on
		burst
		wait 1s`)
}
