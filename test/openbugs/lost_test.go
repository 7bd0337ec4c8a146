package openbugs

import "testing"

func TestOffsetsOfANewestSegmentThatIsLostWithTheCatalogAreNotGivenOutAgain(t *testing.T) {
	play(t, "operator/newest_segment.py")
}
