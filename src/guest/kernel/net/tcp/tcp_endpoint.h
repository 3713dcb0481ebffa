#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <cstdint>

#include "guest/kernel/core/timer.h"
#include "guest/kernel/core/wait_queue.h"
#include "guest/kernel/files/tree/lent_bytes.h"
#include "guest/kernel/net/inet/inet_address.h"
#include "guest/kernel/net/ip/ip_header.h"
#include "guest/kernel/net/tcp/arrival_times.h"
#include "guest/kernel/net/tcp/syn_queue.h"
#include "guest/kernel/net/tcp/tcp_memory.h"
#include "guest/kernel/net/tcp/urgent_mark.h"
#include "tcp/connection.h"

namespace simclock::kernel {

class OptionStore;
class Socket;
class TcpProtocol;
class UserBuffer;

// What a connection chooses of its packets' IP headers.
struct IpMarks {
  uint8_t tos = 0;
  uint8_t ttl = kDefaultTtl;
  uint16_t id = 0;
  bool dont_fragment = true;
  uint8_t device = 0;
};

// Joins a connection to the guest's clock and interfaces. It may exist before its socket does, and outlive it. The
// protocol's table keeps it until it is closed; a socket or an accept queue may keep it longer.
class TcpEndpoint final : private tcp::Output,
                          private Waiter,
                          public boost::intrusive_ref_counter<TcpEndpoint, boost::thread_unsafe_counter> {
 public:
  TcpEndpoint(TcpProtocol& protocol, const Flow& flow, const tcp::Identity& identity, const OptionStore& options);

  // Call this after anything that may have changed the connection. It may destroy an endpoint that only the table
  // keeps.
  void settle();
  void set_options(const OptionStore& options);
  // Stops it without a word to the peer.
  void cut_off();

  // For one that is in no table, and is destroyed at once. Its SYN-ACK joins even a full queue.
  void answer_once(const tcp::Segment& syn);
  // Whether ICMP's "fragmentation needed" lowers the size of its segments.
  [[nodiscard]] bool follows_path_mtu() const { return follows_path_mtu_; }

  // As the connection's, but it keeps track of lent pages.
  Result<size_t> send(UserBuffer& buffer, size_t size, bool more);
  // By their places in the stream. Null if it has had none.
  [[nodiscard]] const LentBytes* borrowed() const { return loans_ ? &loans_->received : nullptr; }

  // How much the guest's limit on all buffers lets it send.
  [[nodiscard]] uint64_t memory_to_send() const;
  // Its socket is told once that is more than nothing.
  void await_memory() { awaits_memory_ = true; }
  [[nodiscard]] bool has_memory_to_receive() const;

  // Asks the cache for what a segment reaches through this endpoint.
  void prefetch_neighbours() const;

  tcp::Connection& connection() { return connection_; }
  [[nodiscard]] const Flow& flow() const { return flow_; }
  [[nodiscard]] bool reuses_address() const { return reuses_address_; }
  [[nodiscard]] bool reuses_port() const { return reuses_port_; }
  [[nodiscard]] int device() const { return marks_.device; }
  // IP_MINTTL.
  [[nodiscard]] uint8_t least_ttl() const { return least_ttl_; }

  // Gives the segment to the connection. Call settle() afterwards.
  void take(const tcp::Segment& segment, bool has_memory = true);
  // For SO_TIMESTAMP: the real time at which the byte at this place in the stream came, if that was noted.
  [[nodiscard]] std::optional<Duration> arrival_of(uint64_t place) const {
    return arrivals_ ? arrivals_->at(place) : std::nullopt;
  }

  UrgentMark urgent;
  Socket* socket = nullptr;             // While it has one.
  std::unique_ptr<HalfOpen> half_open;  // If a listener made it, and it is not in the accept queue yet.

 private:
  struct Alarm final : Timer {
    Alarm(TimerQueue& queue, TcpEndpoint& owner) : Timer(queue), endpoint(owner) {}
    void on_expiry() override;
    TcpEndpoint& endpoint;
  };

  // A page is read whenever the card sends it, or on the loopback only when its receiver does.
  struct LentStreams {
    LentBytes sent;
    LentBytes received;
  };

  LentStreams& loans();
  void emit_with_lent_pages(tcp::Segment segment);
  bool transmit(const tcp::Segment& segment) override;
  void count(tcp::Incident incident) override;
  void on_events(Events) override;
  void set_alarms();
  void take_near_urgent_data(const tcp::Segment& segment, bool has_memory);
  void take_own_options(const OptionStore& options);

  bool in_table_ = true;
  tcp::State last_state_ = tcp::State::kSynSent;  // As of the last settle().
  bool reuses_address_ = false;
  bool reuses_port_ = false;
  bool awaits_memory_ = false;
  bool follows_path_mtu_ = true;
  bool can_wait_for_room_ = true;
  uint8_t least_ttl_ = 0;
  IpMarks marks_;
  tcp::Sequence first_byte_;
  uint64_t bytes_written_ = 0;
  std::unique_ptr<LentStreams> loans_;
  std::unique_ptr<ArrivalTimes> arrivals_;
  TcpProtocol& protocol_;
  const void* last_waiter_ = nullptr;  // Only to prefetch: it is usually an epoll entry, and may be gone.
  Flow flow_;
  TcpMemory::Share memory_;
  Alarm near_alarm_;
  Alarm distant_alarm_;
  tcp::Connection connection_;
};

using EndpointPtr = boost::intrusive_ptr<TcpEndpoint>;

}  // namespace simclock::kernel
