#pragma once

// Reads what base/serialize.h encodes, but believes no length that the bytes left could not back, so that a few bad
// bytes cannot ask for gigabytes.

#include "base/bytes.h"
#include "base/serialize.h"

namespace simclock::cluster {

class BoundedInput : public cereal::InputArchive<BoundedInput, cereal::AllowEmptyClassElision> {
 public:
  explicit BoundedInput(ByteView bytes) : InputArchive(this), left_(bytes) {}

  void require(uint64_t bytes) const {
    if (bytes > left_.size()) {
      throw cereal::Exception("the message is cut short");
    }
  }

  void take(void* to, size_t bytes) {
    require(bytes);
    std::copy_n(left_.data(), bytes, static_cast<uint8_t*>(to));
    left_ = left_.subspan(bytes);
  }

 private:
  ByteView left_;
};

template <class T>
requires std::is_arithmetic_v<T>
void load(BoundedInput& input, T& value) {
  std::conditional_t<std::is_same_v<T, bool>, uint8_t, T> raw{};
  input.take(&raw, sizeof raw);
  value = raw;
}

template <class T>
void load(BoundedInput& input, cereal::NameValuePair<T>& named) {
  input(named.value);
}

template <class T>
void load(BoundedInput& input, cereal::SizeTag<T>& tag) {
  input(tag.size);
  input.require(tag.size);
}

template <class T>
void load(BoundedInput& input, cereal::BinaryData<T>& data) {
  input.take(data.data, data.size);
}

}  // namespace simclock::cluster

template <>
struct cereal::traits::detail::get_output_from_input<simclock::cluster::BoundedInput> {
  using type = BinaryOutputArchive;
};
