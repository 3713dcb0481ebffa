#pragma once

#include <atomic>
#include <stdexcept>
#include <stop_token>

#include "base/file_descriptor.h"
#include "base/time.h"
#include "scenario/cluster_file.h"

namespace simclock::cluster {

using scenario::HostAddress;

// The other end cannot be reached, has gone, or does not speak our protocol.
class NetworkError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Of connections that send much at once. On a slow line they crowd each other out for many seconds, so one whose bytes
// are stuck is not silent while another's are moving.
struct SharedLine {
  std::atomic<WallTime> moved_at;
};

// When a blocking call gives up: after this much silence, or when asked to stop.
struct Patience {
  Duration silence = kForever;
  std::stop_token stop;
  SharedLine* line = nullptr;
};

Duration time_between_reassurances(Duration patience);

// Throws InputError if the address cannot be used.
FileDescriptor listen_on(const HostAddress& address);
uint16_t local_port(const FileDescriptor& socket);

// Both give sockets that do not block, and that send small messages at once.
FileDescriptor accept_from(const FileDescriptor& listener);
FileDescriptor connect_to(const HostAddress& address, const Patience& patience);

// While this is on, the socket sends only full packets.
void gather_writes(int socket, bool on);

// The quickest that the kernel has seen on this connection, the one that opened it included.
Duration least_round_trip(int socket);

// Has the kernel break the connection once what was sent has not arrived for `limit`, whatever comes the other way.
void break_when_undelivered(int socket, Duration limit);
// Has the kernel break the connection once the other machine has been unreachable for `limit`, even if nothing is sent.
void break_when_cut_off(int socket, Duration limit);
// Of that, it leaves only break_when_undelivered(), and so spares a packet each way in every idle second.
void stop_probing_for_cuts(int socket);

// Waits for poll `events`. Throws NetworkError when patience runs out. The other end is not silent while it takes what
// was sent to it, since a slow line may keep a question on its way for any time.
void await_socket(int socket, short events, const Patience& patience);

}  // namespace simclock::cluster
