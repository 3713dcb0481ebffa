#include "records/analysis/port_samples.h"

#include <algorithm>
#include <map>
#include <optional>

#include "network/port_id.h"

namespace simclock::records {
namespace {

// The most intervals by which any sample was recorded after its own.
int64_t most_delay(const SavedRun& run) {
  struct Delay final : RecordVisitor {
    void port(int64_t /*interval*/, const PortSample& sample) override { most = std::max(most, -sample.shift); }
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
  Joiner(size_t ports, int64_t first, int64_t end, std::optional<int64_t> last)
      : ports_(ports), first_(first), end_(end), last_(last) {}

  void port(int64_t interval, const PortSample& sample) override {
    require(sample.port < ports_, "a sample is of a port that the network does not have");
    if (const int64_t own = interval + sample.shift; first_ <= own && own < end_) {
      // Its other part may be yet to come.
      if (interval == last_ && !(waiting_.contains(own) && waiting_[own].contains(sample.port))) {
        return;
      }
      PortSample& sum = waiting_[own][sample.port];
      sum = {sample.port, sum.packets + sample.packets, sum.drops + sample.drops,
             std::max(sum.peak_queue_bytes, sample.peak_queue_bytes), sum.bytes + sample.bytes};
    }
  }

  template <class Take>
  void pass_on_before(int64_t interval, const Take& take) {
    for (; !waiting_.empty() && waiting_.begin()->first < interval; waiting_.erase(waiting_.begin())) {
      std::vector<PortSample> samples;
      for (const auto& [port, sample] : waiting_.begin()->second) {
        samples.push_back(sample);
      }
      take(waiting_.begin()->first, samples);
    }
  }

 private:
  size_t ports_;
  int64_t first_;
  int64_t end_;
  std::optional<int64_t> last_;
  std::map<int64_t, std::map<uint32_t, PortSample>> waiting_;
};

}  // namespace

void for_each_port_sample_batch(const SavedRun& run, const Filter& filter,
                                const std::function<void(int64_t interval, std::span<const PortSample>)>& take) {
  const int64_t delay = most_delay(run);
  const int64_t end = std::min(run.manifest.end_interval(), filter.end_interval());
  Joiner joiner(network::PortNumbering(run.scenario).count(), interval_of(filter.from), end,
                run.manifest.saved_until < kNever ? std::optional(run.manifest.end_interval() - 1) : std::nullopt);
  const TapeDeck deck = run.open_tapes({.ports = true});
  for (int64_t next = next_interval(deck); next < std::min(end + delay, run.manifest.end_interval());
       next = next_interval(deck)) {
    joiner.pass_on_before(next - delay, take);
    for (TapeReader* tape : deck.tapes()) {
      tape->read(0, next + 1, joiner);
    }
  }
  joiner.pass_on_before(kNoInterval, take);
}

}  // namespace simclock::records
