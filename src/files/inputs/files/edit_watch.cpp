#include "files/inputs/files/edit_watch.hpp"

#include <sys/inotify.h>
#include <unistd.h>

namespace polder::inputs {

void EditWatch::add(const std::string& file) {
  if (!events_) events_ = Descriptor(::inotify_init1(IN_CLOEXEC | IN_NONBLOCK));
  watches_[file] = ::inotify_add_watch(events_.get(), file.c_str(), IN_MODIFY);
}

bool EditWatch::has_seen_edit(const std::string& file) {
  if (!watches_.contains(file)) return false;
  for (inotify_event event{}; ::read(events_.get(), &event, sizeof event) > 0;) {
    if ((event.mask & IN_MODIFY) != 0) edited_.insert(event.wd);
  }
  return edited_.contains(watches_.at(file));
}

}  // namespace polder::inputs
