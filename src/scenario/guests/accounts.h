#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "rootfs/import/image.h"
#include "scenario/scenario.h"

namespace simclock::scenario {

// The users and groups of an image, with Docker's rules for naming them. Failures throw InputError.
class Accounts {
 public:
  // Without an image there are root and guest.
  explicit Accounts(const rootfs::Image* image);

  // USER or USER:GROUP, each a name or a number.
  [[nodiscard]] User user(std::string_view written) const;
  [[nodiscard]] uint32_t group(std::string_view written) const;
  [[nodiscard]] std::string home_of(uint32_t uid) const;

 private:
  struct Line {
    std::string name;
    uint32_t id = 0;
    std::vector<std::string> fields;
  };
  static std::vector<Line> parse(const std::string& file, size_t fields);
  // Null for a number that has no line.
  const Line* find(const std::vector<Line>& lines, std::string_view written, std::string_view what) const;

  bool has_image_;
  std::vector<Line> users_;
  std::vector<Line> groups_;
};

}  // namespace simclock::scenario
