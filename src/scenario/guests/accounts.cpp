#include "scenario/guests/accounts.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <charconv>

#include "base/error.h"
#include "scenario/document/spelling.h"

namespace simclock::scenario {
namespace {

// Places in a line of /etc/passwd, and then of /etc/group.
constexpr size_t kOwnGroup = 3;
constexpr size_t kHome = 5;
constexpr size_t kMembers = 3;

std::vector<std::string> split_at(std::string_view text, const char* separator) {
  std::vector<std::string> parts;
  return boost::split(parts, text, boost::is_any_of(separator));
}

std::optional<uint32_t> as_id(std::string_view text) {
  uint32_t id = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), id);
  return error == std::errc{} && end == text.end() && id != UINT32_MAX ? std::optional(id) : std::nullopt;
}

std::string file_in(const rootfs::Image& image, const char* path) {
  constexpr uint64_t kMostBytes = 16 << 20;
  const rootfs::Entry* file = image.resolve(path).entry;
  return file != nullptr && S_ISREG(file->mode) ? image.read(*file, kMostBytes) : "";
}

}  // namespace

// Every image has root, with or without a line for it.
Accounts::Accounts(const rootfs::Image* image)
    : has_image_(image != nullptr),
      users_(parse((has_image_ ? file_in(*image, "/etc/passwd") : "guest::1000:1000") + "\nroot::0:0", kHome + 1)),
      groups_(parse((has_image_ ? file_in(*image, "/etc/group") : "guest::1000") + "\nroot::0", kMembers + 1)) {}

std::vector<Accounts::Line> Accounts::parse(const std::string& file, size_t fields) {
  std::vector<Line> lines;
  for (const std::string& text : split_at(file, "\n")) {
    std::vector<std::string> parts = split_at(text, ":");
    parts.resize(fields);
    if (const auto id = as_id(parts[2])) {
      lines.push_back({parts[0], *id, parts});
    }
  }
  return lines;
}

const Accounts::Line* Accounts::find(const std::vector<Line>& lines, std::string_view written,
                                     std::string_view what) const {
  const auto id = as_id(written);
  const auto line = id ? std::ranges::find(lines, *id, &Line::id) : std::ranges::find(lines, written, &Line::name);
  if (line == lines.end() && !id) {
    std::vector<std::string_view> known;
    std::ranges::transform(lines, std::back_inserter(known), &Line::name);
    known.resize(known.size() - (std::ranges::count(known, "root") - 1));
    throw InputError(unknown_name(what, written, known) +
                     (has_image_ ? " (it must be in the image, or be a number)" : " (or write a number)"));
  }
  return line == lines.end() ? nullptr : &*line;
}

User Accounts::user(std::string_view written) const {
  const size_t colon = written.find(':');
  // To Docker, either part may be left empty, as `${UID}:${GID}` is if the shell does not export those.
  const std::string_view name = has_image_ && colon == 0 ? "0" : written.substr(0, colon);
  const bool has_group = colon != std::string_view::npos && !(has_image_ && colon + 1 == written.size());
  const Line* line = find(users_, name, "user");
  User user{line != nullptr ? line->id : *as_id(name),
            line != nullptr ? as_id(line->fields[kOwnGroup]).value_or(0) : 0};
  if (has_group) {
    user.gid = group(written.substr(colon + 1));
  } else if (line != nullptr) {
    for (const Line& group : groups_) {
      if (std::ranges::count(split_at(group.fields[kMembers], ","), line->name) > 0) {
        user.groups.push_back(group.id);
      }
    }
  }
  return user;
}

uint32_t Accounts::group(std::string_view written) const {
  const Line* line = find(groups_, written, "group");
  return line != nullptr ? line->id : *as_id(written);
}

std::string Accounts::home_of(uint32_t uid) const {
  const auto line = std::ranges::find(users_, uid, &Line::id);
  return line == users_.end() || line->fields[kHome].empty() ? "/" : line->fields[kHome];
}

}  // namespace simclock::scenario
