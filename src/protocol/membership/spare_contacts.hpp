// The spares that keep in touch with this machine, and hear of the job from it.
#pragma once

#include "protocol/context.hpp"

namespace polder {

class SpareContacts {
 public:
  explicit SpareContacts(Context& context) : context_(context) {}

  void receive(const Contact& from, const StandingBy& word);
  void tell_of_job_save();
  void forget_silent();
  std::vector<Contact> spares() const;

 private:
  struct Spare {
    Contact contact;
    Time heard;
  };

  Context& context_;
  std::map<MachineId, Spare> spares_;
  std::tuple<Superstep, Superstep, Voters::Edition> told_;
};

}  // namespace polder
