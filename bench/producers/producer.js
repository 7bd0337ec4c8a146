// KafkaJS. See ./run for what a producer does. It gathers no batches, so each send takes the events that are due.
const { setTimeout: sleep } = require('node:timers/promises')
const { Kafka, Partitioners, logLevel } = require('kafkajs')

const [brokers, topic, rate, value] = process.argv.slice(2)
const mostInASend = 1500 // which keeps a batch under Kafka's limit of 1 MB

async function produce() {
  const kafka = new Kafka({ brokers: [brokers], logLevel: logLevel.NOTHING })
  const producer = kafka.producer()
  const admin = kafka.admin()
  await Promise.all([producer.connect(), admin.connect()])
  const partitionMetadata = (await admin.fetchTopicMetadata({ topics: [topic] })).topics[0].partitions
  const partitioner = Partitioners.DefaultPartitioner()

  console.log('begun')
  const began = performance.now()
  for (let next = 0; ; ) {
    const due = Math.min(((performance.now() - began) * rate) / 1000, next + mostInASend)
    const messages = []
    for (; next < due; next++) {
      const message = { key: String(next), value }
      messages.push({ ...message, partition: partitioner({ topic, partitionMetadata, message }) })
    }
    if (messages.length === 0) {
      await sleep(1)
      continue
    }
    const offsets = new Map((await producer.send({ topic, messages })).map(r => [r.partition, Number(r.baseOffset)]))
    for (const { key, partition } of messages) {
      if (key % 23 === 0) console.log(`${key} ${partition} ${offsets.get(partition)}`)
      offsets.set(partition, offsets.get(partition) + 1)
    }
  }
}

produce()
