package openbugs

import "testing"

func TestOffsetsOfANewestSegmentThatIsLostWithTheCatalogAreNotGivenOutAgain(t *testing.T) {
	play(t, "operator/newest_segment.py")
}

func TestKafkaPythonCommitsItsEventsAfterItIsCutOffFromItsCoordinator(t *testing.T) {
	play(t, "clients/kafka_python_commits_nothing_after_a_cut.py")
}

func TestQuickCommitsOutliveTheCatalogAndTheirCoordinator(t *testing.T) {
	play(t, "record/quick_commits_are_lost.py")
}

func TestARaisedRetentionCanBeRepeatedAfterARestoreFromAFile(t *testing.T) {
	play(t, "recovery/restore_applies_the_old_retention.py")
}
