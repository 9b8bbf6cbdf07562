// The latest reports of a pod's members in one view, and what they add up to.
#pragma once

#include <algorithm>

#include "protocol/context.hpp"

namespace polder {

class MemberReports {
 public:
  MemberReports(Context& context, const std::vector<Member>& machines)
      : context_(context), machines_(machines) {}

  void receive(MachineId from, Report report);
  void forget(MachineId machine) { reports_.erase(machine); }

  const std::map<MachineId, Report>& reports() const { return reports_; }
  const Report& of(const Member& machine) const { return reports_.at(machine.id); }
  bool is_complete() const;
  // Of the seated machines, once it is complete.
  bool all(const auto& predicate) const {
    return std::ranges::all_of(machines_, [&](const Member& m) { return predicate(of(m)); });
  }

  // The saves that a pod with that base must keep, by ordinal, whole or not.
  std::map<std::uint64_t, Stock> holdings(const Save& base) const;
  std::set<std::uint64_t> copied() const;  // by the word of any

  Condition condition() const;  // of the seated machines
  // Members that go by different views of a neighbouring pod may each leave a file to the other.
  bool agree_on_placement() const;
  Burden burden() const;
  bool do_all_wait() const;
  std::vector<Member> draining_members() const {
    return members_that_say(&Report::Standing::draining);
  }
  std::vector<Member> members_that_say(bool Report::Standing::*word) const;  // the seated ones

 private:
  Context& context_;
  const std::vector<Member>& machines_;
  std::map<MachineId, Report> reports_;
};

}  // namespace polder
