// One connection to a relay.
#pragma once

#include <optional>

#include "cli/remote/transport/routes.hpp"
#include "cli/remote/transport/wire.hpp"

namespace polder::remote {

class Call {
 public:
  explicit Call(const Route& route);

  Wire& wire() { return wire_; }
  int descriptor() const { return ends_.input.get(); }  // readable when something has arrived

  // As Wire::receive.
  Wire::Arrivals receive(Duration patience);

  // The last line from what runs the relay.
  const std::string& complaint() const { return complaint_; }

 private:
  std::optional<Login> login_;
  Ends ends_;
  Wire wire_{ends_.input.get(), ends_.output.get()};
  Wire errors_{ends_.errors.get(), -1};
  std::string complaint_;
  bool is_answered_ = false;
};

}  // namespace polder::remote
