#pragma once

// What a guest notes of the scenario's processes, which go by their places in scenario::Guest::processes. A check rests
// on these.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.h"

namespace simclock::scenario {
struct Process;
}

namespace simclock::events {

// For people.
std::string name_of(const scenario::Process& spec);

inline constexpr uint32_t kUnknownProcess = UINT32_MAX;

// That one has begun, how far it has come, or how it has ended.
struct StageNote {
  enum class Stage : uint8_t {
    kFinished,  // By itself and as its `expect` says, or with 0 if that allows anything. All that it started has ended.
    kStopped,   // It has obeyed its `stop`.
    kCut,       // An event has ended it or what it left running, or keeps it from starting.
    kFailed,    // It has ended of itself in any other way.
    kSignalled,  // As kFinished, but after an event's signal, which may have told it to leave.
    kLingers,    // As kFinished, but something that it started lives. Another note follows when that ends.
    kBegun,
    kStruck,       // As kSignalled, but the signal came from another of the scenario's processes.
    kBesideExec,   // As kFinished, but an `exec` may have signalled it unseen. Only VMs up to 0.16.0 noted it.
    kDied,         // Of itself, and before any `stop`. Another note follows once its disk has let it go.
    kChildKilled,  // Something that it has started has crashed, or has left at another family's request.
    kListens,      // For the first time in this life.
    kUnready,      // Its guest's `ready` has been looked for in vain.
    kReady,
    kProgramFailed,  // These two are for a server. See kernel::ServersPrograms.
    kProgramsBack,
  };
  uint32_t process = 0;
  Stage stage = Stage::kFinished;

  [[nodiscard]] std::string text() const;
  static std::optional<StageNote> parse(std::string_view note);
};

// In place of kChildKilled, for a child that wrote this to a pipe on its standard output after it was asked to leave.
struct PartingNote {
  uint32_t process = 0;
  std::string_view words;

  [[nodiscard]] std::string text() const;
  static std::optional<PartingNote> parse(std::string_view note);
};

// A VM's warning. It stands for an UndoneNote that would have come after the records' end.
inline constexpr std::string_view kUndoneAtTheEnd = "its files may lack changes that its disk did not have at the end";

// That the guest's files may lack changes that a process had made, and that no program has replaced.
struct UndoneNote {
  uint32_t process = 0;
  // Of the first. Up to 0.16.0 it was unknown in a power loss of a VM, where there may have been none.
  std::optional<Instant> made_at;

  [[nodiscard]] std::string text() const;
  static std::optional<UndoneNote> parse(std::string_view note);
};

// Whose the output that follows on a stream is. At first it is that of process 0, in strand 0.
struct WriterNote {
  bool is_error_stream = false;
  uint32_t process = 0;
  uint64_t strand = 0;              // Only output of one strand joins into a line.
  bool is_of_earlier_life = false;  // The process has started again since the writer's ancestor did.

  bool operator==(const WriterNote&) const = default;
  [[nodiscard]] std::string text() const;
  static std::optional<WriterNote> parse(std::string_view note);
};

// One write by the Antithesis SDK. With no bytes, the SDK has begun to look for a place to write to.
struct AssertionNote {
  uint32_t process = kUnknownProcess;
  uint32_t pid = 0;
  std::string_view bytes;

  [[nodiscard]] std::string text() const;
  static std::optional<AssertionNote> parse(std::string_view note);
};

}  // namespace simclock::events
