// KafkaJS's admin client sets a group's offset in partition 0 to each line of its input.
// It prints the offset that the group then has, and the one that was asked for.
const readline = require('node:readline')
const { Kafka, logLevel } = require('kafkajs')

const [brokers, topic] = process.argv.slice(2)
require('node:dns').setDefaultResultOrder('ipv4first')
const kafka = new Kafka({ brokers: brokers.split(','), logLevel: logLevel.NOTHING })

async function reset() {
  for await (const offset of readline.createInterface({ input: process.stdin })) {
    const admin = kafka.admin()
    await admin.connect()
    await admin.setOffsets({ groupId: topic, topic, partitions: [{ partition: 0, offset }] })
    const [{ partitions }] = await admin.fetchOffsets({ groupId: topic, topics: [topic] })
    console.log(`0 ${partitions[0].offset} ${offset}`)
    await admin.disconnect()
  }
}

reset()
