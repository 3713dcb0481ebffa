#include "records/analysis/journeys.h"

#include <netinet/ip.h>
#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include <numeric>

#include "network/flow_hash.h"
#include "records/analysis/doubts.h"
#include "records/analysis/hop_replay.h"
#include "records/store/tape_file.h"

namespace simclock::records {
namespace {

constexpr size_t kMostStretches = 16;
// Stretches overlap, so with fewer cores they would gain little.
constexpr size_t kFewestStretches = 4;

// Those that a guest sent at one instant. In records without turns, their IP ids tell the order within a connection.
void put_in_sending_order(std::vector<const ShownPacket*>& burst) {
  const uint16_t first = ntohs(load<iphdr>(burst.front()->bytes.data()).id);
  std::ranges::stable_sort(burst, {}, [&](const ShownPacket* packet) {
    const auto header = load<iphdr>(packet->bytes.data());
    return std::tuple(packet->turn, static_cast<int16_t>(ntohs(header.id) - first),
                      ntohs(header.frag_off) & IP_OFFMASK);
  });
}

// Each TCP connection counts its IP ids for itself.
bool ids_tell_order(const std::vector<const ShownPacket*>& burst) {
  const auto is_tcp = [](const ShownPacket* packet) {
    return load<iphdr>(packet->bytes.data()).protocol == IPPROTO_TCP;
  };
  const auto is_of_first_flow = [&](const ShownPacket* packet) {
    return network::flow_hash(packet->bytes, 0) == network::flow_hash(burst.front()->bytes, 0);
  };
  return std::ranges::none_of(burst, is_tcp) || std::ranges::all_of(burst, is_of_first_flow);
}

// Only its segments tell which release made a run, since `collect` writes all else anew.
uint32_t engine_version(const SavedRun& run) {
  const auto tape = std::ranges::find_if(run.manifest.tapes, [](const auto& each) { return each.second.bytes > 0; });
  return tape == run.manifest.tapes.end()
             ? kSegmentVersion
             : TapeFile(records_folder(run.folder) / tape->first.file_name()).header_at(0).version;
}

// Replays stretches of the trace side by side. Each begins a little early, on an empty network, which soon forgets that
// it was. If by the seam its state is not exactly that of the stretch before, that one goes on in its place.
class Stitcher {
 public:
  Stitcher(const PastNetwork& past, const Filter& filter, std::function<void(const Journey&)> take, size_t stretch)
      : past_(past), filter_(filter), take_(std::move(take)), stretch_(stretch) {
    if (const auto cores = static_cast<size_t>(tbb::this_task_arena::max_concurrency()); cores >= kFewestStretches) {
      stretches_ = std::min(cores, kMostStretches);
    }
  }

  void add(std::span<const ShownPacket> packets) {
    const std::vector<Place> places = in_sending_order(packets);
    const size_t first = waiting_.size();
    waiting_.resize(first + packets.size());
    tbb::parallel_for(size_t{0}, places.size(), [&](size_t index) {
      const auto& [packet, turn, is_guessed] = places[index];
      Launch& launch = waiting_[first + index] = Launch(past_, *packet);
      launch.number = added_ + index;
      launch.turn = turn;
      if (chooses(filter_, *packet)) {
        launch.chosen = std::make_unique<Journey>(Journey{.packet = *packet, .turn_is_guessed = is_guessed});
        launch.chosen->packet.bytes = {};
      }
    });
    added_ += packets.size();
    if (waiting_.size() >= stretches_ * stretch_) {
      replay_waiting();
    }
  }

  void finish() {
    replay_waiting();
    replay_->run_until(kNever);
    replay_->give_journeys(take_);
  }

 private:
  struct Place {
    const ShownPacket* packet;
    uint32_t turn;
    bool is_guessed;
  };
  struct Stretch {
    std::span<const Launch> run_up;
    std::span<const Launch> launches;
    std::unique_ptr<HopReplay> replay;
    std::optional<uint64_t> first_seam;
    std::optional<uint64_t> last_seam;
  };

  [[nodiscard]] std::vector<Place> in_sending_order(std::span<const ShownPacket> packets) const {
    std::vector<Place> places;
    places.reserve(packets.size());
    std::vector<const ShownPacket*> burst;
    for (size_t next = 0; next < packets.size(); burst.clear()) {
      const ShownPacket& first = packets[next];
      for (; next < packets.size() && packets[next].sent == first.sent && packets[next].source == first.source;
           ++next) {
        require(packets[next].bytes.size() >= kIpHeaderBytes && packets[next].size <= kLargestMtu,
                "a packet has an impossible size");
        burst.push_back(&packets[next]);
      }
      if (burst.size() > 1) {
        put_in_sending_order(burst);
      }
      const bool is_guessed = past_.lacks_turns && !ids_tell_order(burst);
      for (uint32_t turn = 0; const ShownPacket* packet : burst) {
        places.push_back({packet, turn++, is_guessed});
      }
    }
    return places;
  }

  // A run-up has the packets that are under way at the seam, and those that were when the first of these was sent.
  [[nodiscard]] std::vector<Stretch> cut_stretches() const {
    const std::span<const Launch> all = waiting_;
    std::vector<Instant> all_ended(all.size());
    std::transform_inclusive_scan(
        all.begin(), all.end(), all_ended.begin(), [](Instant a, Instant b) { return std::max(a, b); },
        [](const Launch& launch) { return std::max(launch.ended, launch.sent); });
    const auto first_under_way_at = [&](size_t index) {
      return static_cast<size_t>(std::ranges::lower_bound(all_ended, all[index].sent) - all_ended.begin());
    };
    const size_t length = std::max(all.size() / stretches_ + 1, stretch_ / 2);
    std::vector<Stretch> stretches;
    for (size_t start = 0, end = 0; start < all.size(); start = end) {
      const Instant last = all[std::min(start + length, all.size()) - 1].sent;
      end = std::ranges::upper_bound(all, last, {}, &Launch::sent) - all.begin();
      const size_t early = first_under_way_at(first_under_way_at(start));
      stretches.push_back({all.subspan(early, start - early), all.subspan(start, end - start)});
    }
    return stretches;
  }

  void replay_waiting() {
    std::vector<Stretch> stretches = cut_stretches();
    const auto mark_end = [&](HopReplay& replay, size_t index) {
      return index + 1 < stretches.size() ? replay.mark_seam(stretches[index + 1].launches.front().sent) : std::nullopt;
    };
    tbb::parallel_for(
        size_t{0}, stretches.size(),
        [&](size_t index) {
          Stretch& stretch = stretches[index];
          if (index > 0) {
            stretch.replay = std::make_unique<HopReplay>(past_);
            stretch.replay->send(stretch.run_up);
            stretch.first_seam = stretch.replay->mark_seam(stretch.launches.front().sent);
          }
          if (HopReplay& replay = index > 0 ? *stretch.replay : *replay_; index == 0 || stretch.first_seam) {
            replay.send(stretch.launches);
            stretch.last_seam = mark_end(replay, index);
          }
        },
        tbb::simple_partitioner());
    bool has_any_fitted = false;
    for (size_t index = 1; index < stretches.size(); ++index) {
      Stretch& stretch = stretches[index];
      replay_->give_journeys(take_);
      if (stretch.first_seam && stretch.first_seam == stretches[index - 1].last_seam) {
        stretch.replay->take_over(*replay_, stretch.launches.front().number);
        replay_ = std::move(stretch.replay);
        has_any_fitted = true;
      } else {
        replay_->send(stretch.launches);
        stretch.last_seam = mark_end(*replay_, index);
      }
    }
    replay_->give_journeys(take_);
    // A link that draws by chance never forgets.
    if (stretches.size() > 1 && !has_any_fitted) {
      stretches_ = 1;
    }
    waiting_.clear();
  }

  const PastNetwork& past_;
  const Filter& filter_;
  std::function<void(const Journey&)> take_;
  size_t stretch_;
  size_t stretches_ = 1;
  std::unique_ptr<HopReplay> replay_ = std::make_unique<HopReplay>(past_);  // Of all that no longer waits.
  std::vector<Launch> waiting_;
  uint64_t added_ = 0;
};

}  // namespace

void for_each_journey(const SavedRun& run, const Filter& filter, const std::function<void(const Journey&)>& take,
                      size_t packets_in_a_stretch) {
  const uint32_t version = engine_version(run);
  const bool is_earlier = version < kVersionWithTurns;
  Doubts doubts(network::PortNumbering(run.scenario), [&](const Journey& journey) {
    if (chooses(filter, journey.packet)) {
      take(journey);
    }
  });
  const Filter all;
  const PastNetwork past(run, version);
  Stitcher stitcher(past, is_earlier ? all : filter,
                    is_earlier ? [&](const Journey& journey) { doubts.add(journey); } : take, packets_in_a_stretch);
  // What is sent later can still get ahead of a chosen packet, for as long as any packet travels.
  const Instant until = std::min(start_of(filter.end_interval() + run.manifest.lag + 1), kNever);
  for_each_packet_batch(run, {.filter = {.until = until}, .with_bytes = true},
                        [&](auto packets) { stitcher.add(packets); });
  stitcher.finish();
  doubts.finish();
}

}  // namespace simclock::records
