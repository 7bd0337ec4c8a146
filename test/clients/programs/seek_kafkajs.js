// A KafkaJS consumer of one partition. For each line of its input it loses the connection to its
// coordinator, and then seeks to offset 0. With each event it prints how many lines it has had.
const net = require('node:net')
const readline = require('node:readline')
const { Kafka, logLevel } = require('kafkajs')

const [brokers, topic] = process.argv.slice(2)
const heartbeatKey = 12
let coordinator // the socket of the last heartbeat

function socketFactory({ host, port, onConnect }) {
  const socket = net.connect({ host, port }, onConnect)
  const write = socket.write.bind(socket)
  socket.write = (request, ...rest) => {
    if (request.readInt16BE(4) === heartbeatKey) coordinator = socket
    return write(request, ...rest)
  }
  return socket
}

async function consume() {
  const kafka = new Kafka({ brokers: brokers.split(','), socketFactory, logLevel: logLevel.NOTHING })
  const consumer = kafka.consumer({ groupId: topic, heartbeatInterval: 1000, maxWaitTimeInMs: 100 })
  let seeks = 0
  let committed // the group's offset
  consumer.on(consumer.events.COMMIT_OFFSETS, ({ payload }) => {
    committed = payload.topics[0].partitions[0].offset
  })
  await consumer.connect()
  await consumer.subscribe({ topic, fromBeginning: true })
  await consumer.run({ eachMessage: async ({ message }) => console.log(`0 ${message.offset} ${seeks}`) })
  for await (const _ of readline.createInterface({ input: process.stdin })) {
    // Just after a heartbeat, and with nothing left to commit, so that the seek's commit opens the next connection.
    do {
      await new Promise(resolve => consumer.on(consumer.events.HEARTBEAT, resolve))
    } while (committed !== '1')
    await new Promise(resolve => coordinator.end().on('close', resolve))
    committed = undefined
    seeks++
    consumer.seek({ topic, partition: 0, offset: '0' })
  }
}

consume()
