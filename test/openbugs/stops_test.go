package openbugs

import "testing"

func TestConsumersAndDeletionsGoOnWhenAnOutsideEtcdIsFull(t *testing.T) {
	play(t, "operator/full_etcd_groups.py")
}
