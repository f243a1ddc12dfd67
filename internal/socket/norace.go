//go:build linux && !race

package socket

func noteWrite() {}
func noteRead()  {}
