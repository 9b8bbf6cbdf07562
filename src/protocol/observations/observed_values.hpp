// Values, each with the rank that observed it. Copies share the bytes, so that a log of millions of
// values is quick to copy, to encode and to free.
#pragma once

#include <cereal/cereal.hpp>
#include <functional>
#include <memory>
#include <string>

#include "model/ids.hpp"

namespace polder {

class ObservedValues {
 public:
  void add(Rank rank, std::string_view value);
  void append(const ObservedValues& more);
  void for_each(const std::function<void(Rank, std::string_view)>& visit) const;

  std::size_t bytes() const { return packed_->size(); }
  bool operator==(const ObservedValues& other) const { return *packed_ == *other.packed_; }

  // As a vector of pairs of a rank and a string, which is how disks have them.
  template <class Archive>
  void save(Archive& archive) const {
    archive(cereal::make_size_tag(count_), cereal::binary_data(packed_->data(), packed_->size()));
  }
  template <class Archive>
  void load(Archive& archive) {
    *this = {};
    cereal::size_type count = 0;
    archive(cereal::make_size_tag(count));
    Rank rank{};
    for (std::string value; count_ < count; add(rank, value)) archive(rank, value);
  }

 private:
  std::string& unshared();

  cereal::size_type count_ = 0;
  std::shared_ptr<std::string> packed_ = std::make_shared<std::string>();
};

}  // namespace polder
