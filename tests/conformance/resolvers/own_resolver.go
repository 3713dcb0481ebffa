// Go's resolver finds another guest both ways and misses a stranger, at once. Its interface list has the guest's own.
// beside: sleep infinity
// native-wrapper: as-second-guest
package main

import (
	"log"
	"net"
	"strings"
	"time"
)

func check(holds bool, what ...any) {
	if !holds {
		log.Fatalln(what...)
	}
}

func main() {
	start := time.Now()
	addresses, err := net.LookupHost("guest0")
	check(len(addresses) == 1 && addresses[0] == "10.0.0.1", "forward:", addresses, err)
	names, err := net.LookupAddr("10.0.0.1")
	check(len(names) == 1 && strings.TrimSuffix(names[0], ".") == "guest0", "reverse:", names, err)
	_, err = net.LookupHost("nobody")
	check(err != nil && err.(*net.DNSError).IsNotFound, "missing:", err)
	check(time.Since(start) < 5*time.Second, "a question timed out")

	device, err := net.InterfaceByName("eth0")
	check(err == nil, err)
	own, err := device.Addrs()
	check(len(own) > 0 && own[0].String() == "10.0.0.2/8", "eth0:", own, err)
}
