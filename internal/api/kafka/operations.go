package kafka

import (
	"math"

	"github.com/tarnhq/tarn/internal/state/access"
)

const operationsNotGiven = math.MinInt32

// operationsOn lists what Kafka reports for each kind of resource (KIP-430).
var operationsOn = map[access.Kind][]access.Operation{
	access.TopicKind: {
		access.Read, access.Write, access.Create, access.Delete, access.Alter, access.Describe, access.DescribeConfigs, access.AlterConfigs,
	},
	access.GroupKind: {access.Read, access.Delete, access.Describe, access.DescribeConfigs, access.AlterConfigs},
	access.ClusterKind: {
		access.Create, access.Alter, access.Describe, access.ClusterAction, access.DescribeConfigs, access.AlterConfigs, access.IdempotentWrite,
	},
}

// operations returns a reply's "authorized operations": a bit for each thing
// that who may do to a resource, or none if who may not describe it.
func (who *caller) operations(asked bool, on access.Resource) (bits int32) {
	if !asked {
		return operationsNotGiven
	}
	for _, op := range operationsOn[on.Kind] {
		if who.noted().Allows(op, on) {
			bits |= 1 << op
		}
	}
	if bits&(1<<access.Describe) == 0 {
		return 0
	}
	return bits
}
