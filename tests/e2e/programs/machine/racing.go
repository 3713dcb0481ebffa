// Fills some of the heap from several goroutines. With an argument, they share a counter without a lock.
package main

import (
	"fmt"
	"os"
	"sync"
	"time"
)

func main() {
	var group sync.WaitGroup
	var lock sync.Mutex
	total := 0
	for each := 0; each < 4; each++ {
		group.Add(1)
		go func() {
			defer group.Done()
			time.Sleep(300 * time.Millisecond)
			bytes := make([]byte, 20<<20)
			if len(os.Args) == 1 {
				lock.Lock()
				defer lock.Unlock()
			}
			total += len(bytes) >> 20
		}()
	}
	group.Wait()
	fmt.Print(total)
}
