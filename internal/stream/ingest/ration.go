package ingest

const (
	// maxLaneProducers keeps a lane's checkpoint, for which its commits wait, to some tens of milliseconds.
	maxLaneProducers = 100_000
	// assuredLaneProducers is what a lane may have however many the others do.
	assuredLaneProducers = 2048
	// producerBytes is the memory of a producer that writes one partition, with its part of a checkpoint.
	producerBytes = 256
)

// rationProducers is for a lane that is about to be sequenced.
func (l *laneWriter) rationProducers() {
	all := l.countProducers(l.state.Producers())
	if all*producerBytes > int64(l.w.cfg.ProducerBytes) {
		l.state.Ration(assuredLaneProducers)
	} else {
		l.state.Ration(maxLaneProducers)
	}
}

// countProducers takes note of how many the lane has in memory, and returns how many all lanes have.
func (l *laneWriter) countProducers(count int) (all int64) {
	all = l.w.producers.Add(int64(count - l.producers))
	l.producers = count
	return all
}
