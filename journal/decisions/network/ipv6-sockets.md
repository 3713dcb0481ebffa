# IPv6 sockets on an IPv4 stack

## Problem

At first `socket(AF_INET6)` failed, as on a Linux built without IPv6. We had assumed that programs fall back. Most do, but
nginx does not, and Debian's stock site has `listen [::]:80`. Other stock settings name `::1`.

## Options

| Option | Why not, or why |
| --- | --- |
| A real IPv6 stack | Every address in the table of connections grows from 4 bytes to 16, on the path that is bound by cache misses. Routes and records would need it too. No program that we tried needs IPv6 between guests. |
| Sockets that take only `::` and mapped addresses | Enough for nginx. But Java uses such sockets only if some interface has an IPv6 address, and a stock `::1` still fails. |
| The same, with `::1` as one more IPv4 loopback address | Chosen |

We built only the last. A socket translates addresses as they cross its edge, and keeps one byte that says which versions
it takes. That byte fits in padding, and is read only when a port is bound or a listener or UDP socket is looked up. A
packet on a connection runs no new code.

`::1` is 127.0.0.0. Its own low 32 bits, 0.0.0.1, would have added a comparison to the test for a local address, which
every packet makes. The price is that programs cannot use 127.0.0.0.

`localhost` stays 127.0.0.1 alone. With `::1` beside it, a client that tries only the first answer would miss a server on
127.0.0.1, and scenarios that ran before would fail.

## Multicast

Sending to a group used to fail. It now does what it does on a cloud network that drops such packets: the send succeeds,
and only the sender's own sockets hear it. A program that looks for peers that way finds none and carries on, as Samba's
`nmbd` does. Carrying the packets would need the network to know who has joined, which only each guest's kernel does.

## How it was checked

The conformance programs for bind rules, mapped names, control messages and the error queue run on Linux too. After the
change Java, Go, node, sshd and Redis all open `AF_INET6` sockets, so the examples exercise them between guests.
