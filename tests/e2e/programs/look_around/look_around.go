// Usage: look_around NAME OWN_ADDRESS
// Resolves the name both ways, then a missing one, and names the interface that has the address.
package main

import (
	"fmt"
	"net"
	"os"
	"strings"
)

func main() {
	addresses, _ := net.LookupHost(os.Args[1])
	names, _ := net.LookupAddr(addresses[0])
	fmt.Println(strings.Join(addresses, " "), strings.TrimSuffix(names[0], "."))
	if _, err := net.LookupHost("nobody"); err.(*net.DNSError).IsNotFound {
		fmt.Println("unknown")
	}
	interfaces, _ := net.Interfaces()
	for _, each := range interfaces {
		own, _ := each.Addrs()
		if own[0].String() == os.Args[2]+"/8" {
			fmt.Println(each.Name)
		}
	}
}
