// The callers at a port who have yet to show the job key.
#pragma once

#include <deque>
#include <memory>

namespace polder {

// Anybody can call and then say nothing. Such callers may hold only a small share of the process's
// descriptors, and cannot keep a newcomer out: the oldest makes room.
class Lobby {
 public:
  class Guest {
   public:
    virtual ~Guest() = default;
    virtual void hang_up() = 0;
  };

  Lobby();

  // It stays until it is destroyed or has left.
  void enter(const std::shared_ptr<Guest>& guest);
  void leave(const Guest& guest);

 private:
  std::size_t room_;
  std::deque<std::weak_ptr<Guest>> guests_;  // oldest first
};

}  // namespace polder
