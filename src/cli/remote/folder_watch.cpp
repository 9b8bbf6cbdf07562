#include "cli/remote/folder_watch.hpp"

#include <sys/inotify.h>

#include <array>

namespace polder::remote {
namespace {

// The kernel tells of a file's closing just before it frees the file's lock.
constexpr Duration kSecondLookGap = std::chrono::seconds(1);
constexpr Duration kLongestLookGap = std::chrono::seconds(5);

}  // namespace

void FolderWatch::begin(const std::filesystem::path& folder) {
  constexpr std::uint32_t kChanges = IN_MODIFY | IN_MOVED_TO | IN_CLOSE_WRITE;
  events_ = Descriptor(::inotify_init1(IN_CLOEXEC | IN_NONBLOCK));
  if (::inotify_add_watch(events_.get(), folder.c_str(), kChanges) < 0) events_ = {};
  looks_due_.clear();
}

bool FolderWatch::may_have_changed(const std::string& name) {
  if (!events_) return true;
  alignas(inotify_event) std::array<char, 4096> buffer;
  for (ssize_t size = 0; (size = ::read(events_.get(), buffer.data(), buffer.size())) > 0;) {
    for (const char* at = buffer.data(); at < buffer.data() + size;) {
      const auto& event = *reinterpret_cast<const inotify_event*>(at);
      event.len > 0 ? look_again(event.name) : looks_due_.clear();  // as after an overflow
      at += sizeof event + event.len;
    }
  }
  const Time now = Time::clock::now();
  const auto [due, has_changed] = looks_due_.try_emplace(name, now);
  if (now < due->second) return false;
  due->second = now + (has_changed ? kSecondLookGap : kLongestLookGap);
  return true;
}

}  // namespace polder::remote
