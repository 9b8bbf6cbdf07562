#include "os/net/lobby.hpp"

#include <unistd.h>

#include <algorithm>

namespace polder {
namespace {

constexpr long kMostGuests = 1024;  // a whole fleet at once
constexpr long kDescriptorsForEachGuest = 8;

}  // namespace

Lobby::Lobby()
    : room_(std::clamp(::sysconf(_SC_OPEN_MAX) / kDescriptorsForEachGuest, 1L, kMostGuests)) {}

void Lobby::enter(const std::shared_ptr<Guest>& guest) {
  std::erase_if(guests_, [](const auto& other) { return other.expired(); });
  if (guests_.size() == room_) {
    guests_.front().lock()->hang_up();
    guests_.pop_front();
  }
  guests_.push_back(guest);
}

void Lobby::leave(const Guest& guest) {
  std::erase_if(guests_, [&](const auto& other) { return other.lock().get() == &guest; });
}

}  // namespace polder
