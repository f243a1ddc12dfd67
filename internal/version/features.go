package version

// The cluster versions that this program works at. A release that adds a feature to the table raises Newest.
const (
	// Oldest is the version of the previous release. Its nodes can run beside this program's.
	Oldest Cluster = 5
	// Newest is this release's version. A new cluster starts at it.
	Newest Cluster = 6
)

// This table has a row for each thing that an earlier release would misread or drop: on the wire, in the catalog, in
// a log or on disk. A node reads the new form from the start, and writes it only if [Gate.Allows] the feature. Once
// Oldest has reached a feature's version, delete its row, and the code that writes the old form.
//
// Keep the rows in alphabetical order.
var (
	// FormerNames lets a release record the host name and the key that its app had before a restore.
	FormerNames = Feature{since: 6}
	// MarkedBackups lets a backup have a file that keeps older programs from running its app on a later release's writes.
	MarkedBackups = Feature{since: 6}
	// OneTarExports lets a node ask a primary for an export that has its layers within the state's tar.
	OneTarExports = Feature{since: 6}
	// WithheldSecrets lets a release record which of its secrets no container gets.
	WithheldSecrets = Feature{since: 6}
)
