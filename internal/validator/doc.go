// Package validator runs one validator or light gateway: it owns the goroutines, sockets, disk and clock around
// package node or package light.
//
// # Goroutines
//
// Each item gives a goroutine and its count.
//
//   - Event loop, which runs all of node: 1. Owner: validator.Run. Ends: With the context, or at a storage failure.
//   - Delay of the shutdown after a change of address: 1. Owner: validator.Run. Ends: With the event loop.
//   - Sampler of the scheduler's times: 1. Owner: validator.Run. Ends: With the event loop.
//   - Worker of Host.Go: 1 for each job. Owner: The event loop. Ends: With its job, whose completion is posted to the
//     loop.
//   - Workers of parallel.ForEach: Up to GOMAXPROCS for each call. Owner: The caller. Ends: Before the call returns.
//   - Accept loop, and a reader for each incoming connection: 1 + connections. Owner: transport.Acceptor.Serve. Ends:
//     Before Serve returns.
//   - Writer of heartbeats and the response: 1 for each pending request. Owner: server.Server.ServeClient. Ends:
//     Before the next request is handled.
//   - Link, with a writer and an acknowledgement reader: 3 for each peer and lane. Owner: transport.Mesh. Ends: When
//     the peer is removed, or in Close.
//   - Writer of acknowledgements and grants: 1 for each incoming connection of a peer. Owner: transport.Mesh. Ends:
//     With the connection.
//   - Server of a peer's fetch requests: 2 for each peer. Owner: transport.Mesh. Ends: With the peer's links.
//   - Wait for a response's memory: 1 for each such request. Owner: server.Server.ServeClient. Ends: With the
//     reservation or the connection.
//   - Pebble write: 1 for each write. Owner: store.Disk. Ends: With the write. After a failure it may block until the
//     process exits.
//   - Sync of unsynced writes; start of an idle flush: At most 1 each. Owner: store.Disk. Ends: With that call.
//   - Scrub, which reads through a store.View; deletion of replaced corrupt records: 1 each. Owner: validator.Run.
//     Ends: With the event loop.
//   - Pebble's flushes and compactions: . Owner: store.Disk. Ends: In Close.
//   - Dashboard and profiler: 1 for each request. Owner: validator.Run. Ends: On return. The dashboard gets its data
//     through an event on the loop.
//   - Response reader: 1 for each call. Owner: transport.Client. Ends: Before the call returns.
//   - Attempts and probes of gateways: 1 for each. Owner: workstation.Client. Ends: Attempts with their call; probes
//     by their timeout or Close.
//   - Check-in, wait for the result, trainer socket: 1 each. Owner: agent.Run. Ends: With the round; the socket on
//     return.
//
// # Locks
//
// Each item gives a lock and what it guards.
//
//   - validator.eventLoop.mutex: The event queues. Shared by: All goroutines that post.
//   - transport.Acceptor.mutex: Access rights, handshakes, connections by key, ratelimit.Accounts. Shared by:
//     Connections and the loop.
//   - In transport: queue.go, sender.go, receiver.go, fetch.go: One lane's messages and counters. Shared by: That
//     lane's goroutines and the loop.
//   - transport.downlinkLimiter.mutex: What one validator may send a light gateway. Shared by: Readers and the loop.
//   - pacing.Link.mutex: Rates, tokens and transfers in progress. Shared by: Its timers and all connections.
//   - transport.bufferedSocket.writeMutex, then timedSocket.mutex: One socket's write buffer and timeouts. Shared by:
//     Its reader and writer.
//   - transport.Client.callMutex: The one request in progress; held for the whole call. Shared by: Callers.
//   - store.Disk.renameMutex, and the blobWriters semaphore: A blob's replacement; at most 4 blob writes. Shared by:
//     Workers.
//   - store.Disk.batchMutex, delayedSync.mutex: The order of batch numbers; the store staying open during a sync.
//     Shared by: The loop and workers; a timer and Close.
//   - logstore.Log.segmentMutex, then writeMutex: Sealing, repair and refill; the order of stored ranges. Shared by:
//     Workers; also the loop.
//   - dashboard.history.mutex: Cached round summaries. Shared by: HTTP handlers.
//   - heap.limitMutex: The memory limit. Shared by: The loop and the runtime's cleanup goroutine.
//   - gateway.maskedUpdate.mutex, then runningSum.chunkMutexes: The sum that includes a spooled update; one chunk of a
//     sum each. Shared by: The upload's goroutine and workers.
//   - In prg.MaskSet.AddToParallel: One chunk of the vector each. Shared by: That call's workers.
//   - In submission: Trust, Participation, Update: Verified epochs; a round's secrets; the masked prefix. Shared by:
//     Concurrent attempts.
//   - In workstation: client.go, pool.go, update.go: The current round; connections and the failover state; the
//     buffer's users. Shared by: Callers and attempts.
//   - apiclient.Endpoint.mutex, agent.socketTrainer.mutex: The idle connection; the current task. Shared by: Callers;
//     HTTP handlers.
//
// gateway.Upload is the only object of a role that a connection's goroutine writes. The loop reads its progress
// through atomics, and its vector only after ReadFrom has returned.
package validator
