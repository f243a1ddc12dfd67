// Package portable has the system calls that only Linux offers, for the packages that the command also needs on macOS.
// There, advice is ignored, and a call with no counterpart fails with [errors.ErrUnsupported].
package portable
