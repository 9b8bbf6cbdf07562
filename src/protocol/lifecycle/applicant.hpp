// A machine without a seat. It offers itself for the plan, which a founder also draws up, and then
// as a spare.
#pragma once

#include "protocol/lifecycle/disk_recorder.hpp"

namespace polder {

class Applicant {
 public:
  Applicant(Context& context, const Volunteer& self, DiskRecorder& disk_recorder)
      : context_(context), self_(self), disk_recorder_(disk_recorder) {}

  void think();
  void vote_without_a_seat();  // for a former member, in place of `think`
  void note_recorded();
  void hurry();  // the next offer goes out at once
  void withdraw();
  void close(const Ending& ending);  // of the job

  void receive(const input::StoreListed& listing);
  void note_store_answered();

  // Of this machine itself. Word of a stop from others means that a run has begun.
  void note_stop() { was_stopped_ = true; }

  // The addresses of its pod, or of a spare's home pod. Empty until that is known.
  std::vector<std::string> block() const;

  // For how long it has waited in vain for those who could seat it.
  Duration silence();

 private:
  StandingBy standing() const;
  void consider(const std::vector<StoreEntry>& listing);  // of the volunteers
  void offer_itself();
  Pod home() const;
  std::optional<Member> contact();

  Context& context_;
  const Volunteer& self_;
  DiskRecorder& disk_recorder_;
  bool offered_ = false;
  bool was_stopped_ = false;
  Time store_answered_ = context_.now;
  std::pair<std::size_t, Time> volunteers_{0, context_.now};  // how many, and since when
  Throttle offering_;
  Throttle standing_by_;
  Throttle planning_;
};

}  // namespace polder
