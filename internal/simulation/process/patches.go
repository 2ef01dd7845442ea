package process

import (
	_ "embed"

	"github.com/fourwinds-freight/rootdiff/internal/testing/overlay"
)

// BuildTag must be set in a build with RuntimePatches, and in no other.
const BuildTag = "simulatedruntime"

//go:embed testdata/simulation.go
var runtimeSource string

func insertAfter(path, anchor, text string) overlay.Patch {
	return overlay.Patch{Path: "$GOROOT/src/" + path, Old: anchor, New: anchor + "\n" + text + "\n"}
}

func replaceText(path, oldText, newText string) overlay.Patch {
	return overlay.Patch{Path: "$GOROOT/src/" + path, Old: oldText, New: newText}
}

// replaceMapHashes makes a file of the map implementation call hashKey.
func replaceMapHashes(name string) overlay.Patch {
	return overlay.Patch{Path: "$GOROOT/src/internal/runtime/maps/" + name, Old: "typ.Hasher(", New: "hashKey(typ, ", ReplacesAll: true}
}

// RuntimePatches connect testdata/simulation.go to the runtime.
var RuntimePatches = []overlay.Patch{
	{Path: "$GOROOT/src/runtime/simulation.go", New: runtimeSource},

	// Virtual time advances while a goroutine waits for a mutex, or for a channel that a package created.
	insertAfter("runtime/runtime2.go", "var isIdleInSynctest = [len(waitReasonStrings)]bool{",
		"waitReasonSyncMutexLock: true, waitReasonSyncRWMutexLock: true, waitReasonSyncRWMutexRLock: true, waitReasonSyncWaitGroupWait: true,\n"+
			"waitReasonChanReceive: true, waitReasonChanSend: true, waitReasonSelect: true,"),

	// One goroutine runs at a time.
	insertAfter("runtime/proc.go", "func ready(gp *g, traceskip int, next bool) {", "if deferGoroutine(gp) { return }"),
	replaceText("runtime/proc.go", "newg := newproc1(fn, gp, pc, false, waitReasonZero)",
		"if gp.bubble != nil { ready(newproc1(fn, gp, pc, true, waitReasonSleep), 0, true); return }\nnewg := newproc1(fn, gp, pc, false, waitReasonZero)"),
	insertAfter("runtime/proc.go", "func Gosched() {", "if getg().bubble != nil { yieldInSimulation(); return }"),
	replaceText("runtime/proc.go", "goroutine is disabled.\n\t\t\tGosched()", "goroutine is disabled.\nmcall(gosched_m)"),
	insertAfter("runtime/synctest.go", "if bubble.running > 0 || bubble.active > 0 {\n\t\treturn nil\n\t}",
		"if gp := selectGoroutine(bubble.now); gp != nil { return gp }"),
	insertAfter("runtime/debug.go", "func GOMAXPROCS(n int) int {", "if simulatedCoreCount > 0 { return simulatedCoreCount }"),
	insertAfter("sync/runtime.go", "package sync", `import "runtime"`),
	insertAfter("sync/runtime.go", "func fatal(string)", "func yieldBeforeLock() { runtime.YieldBeforeLock() }"),
	insertAfter("sync/mutex.go", "func (m *Mutex) Lock() {", "yieldBeforeLock()"),

	// Goroutines and timers inherit their process. The stacks of a killed process keep no memory reachable.
	insertAfter("runtime/runtime2.go", "\tbubble  *synctestBubble", "simulatedProcess *SimulatedProcess"),
	insertAfter("runtime/proc.go", "newg.bubble = callergp.bubble", "newg.simulatedProcess = callergp.simulatedProcess"),
	insertAfter("runtime/proc.go", "\tgp.bubble = nil", "gp.simulatedProcess = nil"),
	insertAfter("runtime/time.go", "type timer struct {", "simulatedProcess *SimulatedProcess"),
	replaceText("runtime/time.go", "\tt.modify(when, period, f, arg, 0)\n\tt.init = true",
		"t.simulatedProcess = getg().simulatedProcess\nt.modify(when, period, f, arg, 0)\nt.init = true"),
	insertAfter("runtime/time.go", "delay := now - t.when", "if t.simulatedProcess.hasEnded() { t.period = 0 }"),
	insertAfter("runtime/time.go", "bubble.changegstatus(gp, _Gdead, _Grunning)", "gp.simulatedProcess = t.simulatedProcess"),
	replaceText("runtime/panic.go", "preprintpanics(&p)\n\n\tfatalpanic", "gp.simulatedProcess.handlePanic(e)\npreprintpanics(&p)\nfatalpanic"),
	insertAfter("runtime/mgcmark.go", "func scanstack(gp *g, gcw *gcWork) int64 {", "if gp.simulatedProcess.hasEnded() { return 0 }"),

	// Each process has its own wall clock, and all share a monotonic clock.
	insertAfter("runtime/time.go", "func time_runtimeNow() (sec int64, nsec int32, mono int64) {",
		"if gp := getg(); gp.bubble != nil {\nwall := gp.bubble.now + gp.simulatedProcess.getWallClockOffset()\n"+
			"return wall / 1e9, int32(wall % 1e9), gp.bubble.now\n}\n"+
			"if !simulation.isInitialized { sec, nsec, _ = time_now(); return sec, nsec, 1 }"),
	insertAfter("runtime/time.go", "func time_runtimeNano() int64 {", "if !simulation.isInitialized { return 1 }"),
	insertAfter("runtime/proc.go", "close(main_init_done)", "simulation.isInitialized = true"),

	// The seed decides every random draw. Real time, the addresses of channels and the garbage collector decide nothing.
	insertAfter("runtime/rand.go", "func rand() uint64 {", "if getg().bubble != nil { return drawSimulatedRandom() }"),
	// The number of draws during the initialization varies, and packages draw the seeds of their maps and hashes then.
	insertAfter("runtime/rand.go", "func rand() uint64 {", "if !simulation.isInitialized { return 0x9e3779b97f4a7c15 }"),
	replaceText("runtime/rand.go", "globalRand.state.Init(*seed)", "globalRand.state.Init([32]byte{})"),
	replaceText("runtime/select.go", "cheaprandn(uint32(norder + 1))", "randn(uint32(norder + 1))"),
	replaceText("runtime/time.go", "t.rand = cheaprand()", "t.rand = rand32()"),
	replaceText("runtime/time.go", "if gp.preemptStop {", "if gp.preemptStop && gp.bubble == nil {"),
	insertAfter("runtime/chan.go", "type hchan struct {", "serialNumber uintptr"),
	insertAfter("runtime/chan.go", "c.bubble = b", "simulation.channelCount++; c.serialNumber = simulation.channelCount"),
	insertAfter("runtime/select.go", "func (c *hchan) sortkey() uintptr {", "if c.serialNumber != 0 { return c.serialNumber }"),
	insertAfter("runtime/sema.go", "func internal_sync_nanotime() int64 {", "if bubble := getg().bubble; bubble != nil { return bubble.now }"),
	insertAfter("runtime/mgc.go", "func GC() {", "if getg().bubble != nil { return }"),
	replaceText("runtime/mgc.go", "if poolcleanup != nil {", "if false {"),
	insertAfter("crypto/tls/cache.go", "func (wcc *weakCertCache) newCert(der []byte) (*x509.Certificate, error) {",
		"if wcc != nil { return x509.ParseCertificate(der) }"),

	// The ID of a group member has both values, so their lengths would decide the sizes of messages.
	replaceText("os/exec.go", "return syscall.Getpid()", "return 12345"),
	replaceText("os/sys.go", "return hostname()", `return "simulation", nil`),

	// All keys that are addresses collide, so their order is that of their insertion, as for the children of a context.
	replaceMapHashes("map.go"), replaceMapHashes("table.go"), replaceMapHashes("runtime.go"), replaceMapHashes("runtime_fast64.go"),
	replaceText("internal/runtime/maps/table.go", "const maxTableCapacity = 1024", `const maxTableCapacity = 8192
		func hasAddressKeys(typ *abi.MapType) bool {
			kind := typ.Key.Kind()
			return kind == abi.Pointer || kind == abi.Interface || kind == abi.Chan
		}
		func hashKey(typ *abi.MapType, key unsafe.Pointer, seed uintptr) uintptr {
			if hasAddressKeys(typ) { return seed }
			return typ.Hasher(key, seed)
		}`),
	insertAfter("internal/runtime/maps/table.go", "func (t *table) split(typ *abi.MapType, m *Map) {",
		`if hasAddressKeys(typ) { fatal("simulation: a map with pointer or interface keys has more than 7168 entries") }`),

	// A cleanup would run outside the bubble, where virtual time does not wait for the mutexes that it holds.
	insertAfter("runtime/mcleanup.go", "func AddCleanup[T, S any](ptr *T, cleanup func(S), arg S) Cleanup {", "if getg().bubble != nil { return Cleanup{} }"),
	insertAfter("runtime/mfinal.go", "func SetFinalizer(obj any, finalizer any) {", "if getg().bubble != nil { return }"),
}
