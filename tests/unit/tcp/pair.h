#pragma once

#include <netinet/in.h>

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/checksum.h"
#include "tcp/connection.h"

namespace simclock::tcp {

// A segment as it was sent.
struct Sent {
  Instant at;
  Segment fields;  // Without its payload.
  uint32_t size;
};

class Pair;

// One end of a Pair, and the path that leads from it.
class End final : public Output {
 public:
  End(Pair& pair, uint16_t port, uint16_t peer_port, uint32_t initial_sequence, const Options& options, uint32_t mtu);

  Result<size_t> send(std::string_view text, bool more = false);
  Result<std::string> receive(size_t most = 1 << 23);
  [[nodiscard]] Instant now() const;
  template <class Info>
  [[nodiscard]] Info info() const {
    return load<Info>(tcp.info(now()).data());
  }
  // When the segments that match left, in milliseconds.
  [[nodiscard]] std::vector<int64_t> times(const std::function<bool(const Sent&)>& matches) const;

  bool transmit(const Segment& segment) override;
  void count(Incident incident) override { ++(incident == Incident::kTimeout ? timeouts : retransmits); }

  Connection tcp;
  std::vector<Sent> sent;
  int retransmits = 0;
  int timeouts = 0;
  bool has_room = true;
  bool has_memory = true;  // For the data that it receives.
  Duration latency = 5ms;
  // A bottleneck on the path. No time a byte means no limit.
  Duration time_per_byte{};
  Duration most_queueing = kForever;
  Duration marks_from = kForever;
  // May change a segment, and returns its extra delay, or kForever to lose it.
  std::function<Duration(Segment&)> meddle;
  // The program at this end, run after each segment.
  std::function<void()> program;

 private:
  Pair& pair_;
  Instant bottleneck_free_at_;
};

// Two connections joined by a simulated path. The server listens until a SYN comes.
class Pair {
 public:
  explicit Pair(const Options& client_options = {}, const Options& server_options = {}, uint32_t mtu = kEthernetMtu);

  void open();
  void run_for(Duration duration);
  // Hands a made-up segment to an end.
  void inject(End& to, const Segment& segment) { to.tcp.on_segment(now, segment); }

  Instant now = kStart;
  End client;
  End server;
  bool is_listening = true;

 private:
  friend class End;
  struct Packet {
    End* from;
    Ecn ecn;
    Bytes bytes;
  };
  void deliver(const Packet& packet);

  std::multimap<Instant, Packet> in_flight_;
};

inline bool has_valid_checksum(ByteView bytes, Ipv4Address source, Ipv4Address destination) {
  return checksum_finish(checksum_add(bytes, pseudo_header_sum(source, destination, IPPROTO_TCP, bytes.size()))) == 0;
}

inline Duration lose_all(Segment& /*segment*/) { return kForever; }
// Loses the data segments with these positions, counted from 1.
std::function<Duration(Segment&)> lose_data(std::vector<int> positions);
inline bool has_data(const Sent& sent) { return sent.size != 0; }
inline bool any(const Sent& /*sent*/) { return true; }

inline constexpr size_t kFull = 1448;
inline std::string segments(size_t count) { return std::string(count * kFull, 'x'); }  // NOLINT

}  // namespace simclock::tcp
