package status

// Route says where a copy has served the reads of one route, under `readers: auto`.
type Route struct {
	// Name is a method and a path, with {id} for whatever looks like one.
	Name string `json:"name"`
	// Near counts those that the copy's reader answered, and Far those that it passed on to the primary.
	Near uint64 `json:"near"`
	Far  uint64 `json:"far"`
	// Mismatches counts the near answers that then differed from the primary's, which may have had later writes.
	Mismatches uint64 `json:"mismatches,omitempty"`
	// Why is the reason for the last far one, and File what that changed, if that is the reason.
	Why  string `json:"why,omitempty"`
	File string `json:"file,omitempty"`
}
