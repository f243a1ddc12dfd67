// Package transfer makes a full copy of a volume that is being written.
//
// The receiver drives, in rounds. Each begins with a manifest of the source's
// committed version, which lists the checksums of the blocks that changed since
// the last manifest. The receiver then asks, over parallel streams and far ahead
// of the answers, for the blocks that it lacks.
//
// While much is missing, the source pins nothing and answers from whatever is
// newest, so its disk does not grow. Each such round is shorter than the last, as
// long as the link outruns the app. The last round is served from a pinned
// version, and leaves exactly that version, with its mark.
//
// # Promises
//
// A copy is verified: every block against the manifest, and the manifest against
// the source's Sum. Those checksums can be steered. So a block is also compared with
// the pinned version by SHA-256, unless this source has sent it and no later manifest
// lists it as written. Until it is whole and durable, the directory does not open as
// a volume. A copy that fails can be resumed, from any source, by calling
// [Receive] again: every block that arrived is kept, as is every good block of an
// old or damaged volume.
//
// # Partial copies
//
// Beside that, a [Feed] can give the receiver a [Partial], from which it answers reads
// meanwhile. That is never kept, and none of the promises above rests on it.
//
// # Concurrency
//
// [Send] works on the caller's goroutine. Those that [Receive] starts have ended
// when it returns. Neither keeps time, so a stream that stalls is the caller's to
// end, through the context.
package transfer
