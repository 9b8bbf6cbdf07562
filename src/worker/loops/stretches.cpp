#include "worker/loops/stretches.hpp"

#include <sys/mman.h>

#include <optional>
#include <set>

#include "os/ipc/input_socket.hpp"
#include "os/ipc/write_notice.hpp"
#include "worker/loops/mappings.hpp"
#include "worker/loops/open_files.hpp"

namespace polder::worker {
namespace {

namespace fs = std::filesystem;
using input_socket::Act;
using write_notice::own_page;

bool has_unsynced_files = false;

// The open files that this worker has written, also before it was restored. Of any other, a program
// that finds its place anew would skip records if the save moved the stream as well.
std::set<std::string>& written_names() {
  static auto& names = *new std::set<std::string>;  // a job may finish during exit
  return names;
}

// Returns whether the answer is kDone.
bool tell_agent(Act act, int flags = 0) {
  input_socket::Path answer;
  return input_socket::ask(act, AT_FDCWD, "/", {flags}, answer) == answer.data();
}

// A later run may have its working directory elsewhere.
std::string name_of(const Stream& stream) {
  const std::string file = file_of(stream.descriptor);
  std::string name = file_of_shadow(file).value_or(file);
  std::error_code removed;
  const std::string here = fs::current_path(removed) / "";
  return name.starts_with(here) ? name.substr(here.size()) : name;
}

// The agent answers with the file itself, once the replay has to write there.
void reopen_shadows() {
  for (const Mapping& mapping : writable_mappings(MAP_SHARED)) {
    const std::optional<std::string> name = file_of_shadow(mapping.path);
    if (const Descriptor file(name ? ::open(name->c_str(), O_RDWR | O_CLOEXEC) : -1); file)
      map_anew(mapping, file, MAP_SHARED);
  }
  for (const int descriptor : writable_descriptors()) {
    const auto name = file_of_shadow(file_of(descriptor));
    if (!name) continue;
    if (const Descriptor file = open_like(descriptor, *name)) replace(descriptor, file);
  }
}

void end_stretch() {
  write_notice::await_seal();
  if (std::atomic_ref(own_page->has_changed).load() == 0) return;
  std::atomic_ref(own_page->has_changed).store(0);
  has_unsynced_files = true;
  tell_agent(Act::kEndStretch);
}

void begin_stretch() {
  if (std::atomic_ref(own_page->has_shadows).load() == 0) return;
  has_unsynced_files = true;
  reopen_shadows();
  tell_agent(Act::kBeginStretch);
}

}  // namespace

void note_sending(const Position& position) {
  if (own_page == nullptr) return;
  end_stretch();
  own_page->stretch = position.ordinal();
  begin_stretch();
}

void note_arrival(const Position& position) {
  if (own_page == nullptr) return;
  end_stretch();
  own_page->show(position);
  begin_stretch();
}

StreamPlaces sync_changed_files() {
  StreamPlaces places;
  if (!has_unsynced_files) return places;
  const std::vector<Stream> streams = flush_streams();
  for (const Stream& stream : streams) {
    if (stream.has_written) written_names().insert(name_of(stream));
  }
  for (const Stream& stream : streams) {
    const std::string name = name_of(stream);
    if (!written_names().contains(name)) continue;
    if (const std::int64_t place = stream.place(); place >= 0) places[name].push_back(place);
  }
  std::erase_if(written_names(), [&](const std::string& name) { return !places.contains(name); });
  has_unsynced_files = !tell_agent(Act::kEndStretch, O_SYNC) || !streams.empty();
  return places;
}

void return_streams_to(StreamPlaces places, const std::function<void()>& arrive) {
  if (places.empty()) return arrive();
  // What the way back has written must not land at the saved place.
  std::vector<std::pair<Stream, std::string>> streams;
  for (const Stream& stream : flush_streams()) streams.emplace_back(stream, name_of(stream));
  arrive();
  for (const auto& [stream, first_name] : streams) {
    auto& left = places[places.contains(first_name) ? first_name : name_of(stream)];
    if (left.empty()) continue;
    written_names().insert(name_of(stream));
    // This host's disk may lack what was written, which must leave no hole.
    std::error_code closed;
    if (file_of_shadow(file_of(stream.descriptor)) ||
        left.front() <= fs::file_size(path_of(stream.descriptor), closed))
      stream.move_to(static_cast<std::int64_t>(left.front()));
    left.erase(left.begin());
  }
}

}  // namespace polder::worker
