// Package port makes an HTTP server fit to face strangers.
//
// No crowd of clients can take the descriptors that the node's members need, or
// keep others out by stalling. A malformed request gets Driftwell's own error,
// plain requests are served and the excess of an overload is refused cheaply, and a port stays open until its last
// request has finished. The package's only goroutines each stop one server, send one batch of refusals,
// or wait for the handler of a stream that was reset.
package port
