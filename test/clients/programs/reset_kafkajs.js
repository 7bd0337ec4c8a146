// KafkaJS's admin client sets a group's offset in every partition to each line of its input.
// It prints each offset that the group then has, and the one that was asked for.
const readline = require('node:readline')
const { Kafka, logLevel } = require('kafkajs')

const [brokers, topic] = process.argv.slice(2)
require('node:dns').setDefaultResultOrder('ipv4first')
const kafka = new Kafka({ brokers: brokers.split(','), logLevel: logLevel.NOTHING })

async function reset() {
  for await (const offset of readline.createInterface({ input: process.stdin })) {
    const admin = kafka.admin()
    await admin.connect()
    const { topics: [{ partitions: all }] } = await admin.fetchTopicMetadata({ topics: [topic] })
    await admin.setOffsets({ groupId: topic, topic, partitions: all.map(p => ({ partition: p.partitionId, offset })) })
    const [{ partitions }] = await admin.fetchOffsets({ groupId: topic, topics: [topic] })
    console.log(partitions.map(p => `${p.partition} ${p.offset} ${offset}`).join('\n'))
    await admin.disconnect()
  }
}

reset()
