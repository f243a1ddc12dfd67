package status

// Bottleneck is what an overloaded member has run out of.
type Bottleneck string

// The bottlenecks.
const (
	BottleneckApp  Bottleneck = "app"
	BottleneckCPU  Bottleneck = "cpu"
	BottleneckDisk Bottleneck = "disk"
	BottleneckLink Bottleneck = "link"
)

// Advice names the cause, and the next step.
func (b Bottleneck) Advice() string {
	switch b {
	case BottleneckCPU:
		return "the node's CPU is fully used. Move the service to a larger node, or let readers at other sites take its reads"
	case BottleneckDisk:
		return "the node's disk cannot keep up. Move the service to a node with a faster disk or more memory"
	case BottleneckLink:
		return "writes wait for the link to other members, or for their disks. See which members lag"
	}
	return "the app cannot answer them any faster. Raise resources.cpus if it has reached that, or let readers take its reads"
}
