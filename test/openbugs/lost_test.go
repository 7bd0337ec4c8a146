package openbugs

import "testing"

func TestOffsetsOfANewestSegmentThatIsLostWithTheCatalogAreNotGivenOutAgain(t *testing.T) {
	play(t, "operator/newest_segment.py")
}

func TestFreeingSchemasKeepsOneThatAnotherTopicsKeysName(t *testing.T) {
	play(t, "operator/free_foreign_key_schema.py")
}
