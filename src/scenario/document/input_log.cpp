#include "scenario/document/input_log.h"

#include <utility>

#include "base/folders.h"

namespace simclock::scenario {
namespace {

namespace fs = std::filesystem;

thread_local InputLog* current_log = nullptr;

}  // namespace

InputLog::InputLog(const fs::path& output, bool is_made)
    : output_(output.empty() ? output : without_dots(output)),
      is_made_(is_made),
      outer_(std::exchange(current_log, this)) {}

InputLog::~InputLog() { current_log = outer_; }

void InputLog::note(const fs::path& path) {
  if (current_log != nullptr) {
    current_log->read_.paths.insert(fs::absolute(path));
  }
}

void InputLog::note_meaning(const std::string& key, const std::string& file) {
  if (current_log != nullptr) {
    current_log->read_.meanings[key] = file;
  }
}

void InputLog::note_absence(const fs::path& path) {
  // The output is about to appear.
  if (current_log != nullptr &&
      (current_log->output_.empty() ||
       !(without_dots(path) / "").native().starts_with((current_log->output_ / "").native()))) {
    note(path);
  }
}

void InputLog::note_alias(const std::string& key, const fs::path& path) {
  if (current_log != nullptr) {
    current_log->read_.aliases[key] = fs::absolute(path);
  }
}

void InputLog::note_link(const fs::path& path) {
  if (current_log != nullptr) {
    current_log->read_.links.insert(fs::absolute(path));
  }
}

void InputLog::note_image(const fs::path& path, const std::string& name, const std::string& packed) {
  if (current_log != nullptr) {
    current_log->read_.images[{fs::absolute(path), name}] = packed;
  }
}

bool InputLog::is_output(const fs::path& path) {
  std::error_code absent;
  return current_log != nullptr && fs::equivalent(path, current_log->output_, absent);
}

bool InputLog::is_made_output(const fs::path& path) { return is_output(path) && current_log->is_made_; }

}  // namespace simclock::scenario
