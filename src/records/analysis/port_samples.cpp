#include "records/analysis/port_samples.h"

#include <algorithm>
#include <map>
#include <optional>
#include <unordered_map>

#include "network/port_id.h"

namespace simclock::records {
namespace {

// The most intervals by which any sample was recorded after the first that it bears on.
int64_t most_delay(const SavedRun& run) {
  struct Delay final : RecordVisitor {
    void port(int64_t /*interval*/, const PortSample& sample) override {
      most = std::max(most, sample.intervals_waited - sample.shift);
    }
    int64_t most = 0;
  } delay;
  const TapeDeck deck = run.open_tapes({.ports = true});
  for (TapeReader* tape : deck.tapes()) {
    tape->read(0, run.manifest.end_interval(), delay);
  }
  return delay.most;
}

// A port's interval can lie across two of its worker's.
class Joiner final : public RecordVisitor {
 public:
  // `last` is the last interval that is saved of a run that goes on.
  Joiner(size_t ports, int64_t first, int64_t end, std::optional<int64_t> last, Instant run_end)
      : ports_(ports), first_(first), end_(end), last_(last), run_end_(run_end) {}

  void port(int64_t interval, const PortSample& recorded) override {
    require(recorded.port < ports_, "a sample is of a port that the network does not have");
    const int64_t own = std::clamp<int64_t>(interval + recorded.shift, 0, first_after_end());
    if (const int64_t joined = interval + recorded.shift - recorded.intervals_waited; joined < own) {
      backlog_changes_[{joined + 1, recorded.port}] += recorded.bytes;
      backlog_changes_[{own + 1, recorded.port}] -= recorded.bytes;
    }
    const PortSample sample = recorded.drop_time < 0ns ? recorded
                              : recorded.drop_time < run_end_ - start_of(own)
                                  ? PortSample{.port = recorded.port, .drops = 1}
                                  : PortSample{.port = recorded.port, .packets = 1, .bytes = recorded.bytes};
    if (first_ <= own && own < end_) {
      // Its other part may be yet to come.
      if (interval == last_ && !(waiting_.contains(own) && waiting_[own].contains(sample.port))) {
        return;
      }
      PortSample& sum = waiting_[own][sample.port];
      sum = {.port = sample.port,
             .packets = sum.packets + sample.packets,
             .drops = sum.drops + sample.drops,
             .peak_queue_bytes = std::max(sum.peak_queue_bytes, sample.peak_queue_bytes),
             .bytes = sum.bytes + sample.bytes,
             .peak_wait = std::max(sum.peak_wait, recorded.peak_wait)};
    }
  }

  // All that the links did after the end shares one row.
  [[nodiscard]] int64_t first_after_end() const { return interval_of(run_end_ + kInterval - 1ns); }

  template <class Take>
  void pass_on_before(int64_t interval, const Take& take) {
    for (; !waiting_.empty() && waiting_.begin()->first < interval; waiting_.erase(waiting_.begin())) {
      std::vector<PortSample> samples;
      follow_backlogs(waiting_.begin()->first);
      for (const auto& [port, sample] : waiting_.begin()->second) {
        samples.push_back(sample);
        samples.back().peak_queue_bytes = std::max<uint64_t>(sample.peak_queue_bytes, backlogs_[port]);
      }
      take(waiting_.begin()->first, samples);
    }
  }

 private:
  void follow_backlogs(int64_t interval) {
    while (!backlog_changes_.empty() && backlog_changes_.begin()->first.first <= interval) {
      const auto change = backlog_changes_.extract(backlog_changes_.begin());
      backlogs_[change.key().second] += change.mapped();
    }
  }

  size_t ports_;
  int64_t first_;
  int64_t end_;
  std::optional<int64_t> last_;
  Instant run_end_;
  std::unordered_map<uint32_t, uint64_t> backlogs_;  // By port: the bytes that wait as an interval begins.
  std::map<std::pair<int64_t, uint32_t>, uint64_t> backlog_changes_;  // By interval and port.
  std::map<int64_t, std::map<uint32_t, PortSample>> waiting_;
};

}  // namespace

void for_each_port_sample_batch(const SavedRun& run, const Filter& filter,
                                const std::function<void(int64_t interval, std::span<const PortSample>)>& take) {
  const int64_t delay = most_delay(run);
  const int64_t end = std::min(run.manifest.end_interval(), filter.end_interval());
  Joiner joiner(network::PortNumbering(run.scenario).count(), interval_of(filter.from), end,
                run.manifest.saved_until < kNever ? std::optional(run.manifest.end_interval() - 1) : std::nullopt,
                run.segment_version() >= kVersionWithTimedDrops ? run.manifest.run_end : kNever);
  const TapeDeck deck = run.open_tapes({.ports = true});
  const int64_t read_until = end > joiner.first_after_end() ? kNoInterval : end + delay;
  for (int64_t next = next_interval(deck); next < std::min(read_until, run.manifest.end_interval());
       next = next_interval(deck)) {
    joiner.pass_on_before(std::min(next - delay, joiner.first_after_end()), take);
    for (TapeReader* tape : deck.tapes()) {
      tape->read(0, next + 1, joiner);
    }
  }
  joiner.pass_on_before(kNoInterval, take);
}

}  // namespace simclock::records
