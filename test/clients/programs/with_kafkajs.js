// KafkaJS. See ../clients_test.go for what a program does.
const readline = require('node:readline')
const { Kafka, Partitioners, logLevel } = require('kafkajs')

const [action, brokers, topic] = process.argv.slice(2)
const kafka = new Kafka({ clientId: process.env.CLIENT_ID, brokers: brokers.split(','), logLevel: logLevel.NOTHING })

// A send is for one partition, with many sends at once, or else for all of them.
const acrossBrokers = Boolean(process.env.ACROSS_BROKERS)

async function send(producer, messages) {
  const offsets = new Map((await producer.send({ topic, messages })).map(r => [r.partition, Number(r.baseOffset)]))
  for (const { partition, value } of messages) {
    if (!offsets.has(partition)) throw new Error(`a send resolved without partition ${partition}`)
    console.log(`${partition} ${offsets.get(partition)} ${value}`)
    offsets.set(partition, offsets.get(partition) + 1)
  }
}

async function produce() {
  const producer = kafka.producer({ idempotent: !process.env.NO_IDEMPOTENCE })
  const admin = kafka.admin()
  await Promise.all([producer.connect(), admin.connect()])
  const { partitions } = (await admin.fetchTopicMetadata({ topics: [topic] })).topics[0]
  await admin.disconnect()
  const partitioner = Partitioners.DefaultPartitioner()
  const waiting = partitions.map(() => [])
  let open = true
  readline.createInterface({ input: process.stdin }).on('close', () => (open = false)).on('line', value => {
    const message = { key: value.split('-')[0], value }
    const partition = partitioner({ topic, partitionMetadata: partitions, message })
    waiting[acrossBrokers ? 0 : partition].push({ ...message, partition })
  })
  await Promise.all(waiting.map(async queue => {
    while (open || queue.length > 0) {
      const messages = queue.splice(0)
      if (messages.length === 0) {
        await new Promise(resolve => setTimeout(resolve, 10))
        continue
      }
      await send(producer, messages)
    }
  }))
  await producer.disconnect()
}

async function consume() {
  const consumer = kafka.consumer({ groupId: topic })
  // After a crash that it does not restart from, the program would end without a word.
  consumer.on(consumer.events.CRASH, ({ payload }) => console.error(`crash, restart=${payload.restart}: ${payload.error.stack}`))
  await consumer.connect()
  await consumer.subscribe({ topic, fromBeginning: true })
  await consumer.run({ eachMessage: async ({ partition, message }) => console.log(`${partition} ${message.offset} ${message.value}`) })
}

;({ produce, consume })[action]()
