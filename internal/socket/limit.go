package socket

import "syscall"

// MaxDescriptors returns how many file descriptors this process may have.
func MaxDescriptors() int64 {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for a wrong argument.
	return int64(limit.Cur)
}

// AppDescriptors returns how many of a node's the connections to and from its apps may take.
// Clients may have half, so that leaves an eighth for logs, volumes and peers.
func AppDescriptors() int64 { return MaxDescriptors() / 8 * 3 }
