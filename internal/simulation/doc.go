// Package simulation runs whole clusters in virtual time: real nodes, Go clients and consumers, with TLS, on simulated
// disks, a simulated network and a seeded scheduler. It depends on the product only through server.Config and
// client.Config.Dial.
//
//	go test -tags simulation ./internal/simulation -run TestPromisesHold -simulation.seeds 100
//
// A test is one file with the build tag "simulation", as example_test.go. It calls RunTest, in that StartCluster, runs its
// workload beside Cluster.InjectFaults or its own faults, and asserts the result. Nodes have the assertions of package
// invariants and failpoint.SmallLimits.
//
// A seed repeats its run as long as the source is unchanged, apart from added prints. A failed run keeps its node logs, its
// fault schedule and, with package check, its history.
//
// Computation takes no virtual time, and sockets have no TCP statistics. So overload, and the uses of those statistics, need
// real processes. Goroutines switch only where they block or lock a mutex, so data races need the race detector.
package simulation
