// The cause logs on this machine's disk: those that it found there, and the one that the root has
// it keep. Any machine has one of these, since a spare's disk may hold what a resume needs.
#pragma once

#include <deque>

#include "protocol/observations/cause_post.hpp"

namespace polder {

class CauseHolder {
 public:
  // Takes the logs out of `self`, and leaves their outlines.
  CauseHolder(Context& context, Volunteer& self);

  // False if the message is for another part.
  bool takes(const Contact& from, CauseMessage& message);
  void note_written();
  void think();
  void note_finish();

 private:
  void keep(const Contact& from, const cause::Shipment& shipment);
  void store(CauseLog news);
  void hand_out(const Contact& to, const CauseExtent& after);
  void write(effect::WriteCauses::Mode mode, CauseLog log);
  void erase();
  bool is_root() const;

  Context& context_;
  std::vector<CauseLog> found_;
  bool has_files_ = false;
  std::optional<CauseLog> log_;  // of this run
  ArrivingLog arriving_;         // beyond that
  NamedEntries traces_;          // of all that the log has had
  bool is_archived_ = false;
  Superstep trimmed_{};
  std::deque<std::optional<CauseExtent>> writing_;
  std::optional<Contact> root_;  // that has sent the last shipment
  cause::Receipt receipt_;
};

}  // namespace polder
