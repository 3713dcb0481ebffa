#pragma once

// Binary encoding for what our own processes of one build say to each other, and for what hosts store. Include it from
// .cpp files only: it is slow to compile. A type joins in with SIMCLOCK_FIELDS.

#include <cereal/archives/binary.hpp>
#include <cereal/types/array.hpp>
#include <cereal/types/chrono.hpp>
#include <cereal/types/map.hpp>
#include <cereal/types/optional.hpp>
#include <cereal/types/set.hpp>
#include <cereal/types/string.hpp>
#include <cereal/types/utility.hpp>
#include <cereal/types/variant.hpp>
#include <cereal/types/vector.hpp>
#include <sstream>
#include <string>

#include "base/bandwidth.h"
#include "base/fields.h"
#include "base/packet.h"

namespace simclock {

template <class Archive>
void serialize(Archive& archive, Bandwidth& bandwidth) {
  archive(bandwidth.bits_per_second);
}

template <class Archive>
void serialize(Archive& archive, Ipv4Address& address) {
  archive(address.value);
}

template <class T>
std::string encode(const T& value) {
  std::ostringstream stream;
  cereal::BinaryOutputArchive{stream}(value);
  return std::move(stream).str();
}

template <class T>
T decode(std::string encoded) {
  std::istringstream stream(std::move(encoded));
  T value{};
  cereal::BinaryInputArchive{stream}(value);
  return value;
}

template <class T>
T decode_stored(std::string encoded, StoredFormat format) {
  struct Archive : cereal::BinaryInputArchive, StoredFormat {
    Archive(std::istream& stream, StoredFormat format) : BinaryInputArchive(stream), StoredFormat(format) {}
  };
  std::istringstream stream(std::move(encoded));
  T value{};
  Archive{stream, format}(value);
  return value;
}

}  // namespace simclock
