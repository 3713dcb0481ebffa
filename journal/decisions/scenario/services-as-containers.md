# Names and mounts of a Compose project

## The problem

A tester of images found eight ways in which a Compose file was misread in silence. Most had one cause: each service was translated alone, into keys that
could not say what Docker means. A run's `records/scenario.yaml` is in our own keys, so each meaning needed one: `container`, `from_image` and `same_as`.
No Docker engine was at hand. The rules come from the source of Compose and of the engine.

## Names

| design | why not, or why |
| --- | --- |
| Put each service's links into its `/etc/hosts` | Some resolvers ignore that file, and it misses an event's new address. |
| Keep global aliases, and list the exceptions for each service | The lists grow with the square of the services, and `NAME.NETWORK` passes the 63 letters of a host name. |
| **Give the book of names networks and links, and tell it who asks** | It is Docker's own algorithm, and as large as the file. A VM's hosts file is made by asking it. |

Only the last was built. Guests' own names resolve wherever they [can be reached](../../bugs/scenario/bug-compose-keys-that-bound-a-service-did-nothing.md).

## Volumes

Compose creates every container before it starts one, and each copies its image's folder into a volume that is still empty. So a volume's first files are known
before the run.

| design | why not, or why |
| --- | --- |
| Copy them from the service that has them | The carrier waits for an exit, and a web server shares files with an application that never exits. |
| Unpack them into the bundle | It keeps no owners, which are the point of `/var/lib/postgresql`. |
| **Mount the folder from the other image** | Every host has each packed image already, so it costs nothing. |

An image's `VOLUME` becomes a mount only inside another mount or under `read_only`. Elsewhere no program could tell, and its files would move in the results.

## One thing in two places

| design | why not, or why |
| --- | --- |
| Refuse it | `.:/app` with `./conf:/etc/app:ro` is an ordinary file. |
| A symbolic link | `find /data` lists nothing, `chown -R /data` changes the link, and `:ro` is lost. |
| One node in two folders | Code that walks the tree would meet it twice, and could free it in between. It has one parent, so `..` and `:ro` would be wrong for one place. |
| A mount in each path, as Linux has | Every call that takes a node would change. |
| **A stand-in that a walk passes through, and a bit that says so** | Open files and working folders keep the bits, and put them back when used, as they already do with the name of a file that has several links. |

A VM uses a bind mount, so one script in both kinds of guest is judged by Linux. A further mount inside either place would show in both, in a VM too, since
mounts lie in its lower layer. That is the case that is left.
