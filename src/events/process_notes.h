#pragma once

// What a guest notes of the scenario's processes, which go by their places in scenario::Guest::processes. A check rests
// on these.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace simclock::scenario {
struct Process;
}

namespace simclock::events {

// For people.
std::string name_of(const scenario::Process& spec);

inline constexpr uint32_t kUnknownProcess = UINT32_MAX;

// That one has begun, or how it has ended. Releases up to 0.10.0 noted neither of the last two stages.
struct StageNote {
  enum class Stage : uint8_t {
    kFinished,  // As its `expect` says, or with 0 if that allows anything.
    kStopped,   // It died of its `stop`.
    kCut,       // An event has ended it, or keeps it from starting.
    kFailed,    // It has ended of itself in any other way.
    kBegun,
  };
  uint32_t process = 0;
  Stage stage = Stage::kFinished;

  [[nodiscard]] std::string text() const;
  static std::optional<StageNote> parse(std::string_view note);
};

// What else shows which part one plays, and whether it could play it to the end.
struct DeedNote {
  enum class Deed : uint8_t {
    kHalts,     // At an event's SIGSTOP.
    kGoesOn,    // At an event's SIGCONT.
    kDetaches,  // It has finished, but something that descends from it lives. It finishes again when all that ends.
    kListens,   // The object is a TCP port that other guests can reach.
    kServes,    // The guest has answered another from that port. The process is unknown.
    kWrites,    // The object is a file's path.
  };
  Deed deed = Deed::kHalts;
  uint32_t process = kUnknownProcess;
  std::string_view object{};

  [[nodiscard]] std::string text() const;
  static std::optional<DeedNote> parse(std::string_view note);
};

// It comes before any process starts. Releases up to 0.12.0 noted no deeds.
inline constexpr std::string_view kDeedsFollowNote = "deeds follow";
// In 0.12.0, that the guest has answered another from any port.
inline constexpr std::string_view kServingNote = "serving";
// Release 0.12.0 has these for SIGSTOP and SIGCONT too.
inline constexpr std::string_view kPauseNote = "pause begins";
inline constexpr std::string_view kResumeNote = "pause ends";

// Whose the output that follows on a stream is. At first it is that of process 0, in strand 0.
struct WriterNote {
  bool is_error_stream = false;
  uint32_t process = 0;
  uint64_t strand = 0;  // Only output of one strand joins into a line.

  bool operator==(const WriterNote&) const = default;
  [[nodiscard]] std::string text() const;
  static std::optional<WriterNote> parse(std::string_view note);
};

// One write by the Antithesis SDK.
struct AssertionNote {
  uint32_t process = kUnknownProcess;
  uint32_t pid = 0;
  std::string_view bytes;

  [[nodiscard]] std::string text() const;
  static std::optional<AssertionNote> parse(std::string_view note);
};

}  // namespace simclock::events
