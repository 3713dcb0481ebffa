#include "report/output_tails.h"

#include <nlohmann/json.hpp>

#include "records/analysis/log_lines.h"
#include "records/store/guest_output.h"
#include "report/time_axis.h"

namespace simclock::report {
namespace {

using Json = nlohmann::json;

constexpr size_t kLinesInAll = 12'000;
constexpr size_t kLongestLine = 300;

// A ring, whose strings keep their memory from one line to the next.
class Tail {
 public:
  explicit Tail(size_t most) : lines_(most) {}

  void add(const records::LogLines& lines) {
    lines.for_each([&](uint64_t /*number*/, std::string_view text) {
      Line& line = lines_[added_++ % lines_.size()];
      line.at = lines.at;
      line.stream = lines.stream;
      line.text = text.substr(0, kLongestLine);
    });
  }

  [[nodiscard]] Json to_json() const {
    Json json = Json::array();
    for (size_t number = added_ - std::min(added_, lines_.size()); number < added_; ++number) {
      const Line& line = lines_[number % lines_.size()];
      json.push_back({in_seconds(line.at), records::name_of(line.stream), line.text});
    }
    return json;
  }

 private:
  struct Line {
    Instant at;
    guest::OutputStream stream{};
    std::string text;
  };

  std::vector<Line> lines_;
  size_t added_ = 0;
};

}  // namespace

Json output_tails(const records::SavedRun& run) {
  const size_t most = std::clamp<size_t>(kLinesInAll / std::max<size_t>(run.guest_count(), 1), 2, 40);
  std::vector<Tail> tails(run.guest_count(), Tail(most));
  records::LogMerger merger(run, {}, false, [&](const records::LogLines& lines) { tails[lines.guest].add(lines); });
  merger.read_all();
  Json json = Json::array();
  for (const Tail& tail : tails) {
    json.push_back(tail.to_json());
  }
  return json;
}

}  // namespace simclock::report
