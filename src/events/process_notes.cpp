#include "events/process_notes.h"

#include <fmt/format.h>

#include <array>
#include <charconv>

#include "scenario/scenario.h"

namespace simclock::events {
namespace {

constexpr std::array<std::string_view, 16> kStages{
    "finished:", "stopped:", "cut:",    "failed:",  "signalled:", "detaches:", "begun:",  "struck:",
    "beside:",   "died:",    "bereft:", "listens:", "unready:",   "readied:",  "fallen:", "risen:"};
constexpr std::array<std::string_view, 2> kStreams{"stdout:", "stderr:"};
constexpr std::string_view kEarlier = " earlier";
constexpr std::string_view kUndone = "undone:";
constexpr std::string_view kParting = "parting:";
constexpr std::string_view kSdk = "sdk:";
// Releases up to 0.9.0 noted each whole line after this.
constexpr std::string_view kSdkLine = "assertion: ";

// Takes the word from the note's front, and then the numbers, each after a space.
bool take(std::string_view& note, std::string_view word, auto&... numbers) {
  const auto take_number = [&](auto& number) {
    if (!note.starts_with(' ')) {
      return false;
    }
    const auto [end, error] = std::from_chars(note.begin() + 1, note.end(), number);
    note = {end, note.end()};
    return error == std::errc{};
  };
  if (!note.starts_with(word)) {
    return false;
  }
  note.remove_prefix(word.size());
  return (take_number(numbers) && ...);
}

}  // namespace

std::string name_of(const scenario::Process& spec) {
  const std::string& program = spec.wrapped_program.empty() ? spec.program : spec.wrapped_program;
  return program.substr(program.rfind('/') + 1);
}

std::string StageNote::text() const { return fmt::format("{} {}", kStages[static_cast<size_t>(stage)], process); }

std::optional<StageNote> StageNote::parse(std::string_view note) {
  for (size_t stage = 0; stage < kStages.size(); ++stage) {
    if (StageNote parsed{.stage = static_cast<Stage>(stage)}; take(note, kStages[stage], parsed.process)) {
      return parsed;
    }
  }
  return std::nullopt;
}

std::string PartingNote::text() const { return fmt::format("{} {} {}", kParting, process, words); }

std::optional<PartingNote> PartingNote::parse(std::string_view note) {
  uint32_t process = 0;
  return take(note, kParting, process) && note.starts_with(' ') ? std::optional(PartingNote{process, note.substr(1)})
                                                                : std::nullopt;
}

std::string UndoneNote::text() const {
  return fmt::format("{} {} {}", kUndone, process, made_at ? to_ns(*made_at) : -1);
}

std::optional<UndoneNote> UndoneNote::parse(std::string_view note) {
  UndoneNote undone;
  int64_t made_at = 0;
  if (!take(note, kUndone, undone.process, made_at)) {
    return std::nullopt;
  }
  undone.made_at = made_at < 0 ? std::nullopt : std::optional(at_ns(made_at));
  return undone;
}

std::string WriterNote::text() const {
  return fmt::format("{} {} {}{}", kStreams[is_error_stream ? 1 : 0], process, strand,
                     is_of_earlier_life ? kEarlier : "");
}

std::optional<WriterNote> WriterNote::parse(std::string_view note) {
  WriterNote writer{note.starts_with(kStreams[1])};
  const bool is_one = take(note, kStreams[writer.is_error_stream ? 1 : 0], writer.process, writer.strand);
  writer.is_of_earlier_life = note == kEarlier;
  return is_one ? std::optional(writer) : std::nullopt;
}

std::string AssertionNote::text() const { return fmt::format("{} {} {} {}", kSdk, process, pid, bytes); }

std::optional<AssertionNote> AssertionNote::parse(std::string_view note) {
  if (AssertionNote write; take(note, kSdk, write.process, write.pid) && note.starts_with(' ')) {
    write.bytes = note.substr(1);
    return write;
  }
  return note.starts_with(kSdkLine) ? std::optional(AssertionNote{.bytes = note.substr(kSdkLine.size())})
                                    : std::nullopt;
}

}  // namespace simclock::events
