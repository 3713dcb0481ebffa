// Relay's part that finds the ways of packets and ghosts, and loads them into messages.

#include <algorithm>

#include "engine/sync/relay.h"
#include "engine/sync/relay_message.h"

namespace simclock::engine {
namespace {

constexpr size_t kBytesOfGhosts = Relay::kBytesOfALoad / 2;
// Of a host's own packets, in one message to a branch of the tree. They cost the hosts on their way less than a message
// of their own would cost its two ends. More would add up at the root.
constexpr size_t kBytesThatRideTheTree = 8 << 10;

using network::Transit;

}  // namespace

template <class Visit>
void Relay::for_each_receiver(ByteView packet, Way way, Visit visit) const {
  if (way.to != Way::kNoPeer) {
    visit(way.to, packet);
  }
  const auto header = load<Transit>(packet.data());
  if (layout_.is_copied(header.port) && (way.from == Way::kNoPeer || header.is_ghost())) {
    const network::Ghost ghost = network::ghost_of(packet);
    for (const size_t peer : takers_of_ghosts_) {
      if (peer != way.from) {
        visit(peer, ghost.with_bytes());
      }
    }
  }
}

// A stand-in sends what is new directly, since a waybill of the lost host's may be waiting for it.
Way Relay::choose_way(WorkerId to, ByteView packet) {
  const uint16_t direct = peer_by_worker_[to];
  if (!peers_[direct].branch) {
    return {.to = direct};
  }
  const uint16_t branch = branch_by_worker_[to];
  const bool rides = stand_in_ ? stand_in_->has_gone_by(branch, fingerprint_of_packet(packet))
                               : (peers_[branch].bytes_offered += packet.size()) <= kBytesThatRideTheTree;
  return {.to = rides ? branch : direct};
}

void Relay::collect_packets(const Send& send) {
  exchange_.receive(exchange_.relay(), [&](ByteView packet) {
    const auto header = load<Transit>(packet.data());
    if (header.is_ghost()) {
      return dispatch(packet, {}, send);
    }
    const WorkerId to = layout_.worker_for(header);
    if (promises_) {
      promises_->note_sent(to, header.at - layout_.ports[header.port].offset);
    }
    dispatch(packet, choose_way(to, packet), send);
  });
}

void Relay::dispatch(ByteView packet, Way way, const Send& send) {
  kept_.note_sent(packet, way);
  for_each_receiver(packet, way, [&](size_t peer, ByteView its_part) {
    if (stand_in_ && stand_in_->is_repeat(peer, fingerprint_of_packet(its_part))) {
      return;
    }
    if (stand_in_ && way.from == Way::kNoPeer) {
      check_is_unheard_of(*stand_in_, peer, packet);
    }
    add_packet(peers_[peer], its_part, send);
  });
}

void Relay::check_is_unheard_of(const StandIn& stand_in, size_t peer, ByteView packet) const {
  const auto header = load<Transit>(packet.data());
  const WorkerId from = layout_.ports[header.came_from].worker;
  const Instant heard = stand_in.clock_heard_by(peer, exchange_.local_index_of(from));
  if (header.at - layout_.ports[header.port].offset <
      grid_.promise(heard, layout_.lookahead.between(from, layout_.worker_for(header)))) {
    throw ReplayedDifferently("sent a packet that the lost ones had not");
  }
}

void Relay::repeat_packets(size_t peer, network::CheckpointNumber since, const Send& send) {
  kept_.for_each_sent(since, [&](ByteView packet, Way way) {
    for_each_receiver(packet, way, [&](size_t receiver, ByteView its_part) {
      if (receiver == peer) {
        add_packet(peers_[peer], its_part, send);
      }
    });
  });
}

void Relay::add_packet(Peer& peer, ByteView packet, const Send& send) {
  if (!load<network::Transit>(packet.data()).is_ghost()) {
    append(peer.message, packet);
  } else {
    if (peer.ghosts.empty() || peer.ghosts.back().size() >= kBytesOfGhosts) {
      peer.ghosts.emplace_back();
      peer.packer = {};
    }
    peer.packer.add(network::ghost_of(packet), peer.ghosts.back());
  }
  if (send && may_speak_to(peer)) {
    send_ahead_if_long(peer, send);
  }
}

void Relay::send_ahead_if_long(Peer& peer, const Send& send) {
  for (; peer.ghosts.size() > 1; peer.ghosts.erase(peer.ghosts.begin())) {
    Bytes& load = peer.ghosts.front();
    const RelayHeader header{.has_only_packets = 1, .ghost_bytes = load.size()};
    load.insert(load.begin(), bytes_of(header).begin(), bytes_of(header).end());
    send(peer.host, load);
    peer.is_owed_a_serial = true;
  }
  const MutableByteView all = peer.message;
  const size_t first = preamble_size(peer);
  if (all.size() - first < kBytesOfALoad) {
    return;
  }
  for (size_t from = first, until = from; from < all.size(); from = until) {
    while (until < std::min(all.size(), from + kBytesOfALoad)) {
      until += network::first_transit_size(all.subspan(until));
    }
    // Its header takes the place of bytes that have been sent.
    const RelayHeader header{.has_only_packets = 1, .packet_bytes = until - from};
    std::memcpy(&all[from - sizeof header], &header, sizeof header);
    send(peer.host, all.first(until).subspan(from - sizeof header));
  }
  peer.message.resize(first);
  peer.is_owed_a_serial = true;
}

void Relay::pass_on(size_t peer, ByteView packets, ByteView ghosts) {
  while (!packets.empty()) {
    ByteView rest = packets;
    take_in(peer, take_bytes(packets, network::first_transit_size(take_bytes(rest, sizeof(network::Transit)))));
  }
  network::GhostPacker::unpack(ghosts, [&](const network::Ghost& ghost) { take_in(peer, ghost.with_bytes()); });
}

void Relay::take_in(size_t peer, ByteView packet) {
  const auto header = load<Transit>(packet.data());
  const bool is_sound = header.port < layout_.ports.size() && header.destination < layout_.order.guests.size() &&
                        header.size <= kLargestMtu && !header.holds_bytes() &&
                        (!header.is_ghost() || layout_.is_copied(header.port));
  const WorkerId worker = is_sound ? layout_.worker_for(header) : kNoWorker;
  const bool is_for_here = worker != kNoWorker && exchange_.local_index_of(worker) != exchange_.relay();
  if (worker == kNoWorker || (!is_for_here && !header.is_ghost() && branch_by_worker_[worker] == Way::kNoPeer)) {
    throw std::runtime_error("another host sent a packet that does not belong here");
  }
  kept_.note_received(peer, packet);
  const auto from = static_cast<uint16_t>(peer);
  if (!header.is_ghost()) {
    return is_for_here ? hand_to(worker, packet) : forward(packet, {branch_by_worker_[worker], from});
  }
  if (!is_for_here) {
    ++ghosts_unseen_;
    hand_to(own_copier_, packet);
  }
  if (do_ghosts_ride_the_tree_) {
    forward(packet, {.from = from});
  }
}

// A stand-in must first learn what the next host has already.
void Relay::forward(ByteView packet, Way way) {
  if (stand_in_ && !stand_in_->is_fed()) {
    append(unforwarded_, bytes_of(way));
    append(unforwarded_, packet);
  } else {
    dispatch(packet, way, {});
  }
}

void Relay::forward_what_was_fed() {
  const Bytes all = std::exchange(unforwarded_, {});
  for_each_with_way(all, std::bind_front(&Relay::forward, this));
}

void Relay::hand_to(WorkerId worker, ByteView packet) {
  exchange_.send(exchange_.relay(), exchange_.local_index_of(worker), packet, [&] {
    while_stuck_();
    if (std::ranges::all_of(peers_, [](const Peer& each) {
          return each.message.size() + each.ghosts.size() * kBytesOfGhosts < kLongestBacklog;
        })) {
      collect_packets({});
    }
  });
}

}  // namespace simclock::engine
