#include "unit/tcp/pair.h"

#include <gtest/gtest.h>

namespace simclock::tcp {
namespace {

struct TextSource final : Source {
  explicit TextSource(std::string_view text) : rest(text) {}
  Status copy_in(MutableByteView to) override {
    std::memcpy(to.data(), rest.data(), to.size());
    rest.remove_prefix(to.size());
    return {};
  }
  std::string_view rest;
};

struct TextSink final : Sink {
  Status copy_out(ByteView from) override {
    text += as_text(from);
    return {};
  }
  std::string text;
};

}  // namespace

End::End(Pair& pair, uint16_t port, uint16_t peer_port, uint32_t initial_sequence, const Options& options, uint32_t mtu)
    : tcp(*this, {port, peer_port, {initial_sequence}, initial_sequence, mtu}, options), pair_(pair) {}

Instant End::now() const { return pair_.now; }

Result<size_t> End::send(std::string_view text, bool more) {
  TextSource source(text);
  return tcp.send(now(), source, text.size(), more);
}

Result<std::string> End::receive(size_t most) {
  TextSink sink;
  TRY(tcp.receive(now(), sink, most));
  return sink.text;
}

std::vector<int64_t> End::times(const std::function<bool(const Sent&)>& matches) const {
  std::vector<int64_t> result;
  for (const Sent& one : sent) {
    if (matches(one)) {
      result.push_back((one.at - kStart) / 1ms);
    }
  }
  return result;
}

bool End::transmit(const Segment& segment) {
  if (!has_room) {
    return false;
  }
  sent.push_back({now(), segment, segment.payload_size()});
  sent.back().fields.payload = sent.back().fields.payload_rest = {};
  Segment copy = segment;
  const Duration extra = meddle ? meddle(copy) : Duration::zero();
  const Duration queueing = std::max(bottleneck_free_at_, now()) - now();
  if (extra == kForever || queueing > most_queueing) {
    return true;
  }
  Pair::Packet packet{this, copy.ecn == Ecn::kCapable && queueing >= marks_from ? Ecn::kCongested : copy.ecn,
                      Bytes(copy.wire_size())};
  write_segment(copy, {1}, {2}, packet.bytes);
  bottleneck_free_at_ = now() + queueing + time_per_byte * packet.bytes.size();
  pair_.in_flight_.emplace(bottleneck_free_at_ + latency + extra, std::move(packet));
  return true;
}

// The client's numbers and timestamps wrap early in every test.
Pair::Pair(const Options& client_options, const Options& server_options, uint32_t mtu)
    : client(*this, 40000, 80, UINT32_MAX - 5000, client_options, mtu),
      server(*this, 80, 40000, 1'000'000, server_options, mtu) {}

void Pair::open() {
  client.tcp.connect(now);
  run_for(100ms);
  ASSERT_EQ(client.tcp.state(), State::kEstablished);
  for (End* end : {&client, &server}) {
    end->sent.clear();
    end->tcp.take_events();
  }
}

void Pair::run_for(Duration duration) {
  const Instant until = now + duration;
  while (true) {
    const Instant arrival = in_flight_.empty() ? kNever : in_flight_.begin()->first;
    const Instant next = std::min({arrival, client.tcp.next_deadline(), server.tcp.next_deadline()});
    if (next > until) {
      now = until;
      return;
    }
    now = std::max(now, next);
    if (next == arrival) {
      deliver(in_flight_.extract(in_flight_.begin()).mapped());
    } else {
      client.tcp.on_timer(now);
      server.tcp.on_timer(now);
    }
  }
}

void Pair::deliver(const Packet& packet) {
  End& to = packet.from == &client ? server : client;
  const Segment segment = parse_segment(packet.bytes, packet.ecn).value_or(Segment{});
  ASSERT_TRUE(has_valid_checksum(packet.bytes, {1}, {2}));
  if (to.tcp.state() != State::kClosed) {
    to.tcp.on_segment(now, segment, to.has_memory);
  } else if (&to == &server && is_listening && segment.has(kSyn)) {
    is_listening = false;
    to.tcp.accept(now, segment);
  } else if (const auto reset = reset_for(segment)) {
    to.transmit(*reset);
  }
  if (to.program) {
    to.program();
  }
}

std::function<Duration(Segment&)> lose_data(std::vector<int> positions) {
  return [positions = std::move(positions), count = 0](Segment& segment) mutable {
    const bool is_lost = segment.payload_size() != 0 && std::ranges::count(positions, ++count) != 0;
    return is_lost ? kForever : Duration::zero();
  };
}

}  // namespace simclock::tcp
