//go:build !race

package socket

func noteWrite() {}
func noteRead()  {}
