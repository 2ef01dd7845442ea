//go:build simulation

package simulation

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fourwinds-freight/rootdiff/internal/simulation/process"
)

func TestTimeAdvancesWhileAMutexIsAwaited(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		var mutex sync.Mutex
		var workers sync.WaitGroup
		startedAt := time.Now()
		for range 3 {
			workers.Go(func() {
				mutex.Lock()
				defer mutex.Unlock()
				time.Sleep(time.Second)
			})
		}
		workers.Wait()
		assert.Equal(t, 3*time.Second, time.Since(startedAt))
	})
}

func TestPauseAndKillApplyToGoroutinesAndTimers(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		var p process.Process
		tickCount, callbackCount := 0, 0
		p.Go(func() {
			go func() {
				defer t.Error("a deferred function of a killed process ran")
				for range time.Tick(time.Second) {
					tickCount++
					time.AfterFunc(time.Second/2, func() { callbackCount++ })
				}
			}()
		})
		assertCounts := func(duration time.Duration, expected ...int) {
			time.Sleep(duration)
			assert.Equal(t, expected, []int{tickCount, callbackCount})
		}
		assertCounts(2100*time.Millisecond, 2, 1)
		p.Pause()
		assertCounts(500*time.Millisecond, 2, 1)
		assertCounts(500*time.Millisecond, 2, 1)
		p.Resume()
		assertCounts(time.Millisecond, 3, 2)
		p.Kill()
		p.Resume()
		assertCounts(time.Minute, 3, 2)
	})
}

func TestPanicReachesTheHandlerOfItsProcess(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		var p process.Process
		causes := make(chan any, 1)
		p.SetPanicHandler(func(cause any) { causes <- cause })
		p.Go(func() { time.AfterFunc(time.Second, func() { panic("injected") }) })
		assert.Equal(t, "injected", <-causes)
	})
}

func TestWallClockJumpsInOneProcess(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		var p process.Process
		p.SetWallClockOffset(-time.Hour)
		times := make(chan time.Time)
		p.Go(func() { times <- time.Now() })
		inside, outside := <-times, time.Now()
		assert.Zero(t, outside.Sub(inside), "monotonic difference")
		assert.Equal(t, time.Hour, outside.Round(0).Sub(inside))
	})
}
