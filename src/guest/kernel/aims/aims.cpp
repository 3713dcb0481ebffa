#include "guest/kernel/aims/aims.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <netinet/udp.h>

#include <algorithm>

#include "base/syscall_names.h"
#include "guest/kernel/aims/disk_calls.h"
#include "guest/kernel/core/kernel.h"
#include "guest/kernel/net/ip/ip_layer.h"
#include "guest/kernel/net/network_stack.h"
#include "guest/world.h"

namespace simclock::kernel {
namespace {

using Subject = scenario::Aim::Subject;

// 0 if the packet shows no ports.
size_t size_of_transport_header(const IpPacket& packet) {
  const auto& [header, payload, options] = packet;
  const size_t size = header.fragment_offset != 0      ? 0
                      : header.protocol == IPPROTO_UDP ? sizeof(udphdr)
                      : header.protocol == IPPROTO_TCP && payload.size() >= sizeof(tcphdr)
                          ? std::max(size_t{load<tcphdr>(payload.data()).doff} * 4, sizeof(tcphdr))
                          : 0;
  return size <= payload.size() ? size : 0;
}

}  // namespace

Aims::Held::Held(Kernel& owner) : Timer(owner.timers(), TimeBase::kTrue), kernel(owner) {}

void Aims::Held::on_expiry() {
  for (const Bytes& packet : std::exchange(packets, {})) {
    kernel.network().ip().charge_for_arrival(packet);
    kernel.network().receive(packet);
  }
}

void Aims::begin_to_watch(events::EventPlace place, uint32_t number) {
  const scenario::Aim& aim = guest::world().scenario().aims[number];
  watches_.push_back({place, number, aim, aim.within == kForever ? kNever : kernel_.now() + aim.within});
}

template <class Counts, class Describe>
Duration Aims::count(Counts counts, Describe describe) {
  Duration hold{};
  watches_.remove_if([&](Watch& watch) {
    if (watch.until <= kernel_.now()) {
      return true;
    }
    if (!counts(watch) || ++watch.met < watch.aim.nth) {
      return false;
    }
    hold = std::max(hold, watch.aim.blow == scenario::GuestEvent::Kind::kHold ? watch.aim.length : 0ns);
    striker_.strike(watch.place, watch.number, describe());
    return true;
  });
  return hold;
}

Duration Aims::note_call(Thread& thread, uint32_t number) {
  const auto counts = [&](Watch& watch) {
    const scenario::Aim& aim = watch.aim;
    const bool is_meant = aim.subject == Subject::kDiskCall    ? was_disk_call(thread, number)
                          : aim.subject == Subject::kNamedCall ? std::ranges::count(aim.calls, number) > 0
                                                               : aim.subject == Subject::kAnyCall;
    return is_meant && (!aim.only_new || watch.calls.is_new(number));
  };
  return count(counts, [&] { return "its call of " + syscall_name(number); });
}

Duration Aims::note_packet(const PacketData& data, Subject subject) {
  const auto counts = [&](Watch& watch) {
    return watch.aim.subject == subject && data.size > 0 && (!watch.aim.only_new || watch.packets.is_new(data));
  };
  return count(counts, [&] {
    return fmt::format("{} {} bytes by {} port {}", subject == Subject::kSentPacket ? "sending" : "receiving",
                       data.size, data.protocol == IPPROTO_TCP ? "TCP" : "UDP", data.port);
  });
}

void Aims::note_sent(const PacketData& data) {
  if (!is_cut_off()) {
    note_packet(data, Subject::kSentPacket);
  }
}

bool Aims::admit(ByteView packet) {
  const std::optional<IpPacket> parsed = parse_ip_packet(packet);
  const size_t header_bytes = parsed ? size_of_transport_header(*parsed) : 0;
  if (is_cut_off() || !parsed || header_bytes == 0 || !kernel_.network().ip().powered()) {
    return !is_cut_off();
  }
  const auto ports = load<std::array<uint16_t, 2>>(parsed->payload.data());
  const Connection connection{parsed->header.source.value, parsed->header.protocol, ports[0], ports[1]};
  std::erase_if(held_, [](const auto& each) { return each.second.deadline() == kNever; });
  if (!held_.contains(connection)) {
    const ByteView data = parsed->payload.subspan(header_bytes);
    const Duration hold =
        note_packet({parsed->header.protocol, std::min(ntohs(ports[0]), ntohs(ports[1])), data.size(), data},
                    Subject::kReceivedPacket);
    if (hold == 0ns) {
      return true;
    }
    held_.try_emplace(connection, kernel_).first->second.set(kernel_.now() + hold);
  }
  if (std::deque<Bytes>& packets = held_.at(connection).packets; packets.size() < guest::kReceiveRingPackets) {
    packets.emplace_back(packet.begin(), packet.end());
  }
  return false;
}

}  // namespace simclock::kernel
