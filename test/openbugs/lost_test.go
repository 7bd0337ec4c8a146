package openbugs

import "testing"

func TestOffsetsOfANewestSegmentThatIsLostWithTheCatalogAreNotGivenOutAgain(t *testing.T) {
	play(t, "operator/newest_segment.py")
}

func TestADamagedRecordOfAnUpgradeLosesNoEvent(t *testing.T) {
	play(t, "damage/damaged_record_of_the_upgrade.py")
}

func TestADamagedGenerationExpiresNoGroup(t *testing.T) {
	play(t, "damage/damaged_generation_expires_groups.py")
}
