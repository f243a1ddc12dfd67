package doctor

import (
	"strings"
	"testing"
)

func TestTheKernelsDefaultForTCPMemoryIsTooLittleAndTheRemedyIsEnough(t *testing.T) {
	const machinePages = 4 << 20
	usual := judgeTCPMemory("196608\t262144\t393216\n", machinePages)
	_, advised, _ := strings.Cut(usual.Remedy, "= ")
	if after := judgeTCPMemory(advised, machinePages); usual.Verdict != Warning || after.Verdict != OK {
		t.Errorf("the default gives %+v, and its remedy %+v", usual, after)
	}
}
