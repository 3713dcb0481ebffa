#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace corvid {

using Key = uint32_t;

uint32_t group_of(Key key, uint32_t groups);

// Values that describe themselves: a label with the key, the writer and its count of writes, then letters that follow
// from the label. So any client can check any value, and one that is misplaced, torn or spliced shows.
class Values {
 public:
  static constexpr std::string_view kLabel = "key:0000000000 by:000000 n:0000000000 ";
  static constexpr uint32_t kLabelBytes = kLabel.size();

  Values(uint32_t size, uint32_t writer);

  // Each appends one Redis command.
  static void append_get(std::string& out, Key key);
  void append_set(std::string& out, Key key);

  [[nodiscard]] bool is_valid(Key key, std::string_view value) const;

 private:
  [[nodiscard]] std::string_view letters_after(std::string_view label) const;

  uint32_t size_;
  uint32_t writer_;
  uint32_t writes_ = 0;
  std::string size_line_;
  std::string letters_;
};

}  // namespace corvid
