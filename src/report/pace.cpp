#include "report/pace.h"

#include <fstream>
#include <map>
#include <nlohmann/json.hpp>

#include "report/time_axis.h"

namespace simclock::report {
namespace {

using Json = nlohmann::json;

struct Moment {
  double wall_seconds = 0;
  Instant reached;
  Instant saved;
};

struct Progress {
  std::vector<Moment> moments = {{}};
  std::map<std::string, std::map<std::string, double>> held_by;  // Wall seconds, by kind and name.
};

Progress read_progress(std::istream& file) {
  Progress progress;
  decltype(Progress::held_by) by_samples;
  // A last line without its newline is still being written.
  for (std::string text; std::getline(file, text) && !file.eof();) {
    const Json line = Json::parse(text, nullptr, false);
    if (!line.is_object()) {
      continue;  // Torn by a crash, and then appended to.
    }
    const Moment last = progress.moments.back();
    const Moment& now =
        progress.moments.emplace_back(Moment{std::max(last.wall_seconds, line.value("wall_seconds", 0.0)),
                                             std::max(last.reached, at_ns(line.value("virtual_ns", int64_t{0}))),
                                             at_ns(line.value("saved_until_ns", int64_t{0}))});
    for (const std::string kind : {"cause", "guest"}) {
      const Json sampled = line.value(Json::json_pointer("/wall_time/by_" + kind), Json::object());
      for (const auto& [name, seconds] : sampled.items()) {
        by_samples[kind][name] += seconds.get<double>();
      }
    }
    for (const std::string kind : {"host", "guest"}) {
      if (const std::string name = line.value("held_by_" + kind, ""); !name.empty()) {
        progress.held_by[kind][name] += now.wall_seconds - last.wall_seconds;
      }
    }
  }
  // Runs of releases up to 0.7.0 have no samples, and name only a guest that held its worker for long.
  for (auto& [kind, seconds] : by_samples) {
    progress.held_by[kind] = std::move(seconds);
  }
  return progress;
}

// Wall seconds for each virtual second of each bin. A stall counts where the clock stood.
std::vector<double> slowdowns(const std::vector<Moment>& moments, const TimeAxis& axis) {
  std::vector<double> wall(axis.size());
  const Instant end = moments.back().reached;
  for (size_t at = 1; at < moments.size() && moments[at - 1].reached < end; ++at) {
    const Instant from = moments[at - 1].reached;
    const Instant until = std::max(moments[at].reached, from + 1ns);
    const double rate = (moments[at].wall_seconds - moments[at - 1].wall_seconds) / in_seconds(until - from);
    for (size_t bin = axis.bin_of(from); bin <= axis.bin_of(until - 1ns); ++bin) {
      wall[bin] += rate * in_seconds(std::min(until, axis.start_of(bin + 1)) - std::max(from, axis.start_of(bin)));
    }
  }
  for (size_t bin = 0; bin < wall.size(); ++bin) {
    wall[bin] /= in_seconds(std::clamp(end - axis.start_of(bin), 1ns, axis.width()));
  }
  return wall;
}

}  // namespace

Json pace_figures(const std::filesystem::path& results) {
  std::ifstream file(results / "progress.jsonl");
  if (!file) {
    return nullptr;
  }
  const auto [moments, held_by] = read_progress(file);
  const TimeAxis axis(moments.back().reached, 100ms);
  Json json{{"bin", in_seconds(axis.width())}, {"slowdown", slowdowns(moments, axis)}, {"held_by", held_by}};
  const size_t stride = moments.size() / (2 * TimeAxis::kMostBins) + 1;
  for (size_t at = (moments.size() - 1) % stride; at < moments.size(); at += stride) {
    json["moments"].push_back(
        {moments[at].wall_seconds, in_seconds(moments[at].reached), in_seconds(moments[at].saved)});
  }
  return json;
}

}  // namespace simclock::report
