// write-results NEW_DIR GUESTS: writes the results folder of that many guests, each of which prints a line in each of
// two seconds, and says what each step took. Nothing is simulated. `tools.py` can then time the commands on it.

#include <fmt/format.h>

#include <ctime>
#include <numeric>

#include "records/recorder.h"
#include "records/store/results_writer.h"

namespace simclock::records {
namespace {

template <class Step>
void timed(const char* name, Step step) {
  const WallTime began = WallClock::now();
  const std::clock_t cpu = std::clock();
  step();
  fmt::print("{:8}{:7.2f} s{:7.2f} CPU s\n", name, in_seconds(WallClock::now() - began),
             static_cast<double>(std::clock() - cpu) / CLOCKS_PER_SEC);
}

void record(const scenario::Scenario& scenario, ResultsWriter& writer) {
  for (GuestId first = 0; first < scenario.guests.size(); first += guest::kSlotCount) {
    std::vector<GuestId> guests(std::min<size_t>(guest::kSlotCount, scenario.guests.size() - first));
    std::iota(guests.begin(), guests.end(), first);
    Recorder recorder(scenario, guests, kStart);
    for (const auto& [at, until] : {std::pair{kStart, kStart + 1s}, {kStart + 1s, kNever}}) {
      for (uint32_t local = 0; local < guests.size(); ++local) {
        recorder.output(local, at, guest::OutputStream::kStdout, as_view("a line\n"));
      }
      recorder.close_interval(at);
      writer.add({0, first / guest::kSlotCount}, recorder.take_segment(until).file);
    }
  }
}

void measure(const std::filesystem::path& folder, uint32_t guests) {
  scenario::Scenario scenario{.duration = 2s, .network = {.routers = {"router"}}};
  for (uint32_t guest = 0; guest < guests; ++guest) {
    scenario.guests.push_back({.name = fmt::format("g{}", guest), .group = "g", .address = {guest}});
  }
  std::optional<ResultsWriter> writer;
  timed("open", [&] { writer.emplace(folder, scenario); });
  record(scenario, writer.value());
  timed("publish", [&] { writer.value().publish(kStart + 1s); });
  timed("finish", [&] { writer.value().finish(kStart + 2s); });
  timed("sync", [&] { writer.value().close(); });
}

}  // namespace
}  // namespace simclock::records

int main(int argc, char** argv) {
  if (argc != 3 || std::filesystem::exists(argv[1])) {
    fmt::print(stderr, "usage: write-results NEW_DIR GUESTS\n");
    return 2;
  }
  simclock::records::measure(argv[1], std::stoul(argv[2]));
}
