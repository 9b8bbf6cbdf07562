#pragma once

#include <memory>
#include <vector>

#include "mpi/core/host.hpp"

namespace polder::mpi {

// The objects of one kind that a program knows by number. An object outlives its handle for as long
// as a request or another object needs it.
template <class T>
class Handles {
 public:
  Handles(int first, const char* kind) : first_(first), kind_(kind) {}

  int add(T object) {
    if (free_.empty()) free_.push_back(first_ + static_cast<int>(objects_.size()));
    const int handle = free_.back();
    free_.pop_back();
    put(handle, std::move(object));
    return handle;
  }
  void predefine(int handle, T object) {
    put(handle, std::move(object));
    predefined_ = objects_.size();
  }

  const std::shared_ptr<T>& shared(int handle) const {
    const std::size_t place = place_of(handle);
    if (place < objects_.size() && objects_[place]) return objects_[place];
    fail("%d is no %s. It is null, freed or never made", handle, kind_);
  }
  T& operator[](int handle) const { return *shared(handle); }

  void free(int& handle) {
    shared(handle);
    if (place_of(handle) >= predefined_) {
      objects_[place_of(handle)].reset();
      free_.push_back(handle);
    }
    handle = 0;
  }

 private:
  std::size_t place_of(int handle) const { return static_cast<unsigned>(handle) - first_; }
  void put(int handle, T object) {
    objects_.resize(std::max(objects_.size(), place_of(handle) + 1));
    objects_[place_of(handle)] = std::make_shared<T>(std::move(object));
  }

  int first_;
  const char* kind_;
  std::vector<std::shared_ptr<T>> objects_;
  std::size_t predefined_ = 0;
  std::vector<int> free_;
};

// For a static that is never destroyed, since a program's own destructors may still call MPI.
template <class T>
T& immortal(T value) {
  return *new T(std::move(value));
}

}  // namespace polder::mpi
